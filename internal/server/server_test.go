package server_test

import (
	"fmt"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

const videoCount = 500

// viewLedger increments every video through a cluster, and knows the acknowledged total.
type viewLedger struct {
	t             *testing.T
	clients       map[string]*client.Client
	expectedViews int64
}

func (l *viewLedger) addViews(region string) {
	l.t.Helper()
	ops := make([]api.Op, videoCount)
	for index := range ops {
		ops[index] = api.Op{
			Collection: "videos", ID: fmt.Sprint("v", index),
			Set: map[string]any{"last_region": region}, Increment: map[string]int64{"views": 1},
		}
	}
	assertion.RequireNoError(l.t, l.clients[region].Write(l.t.Context(), ops...))
	l.expectedViews++
}

func (l *viewLedger) queryVideos(region string) *api.QueryResponse {
	l.t.Helper()
	answer, err := l.clients[region].Query(l.t.Context(), api.QueryRequest{Collection: "videos", Limit: 1000, DeadlineMS: 2000})
	assertion.RequireNoError(l.t, err)
	return answer
}

func (l *viewLedger) waitUntil(description string, condition func() bool) {
	l.t.Helper()
	assertion.WaitUntil(l.t, 30*time.Second, description, condition)
}

func (l *viewLedger) waitUntilExact(stage string) {
	l.t.Helper()
	for region := range l.clients {
		l.waitUntil(fmt.Sprintf("region %s counts %d views of each video %s", region, l.expectedViews, stage), func() bool {
			answer, exactCount := l.queryVideos(region), 0
			for _, hit := range answer.Hits {
				if hit.Fields.Int64("views") == l.expectedViews {
					exactCount++
				}
			}
			return !answer.Degraded && exactCount == videoCount
		})
	}
}

func TestCountersStayExactThroughKillSplitAndRestart(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{})
	ledger := &viewLedger{t: t, clients: map[string]*client.Client{}}
	for _, region := range localcluster.Regions {
		ledger.clients[region] = clustertest.NewClient(t, cluster, region)
	}
	definition := api.Schema{Fields: map[string]api.Field{"views": {Type: "counter"}, "last_region": {Type: "keyword"}}}
	_, err := ledger.clients["a"].PutSchema(t.Context(), "videos", definition)
	assertion.RequireNoError(t, err)
	ledger.addViews("b")

	assertion.RequireNoError(t, cluster.Kill("a-storage-1"))
	ledger.addViews("a")
	ledger.waitUntilExact("with a node dead")
	assertion.RequireNoError(t, cluster.Restart("a-storage-1"))
	assertion.RequireNoError(t, cluster.WaitUntilReady(t.Context()))
	ledger.waitUntilExact("after the node's restart")

	assertion.RequireNoError(t, cluster.Partition("c"))
	ledger.addViews("a")
	ledger.addViews("c")
	for region := range ledger.clients {
		ledger.waitUntil("region "+region+" names every shard stale", func() bool {
			answer := ledger.queryVideos(region)
			return len(answer.StaleShards) == 256 && len(answer.Hits) == videoCount
		})
	}
	assertion.RequireNoError(t, cluster.Heal())
	ledger.waitUntilExact("after the heal")

	ledger.addViews("b")
	for _, node := range cluster.Nodes() {
		assertion.RequireNoError(t, cluster.Kill(node.ID))
	}
	for _, node := range cluster.Nodes() {
		assertion.RequireNoError(t, cluster.Restart(node.ID))
	}
	assertion.RequireNoError(t, cluster.WaitUntilReady(t.Context()))
	ledger.waitUntilExact("after every node was killed")
	ledger.waitUntil("the digests agree", func() bool {
		digests, err := ledger.clients["c"].GetDigests(t.Context())
		return err == nil && len(digests.FindDivergent()) == 0
	})

	t.Run("a starting node is not ready on its own paths", func(t *testing.T) { checkPathsOfStartingNode(t, cluster) })
}

// checkPathsOfStartingNode kills the cluster, and starts one node without metadata, so that its start cannot finish.
func checkPathsOfStartingNode(t *testing.T, cluster *localcluster.Cluster) {
	for _, node := range cluster.Nodes() {
		assertion.RequireNoError(t, cluster.Kill(node.ID))
	}
	node, _ := cluster.FindNode("a-storage-1")
	assertion.RequireNoError(t, os.RemoveAll(node.DataDirectory))
	assertion.RequireNoError(t, cluster.Restart(node.ID))
	nodeClient, err := client.New(client.Options{URLs: []string{node.URL}})
	assertion.RequireNoError(t, err)
	for _, testCase := range []struct {
		method, path string
		expectedCode api.Code
	}{
		{http.MethodGet, "/v1/nodes", api.CodeNotReady},
		{http.MethodGet, "/v1/nodes/a-storage-0/safe-to-stop", api.CodeNotReady},
		{http.MethodPost, "/v1/backup/digest", api.CodeNotReady},
		{http.MethodGet, "/v2/nodes", api.CodeNotFound},
	} {
		assertion.WaitUntil(t, time.Minute, "the node answers "+testCase.path, func() bool {
			err = nodeClient.Call(t.Context(), testCase.method, testCase.path, nil, nil)
			return client.GetCode(err) != ""
		})
		if client.GetCode(err) != testCase.expectedCode {
			t.Errorf("%s %s: error = %v, expected %s", testCase.method, testCase.path, err, testCase.expectedCode)
		}
	}
}
