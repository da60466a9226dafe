package membership_test

import (
	"errors"
	"net/http"
	"strings"
	"syscall"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
	"github.com/feeddb/feeddb/internal/rpc/fault"
)

func TestStopCheckSeesACutLinkAndAStoppingRouter(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 2, RoutersPerRegion: 2, ShardCount: 2, Network: "none", ServerArguments: []string{"--drain-time=10m"}})
	c, connection := &loadedCluster{Cluster: cluster, t: t}, clustertest.NewClient(t, cluster, "a")
	waitForReason := func(id, expected string) {
		t.Helper()
		c.waitUntil("the check of "+id+" gives the reason '"+expected+"'", func() bool {
			var check api.StopCheck
			err := connection.Call(t.Context(), http.MethodGet, "/v1/nodes/"+id+"/safe-to-stop", nil, &check)
			return err == nil && check.Safe == (expected == "") && strings.Contains(strings.Join(check.Reasons, ";"), expected)
		})
	}
	defer func() { // A killed node does not wait for the drain time.
		for _, node := range cluster.Nodes() {
			c.killNodes(node.ID)
		}
	}()
	waitForReason("a-storage-1", "")
	assertion.RequireNoError(t, cluster.AddPartition(fault.Partition{From: "b-storage-1", To: "c-storage-1"}))
	waitForReason("a-storage-1", "b-storage-1 cannot reach [c-storage-1]")

	for expected, partition := range map[string]fault.Partition{
		"b-router-0 cannot reach [c-storage-1]": {From: "b-router-0", To: "c-storage-1"},
		"the router b-router-0 runs":            {From: "b-router-0", To: "a"},
	} {
		assertion.RequireNoError(t, errors.Join(cluster.Heal(), cluster.AddPartition(partition)))
		waitForReason("b-storage-1", expected)
	}
	assertion.RequireNoError(t, cluster.Heal())

	waitForReason("c-router-1", "")
	stopping, _ := cluster.FindNode("c-router-0")
	response, err := http.Get(stopping.URL + "/readyz") // The router now waits for a load balancer when it stops.
	assertion.RequireNoError(t, err)
	assertion.RequireNoError(t, response.Body.Close())
	assertion.RequireNoError(t, syscall.Kill(stopping.PID, syscall.SIGTERM))
	waitForReason("c-router-1", "no other ready router")
}
