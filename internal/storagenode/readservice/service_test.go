package readservice

import (
	"errors"
	"log/slog"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// uncachedNode serves one empty shard. Every load of a viewer's lists waits until finishLoads is closed.
type uncachedNode struct {
	Store
	Replica
	catalog                   schema.Catalog
	startedLoads, finishLoads chan struct{}
	isSearchLong              bool
	slowSearchCount           atomic.Int64 // That many further searches are slow.
}

func (n *uncachedNode) Search(_ *query.Plan, scope *query.Scope, _ *query.Hits) error {
	if n.isSearchLong {
		scope.Yield()
	}
	if n.slowSearchCount.Add(-1) >= 0 {
		time.Sleep(10 * maxInlineDelay)
	}
	return nil
}

func (*uncachedNode) AppendEntity(buffer []byte, _ *query.EntityRead, _ func() error) ([]byte, bool, error) {
	return buffer, false, nil
}

func (n *uncachedNode) Catalog() *schema.Catalog     { return &n.catalog }
func (*uncachedNode) ReportQueryDelay(time.Duration) {}
func (*uncachedNode) Coverage() stream.Coverage      { return stream.Coverage{Serving: shard.SetOf(0)} }

func (n *uncachedNode) ReadLists(_ schema.CollectionID, _ []byte, _ []schema.FieldID, lists []query.KeyList, beforeLoad func()) ([]query.KeyList, error) {
	beforeLoad()
	concurrency.TrySend(n.startedLoads)
	<-n.finishLoads
	return lists, nil
}

// startService returns a transport that calls its own Service as the node "a".
func startService(t *testing.T, node *uncachedNode) *transport.Transport {
	self := shardmap.Node{ID: "a", Address: "127.0.0.1:0"}
	endpoint, err := transport.New(transport.Options{Self: self, Resolve: func(shardmap.NodeID) (shardmap.Node, bool) { return self, true }})
	assertion.RequireNoError(t, err)
	t.Cleanup(func() { assertion.RequireNoError(t, endpoint.Close()) })
	t.Cleanup(Start(Options{Transport: endpoint, Logger: slog.New(slog.DiscardHandler), ShardCount: 1, Replica: node, GetStore: func() Store { return node }}).Close)
	self.Address = endpoint.Address()
	endpoint.Start()
	return endpoint
}

func encodeQuery(viewerID string, shards shard.Set) []byte {
	request := storageapi.QueryRequest{Plan: new(query.Plan).AppendTo(nil), TimeLeft: time.Minute}
	request.Scope.Shards, request.Viewer.ID = shards, []byte(viewerID)
	return request.AppendTo(nil)
}

// sendQuery returns the channel of the call's outcome.
func sendQuery(endpoint *transport.Transport, viewerID string, shardCount int) <-chan error {
	outcome := make(chan error, 1)
	endpoint.Go("a", transport.ClassQuery, storageapi.MethodQuery, encodeQuery(viewerID, shard.FullSet(shardCount)), 10*time.Second, func(_ []byte, err error) { outcome <- err })
	return outcome
}

// sendBurst sends calls that span several reads of the socket, which a second reader would corrupt.
func sendBurst(t *testing.T, endpoint *transport.Transport) {
	outcomes := make([]<-chan error, 2000)
	for index := range outcomes {
		outcomes[index] = sendQuery(endpoint, "", 1)
	}
	for _, outcome := range outcomes {
		assertion.RequireNoError(t, <-outcome)
	}
}

func TestLoadOfListsDelaysNoOtherCall(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2)) // The load may occupy one worker.
	// A call that is read together with a slow one runs on a worker, which must leave the connection's reader alone.
	for name, slowCount := range map[string]int64{"inline": 0, "on a worker": 2} {
		t.Run(name, func(t *testing.T) {
			node := &uncachedNode{finishLoads: make(chan struct{})}
			endpoint := startService(t, node)
			node.slowSearchCount.Store(slowCount)
			for range slowCount {
				sendQuery(endpoint, "", 1)
			}
			load := sendQuery(endpoint, "viewer", 1)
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

// A router of version 0.3.0 cannot decode YieldTime.
func TestLongSearchReportsItsWaitFromOpFormat4(t *testing.T) {
	for _, catalog := range []schema.Catalog{{OpFormat: 3}, {OpFormat: 4}} {
		endpoint := startService(t, &uncachedNode{catalog: catalog, isSearchLong: true})
		var reply storageapi.QueryReply
		body, err := endpoint.Call(t.Context(), "a", transport.ClassQuery, storageapi.MethodQuery, encodeQuery("", shard.SetOf(0)))
		assertion.RequireNoError(t, errors.Join(err, reply.Decode(body)))
		if (reply.YieldTime > 0) != catalog.HasOpFormat4() || reply.YieldTime > reply.ExecutionTime {
			t.Errorf("op format %d: YieldTime is %v of an ExecutionTime of %v", catalog.OpFormat, reply.YieldTime, reply.ExecutionTime)
		}
	}
}

func TestSparseSearchesUseHalfOfTheCores(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	node := &uncachedNode{finishLoads: make(chan struct{}), startedLoads: make(chan struct{}, 1)}
	endpoint := startService(t, node)
	checkServed := func(requestedCount, expected int) {
		t.Helper()
		var reply storageapi.QueryReply
		body, err := endpoint.Call(t.Context(), "a", transport.ClassQuery, storageapi.MethodQuery, encodeQuery("", shard.FullSet(requestedCount)))
		err = errors.Join(err, reply.Decode(body))
		if err != nil || reply.Coverage.Serving.Len() != expected {
			t.Errorf("%d of %d shards served with error %v, expected %d", reply.Coverage.Serving.Len(), requestedCount, err, expected)
		}
	}
	load := sendQuery(endpoint, "viewer", 2)
	<-node.startedLoads
	checkServed(2, 0)
	checkServed(1, 1)
	close(node.finishLoads)
	assertion.RequireNoError(t, <-load)
	checkServed(2, 1)
}

func TestReadOfAnotherCollectionWithTheSameIDIsRefused(t *testing.T) {
	const nodeVersion = 300
	node := &uncachedNode{finishLoads: make(chan struct{}), catalog: schema.Catalog{Collections: []*schema.Collection{{ClearedVersion: nodeVersion}}}}
	close(node.finishLoads)
	endpoint := startService(t, node)
	encodePlan := func(plan query.Plan) []byte {
		request := storageapi.QueryRequest{Plan: plan.AppendTo(nil), TimeLeft: time.Minute}
		request.Scope.Shards, request.Viewer.ID = shard.SetOf(0), []byte("viewer")
		return request.AppendTo(nil)
	}
	for routerVersion, expected := range map[uint64]storageapi.Refusal{
		0: storageapi.RefusalSchemaUnknown, nodeVersion: storageapi.RefusalNone, nodeVersion + 1: storageapi.RefusalSchemaUnknown,
	} {
		entity := storageapi.EntityRequest{TimeLeft: time.Minute, EntityRead: query.EntityRead{ID: []byte("v1"), ClearedVersion: routerVersion}}
		for name, call := range map[string]struct {
			method transport.Method
			body   []byte
		}{
			"query":  {storageapi.MethodQuery, encodePlan(query.Plan{ClearedVersion: routerVersion, ViewerClearedVersion: nodeVersion})},
			"viewer": {storageapi.MethodQuery, encodePlan(query.Plan{ClearedVersion: nodeVersion, ViewerClearedVersion: routerVersion})},
			"entity": {storageapi.MethodEntity, entity.AppendTo(nil)},
		} {
			body, err := endpoint.Call(t.Context(), "a", transport.ClassQuery, call.method, call.body)
			var reply storageapi.QueryReply
			assertion.RequireNoError(t, errors.Join(err, reply.Decode(body)))
			if reply.Refusal != expected {
				t.Errorf("%s with cleared version %d: refusal = %d, expected %d", name, routerVersion, reply.Refusal, expected)
			}
		}
	}
}
