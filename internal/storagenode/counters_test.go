package storagenode

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

func TestCounterSetWithATokenIsPreparedAgain(t *testing.T) {
	c := startTestCluster(t, 1)
	c.write(0, [][]byte{c.newIncrement(1)})
	set := operation.Op{CatalogVersion: 1, ID: []byte("v1"), Changes: []operation.Change{{Kind: operation.KindSetCounter, Integer: 7}}}
	request := storageapi.WriteRequest{TimeLeft: 3 * time.Second, After: hlc.FromTime(time.Now()), Ops: [][]byte{set.AppendTo(nil)}}
	c.waitUntil("the set is acknowledged", func() bool {
		var reply storageapi.WriteReply
		body, err := c.client.Call(t.Context(), c.state.Map.Nodes[0].ID, transport.ClassWrite, storageapi.MethodWrite, request.AppendTo(nil))
		return err == nil && reply.Decode(body) == nil && len(reply.Failures) == 0
	})
	if fields, _, err := c.nodes[0].Store().AppendEntity(nil, &query.EntityRead{ID: set.ID}, nil); string(fields) != `{"views":7}` {
		t.Errorf("fields = %s with error %v, expected 7 views", fields, err)
	}
}

func TestIncrementsOfAnotherCollectionAreRefused(t *testing.T) {
	c := startTestCluster(t, 1)
	c.write(0, [][]byte{c.newIncrement(1)})
	for clearedVersion, expectedCount := range []int{1, 0} {
		request := storageapi.IncrementsRequest{IDs: [][]byte{[]byte("v1")}, HasClearedVersion: true, ClearedVersion: uint64(clearedVersion)}
		if reply, err := c.nodes[0].findIncrements(request.AppendTo(nil)); len(reply.Counters) != expectedCount || (err != nil) != (expectedCount == 0) {
			t.Errorf("ClearedVersion %d: %d counters with error %v, expected %d", clearedVersion, len(reply.Counters), err, expectedCount)
		}
	}
}
