package localcluster_test

import (
	"net/http"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

func TestRouterServesPageControls(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 1, RoutersPerRegion: 1, ShardCount: 4})
	response, err := http.Post(cluster.GetRouterURLs("a")[0]+"/local/kill?target=b-storage-0", "application/json", nil)
	assertion.RequireNoError(t, err)
	defer response.Body.Close()
	if node, _ := cluster.FindNode("b-storage-0"); response.StatusCode != http.StatusOK || node.State != localcluster.StateExited {
		t.Errorf("status is %d and the node is %s, expected 200 and exited", response.StatusCode, node.State)
	}
}
