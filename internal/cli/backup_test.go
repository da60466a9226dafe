package cli_test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
	"github.com/feeddb/feeddb/internal/lab/s3test"
)

func TestS3CommandsOfTheBackupPage(t *testing.T) {
	s3test.Start(t)
	layout := localcluster.Options{NodesPerRegion: 1, RoutersPerRegion: 1, ShardCount: 8, Network: "none"}
	original, restored := clustertest.Start(t, layout), clustertest.Start(t, layout)
	_, err := clustertest.NewClient(t, original, "a").PutSchema(t.Context(), "videos", api.Schema{Fields: map[string]api.Field{"caption": {Type: "text"}}})
	assertion.RequireNoError(t, err)
	assertion.RequireNoError(t, clustertest.NewClient(t, original, "a").Write(t.Context(), api.Op{Collection: "videos", ID: "v1", Set: map[string]any{"caption": "cat"}}))
	page, err := os.ReadFile("../../docs/backup.md")
	assertion.RequireNoError(t, err)
	commands, directory := regexp.MustCompile(`(?m)^feeddb \w+ s3://.*`).FindAllString(string(page), -1), t.TempDir()
	if len(commands) != 3 {
		t.Fatalf("the page has the S3 commands %q, expected 3", commands)
	}
	addresses := strings.NewReplacer("http://router:7100", original.GetRouterURLs("a")[0], "http://new-router:7100", restored.GetRouterURLs("a")[0])
	for _, text := range commands {
		command := exec.CommandContext(t.Context(), clustertest.BuildBinary(t), strings.Fields(addresses.Replace(text))[1:]...)
		command.Dir = directory
		if output, err := command.CombinedOutput(); err != nil || !strings.Contains(string(output), "s3://backups/feeddb/monday: 8 shards, 1 entities") {
			t.Fatalf("%s printed %q with the error %v, expected 8 shards and 1 entity", text, output, err)
		}
	}
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("the working directory has %v (error %v), expected no entries", entries, err)
	}
}
