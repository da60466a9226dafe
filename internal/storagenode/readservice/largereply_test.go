package readservice

import (
	"errors"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

const largeHitBytes = 5 << 20

type largeHitNode struct{ uncachedNode }

func (*largeHitNode) Search(_ *query.Plan, scope *query.Scope, hits *query.Hits) error {
	err := scope.ReserveBytes(largeHitBytes)
	if err == nil {
		hits.Append(query.Hit{ID: []byte("id"), JSON: make([]byte, largeHitBytes)})
	}
	return err
}

func TestLargeRepliesWaitForMemory(t *testing.T) {
	const queryCount = 4
	self, node := shardmap.Node{ID: "a", Address: "127.0.0.1:0"}, &largeHitNode{}
	endpoint, err := transport.New(transport.Options{Self: self, Resolve: func(shardmap.NodeID) (shardmap.Node, bool) { return self, true }})
	assertion.RequireNoError(t, err)
	defer endpoint.Close()
	service := Start(Options{Transport: endpoint, ShardCount: 1, MemoryLimitBytes: 64 << 20, Replica: node, GetStore: func() Store { return node }})
	defer service.Close()
	self.Address = endpoint.Address()
	endpoint.Start()

	reservation, err := service.replyBudget.WaitForRoom(t.Context(), largeHitBytes)
	assertion.RequireNoError(t, err)
	hitCounts := make(chan int)
	for range queryCount {
		go func() {
			var reply storageapi.QueryReply
			body, err := endpoint.Call(t.Context(), "a", transport.ClassQuery, storageapi.MethodQuery, encodeQuery("", shard.FullSet(1)))
			if err := errors.Join(err, reply.Decode(body)); err != nil {
				t.Error(err)
			}
			hitCounts <- reply.Hits.Count
		}()
	}
	assertion.WaitUntil(t, 20*time.Second, "all queries wait", func() bool { return service.waitingReadCount.Load() == queryCount })
	reservation.Release()
	for range queryCount {
		if hitCount := <-hitCounts; hitCount != 1 {
			t.Errorf("%d hits, expected 1", hitCount)
		}
	}
}
