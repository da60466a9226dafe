package membership_test

import (
	"bytes"
	"net/http"
	"os"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
	"github.com/feeddb/feeddb/internal/rpc/fault"
)

func TestForcedDrainKeepsTheDiskOfARunningNode(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 3, RoutersPerRegion: 1, ShardCount: 3, Network: "none"})
	c, connection := &loadedCluster{Cluster: cluster, t: t}, clustertest.NewClient(t, cluster, "a")
	var list api.NodeList
	c.waitUntil("there is a leader", func() bool {
		return connection.Call(t.Context(), http.MethodGet, "/v1/nodes", nil, &list) == nil && list.Leader != ""
	})
	assertion.RequireNoError(t, cluster.AddPartition(fault.Partition{From: list.Leader, To: "c-storage-2"}))
	c.waitUntil("the leader decides on the drain", func() bool {
		err := connection.Call(t.Context(), http.MethodPost, "/v1/nodes/c-storage-2/drain", api.DrainRequest{Force: true}, nil)
		return err == nil || client.GetCode(err) == api.CodeMembershipConflict
	})
	for _, node := range cluster.Nodes() {
		log, err := os.ReadFile(node.LogFile)
		assertion.RequireNoError(t, err)
		if bytes.Contains(log, []byte("accepted the loss of a node's disk")) {
			t.Errorf("%s gave up the disk of c-storage-2, which its partners reach", node.ID)
		}
	}
}
