package readservice

import (
	"runtime"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/assertion"
	"github.com/feeddb/feeddb/internal/query"
	"github.com/feeddb/feeddb/internal/schema"
	"github.com/feeddb/feeddb/internal/shard"
	"github.com/feeddb/feeddb/internal/shardmap"
	"github.com/feeddb/feeddb/internal/storageapi"
	"github.com/feeddb/feeddb/internal/stream"
	"github.com/feeddb/feeddb/internal/transport"
)

// uncachedNode serves one empty shard. Every load of a viewer's lists waits until finishLoads is closed.
type uncachedNode struct {
	Store
	Replica
	finishLoads chan struct{}
}

func (*uncachedNode) Search(*query.Plan, *query.Scope, *query.Hits) error { return nil }
func (*uncachedNode) ReportQueryDelay(time.Duration)                      {}
func (*uncachedNode) Coverage() stream.Coverage                           { return stream.Coverage{Serving: shard.SetOf(0)} }

func (n *uncachedNode) ReadLists(_ schema.CollectionID, _ []byte, _ []schema.FieldID, lists []query.KeyList, beforeLoad func()) ([]query.KeyList, error) {
	beforeLoad()
	<-n.finishLoads
	return lists, nil
}

// startService returns a transport that calls its own Service as the node "a".
func startService(t *testing.T, node *uncachedNode) *transport.Transport {
	self := shardmap.Node{ID: "a", Address: "127.0.0.1:0"}
	endpoint, err := transport.New(transport.Options{Self: self, Resolve: func(shardmap.NodeID) (shardmap.Node, bool) { return self, true }})
	assertion.RequireNoError(t, err)
	t.Cleanup(func() { assertion.RequireNoError(t, endpoint.Close()) })
	t.Cleanup(Start(Options{Transport: endpoint, ShardCount: 1, Replica: node, GetStore: func() Store { return node }}).Close)
	self.Address = endpoint.Address()
	endpoint.Start()
	return endpoint
}

// sendQuery dates the call age ago. It returns the channel of the call's outcome.
func sendQuery(endpoint *transport.Transport, viewerID string, age time.Duration) <-chan error {
	request := storageapi.QueryRequest{Plan: new(query.Plan).AppendTo(nil), TimeLeft: time.Minute}
	request.Scope.Shards, request.Viewer.ID = shard.SetOf(0), []byte(viewerID)
	outcome := make(chan error, 1)
	endpoint.GoAt(time.Now().Add(-age), "a", transport.ClassQuery, storageapi.MethodQuery, request.AppendTo(nil), 10*time.Second, func(_ []byte, err error) { outcome <- err })
	return outcome
}

// sendBurst sends calls that span several reads of the socket, which a second reader would corrupt.
func sendBurst(t *testing.T, endpoint *transport.Transport) {
	outcomes := make([]<-chan error, 2000)
	for index := range outcomes {
		outcomes[index] = sendQuery(endpoint, "", 0)
	}
	for _, outcome := range outcomes {
		assertion.RequireNoError(t, <-outcome)
	}
}

func TestLoadOfListsDelaysNoOtherCall(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2)) // The load may occupy one worker.
	// A call that is older than maxInlineDelay runs on a worker, which must leave the connection's reader alone.
	for _, age := range []time.Duration{0, 10 * maxInlineDelay} {
		t.Run(age.String(), func(t *testing.T) {
			node := &uncachedNode{finishLoads: make(chan struct{})}
			endpoint := startService(t, node)
			time.Sleep(age) // A call cannot be older than the process.
			assertion.RequireNoError(t, <-sendQuery(endpoint, "", 0))
			load := sendQuery(endpoint, "viewer", age)
			defer func() {
				close(node.finishLoads)
				assertion.RequireNoError(t, <-load)
			}()
			for range 5 {
				sendBurst(t, endpoint)
			}
		})
	}
}
