package monitoring

import (
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

func scrapeNode(t *testing.T, cluster *localcluster.Cluster, url string) string {
	options := cluster.GetClientOptions("a")
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url+"/metrics", nil)
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("Authorization", "Bearer "+options.Token)
	response, err := (&http.Transport{TLSClientConfig: options.TLS, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return string(body)
}

func TestNodesExportEveryMetricOfAlertsAndDashboard(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 1, RoutersPerRegion: 1, ShardCount: 4, Network: "none", TLS: true})
	exported := ""
	for _, node := range cluster.Nodes() {
		exported += scrapeNode(t, cluster, node.URL)
	}
	for _, fileName := range []string{"alerts.yaml", "dashboard.json"} {
		text, err := os.ReadFile(fileName)
		names := regexp.MustCompile(`\b(feeddb|process)_\w+`).FindAllString(string(text), -1)
		if len(names) == 0 {
			t.Fatalf("%s names no metric (error: %v)", fileName, err)
		}
		for _, name := range names {
			if !strings.Contains(exported, "\n"+name+" ") && !strings.Contains(exported, "\n"+name+"{") {
				t.Errorf("%s uses %s, which no node exports", fileName, name)
			}
		}
	}
}
