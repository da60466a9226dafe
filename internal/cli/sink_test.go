package cli_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
	"github.com/twmb/franz-go/pkg/kfake"
)

func TestKafkaPage(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("kcat"); err != nil {
		t.Skip("kcat is not installed; .ci/services installs it")
	}
	broker, err := kfake.NewCluster(kfake.NumBrokers(1), kfake.SeedTopics(3, "signals"))
	assertion.RequireNoError(t, err)
	t.Cleanup(broker.Close)
	page, err := os.ReadFile("../../docs/kafka.md")
	assertion.RequireNoError(t, err)
	text := strings.ReplaceAll(string(page), "localhost:9092", broker.ListenAddrs()[0])
	routerURL := clustertest.Start(t, localcluster.Options{NodesPerRegion: 1, RoutersPerRegion: 1, ShardCount: 8, Network: "none"}).GetRouterURLs("a")[0]
	sinkCommand := regexp.MustCompile(`(?m)^feeddb sink .*`).FindString(text)
	clustertest.StartCommand(t, append(strings.Fields(sinkCommand)[1:], "--url", routerURL)...)
	shell := transcriptShell{t: t, directory: t.TempDir()}
	shell.environment = []string{"FEEDDB_URL=" + routerURL, "PATH=" + filepath.Dir(clustertest.BuildBinary(t)) + ":" + os.Getenv("PATH")}
	consoleBlockPattern.ReplaceAllStringFunc(text, shell.runBlock)
}
