package storagenode

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

func (c *testCluster) sendFrame(frame storageapi.WriteFrame) []storageapi.WriteReply {
	for index := range frame.Requests {
		frame.Requests[index].TimeLeft = time.Minute
	}
	body, err := c.client.Call(c.Context(), c.state.Map.Nodes[0].ID, transport.ClassWrite, storageapi.MethodWriteFrame, frame.AppendTo(nil))
	assertion.RequireNoError(c, err)
	var reply storageapi.WriteFrameReply
	assertion.RequireNoError(c, reply.Decode(body))
	return reply.Replies
}

func TestRequestsOfAFrameFailAlone(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 4)
	c.write(0, [][]byte{c.newIncrement(0)})
	future := time.Now().Add(time.Hour)
	replies := c.sendFrame(storageapi.WriteFrame{IsEventual: true, Requests: []storageapi.WriteRequest{
		{ExpiresAt: 1, Ops: [][]byte{c.newIncrement(1)}},
		{ExpiresAt: future.UnixMilli(), Ops: [][]byte{c.newIncrement(2), c.newIncrement(3)}},
		{ExpiresAt: future.UnixMilli(), After: hlc.FromTime(future), Ops: [][]byte{c.newIncrement(4), c.newIncrement(5)}},
		{Ops: [][]byte{{1}}},
		{ExpiresAt: future.UnixMilli(), Ops: [][]byte{c.newIncrement(6)}},
	}})
	var actual [][]storageapi.WriteFailure
	for _, reply := range replies {
		actual = append(actual, reply.Failures)
	}
	expected := [][]storageapi.WriteFailure{
		{{Code: api.CodeTimeout}}, nil, {{Code: api.CodeInvalidToken}, {Index: 1, Code: api.CodeInvalidToken}}, {{Unknown: true, Code: api.CodeOutcomeUnknown}}, nil,
	}
	if fmt.Sprint(actual) != fmt.Sprint(expected) {
		t.Errorf("failures = %v, expected %v", actual, expected)
	}
}

func TestOnlyImmediateWritesWaitForCopies(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 4)
	var heldFor atomic.Pointer[schema.CollectionSet]
	c.stopNode(0)
	c.startNode(0, Options{BeforeWriteReply: func(collections schema.CollectionSet, _ time.Time, reply func()) {
		heldFor.Store(&collections)
		reply()
	}})
	c.waitUntilConverged()
	ops := [][]byte{c.newIncrement(0)}
	sendUntilAcknowledged := func(isEventual bool) {
		c.waitUntil("a write is acknowledged", func() bool {
			return len(c.sendFrame(storageapi.WriteFrame{IsEventual: isEventual, Requests: []storageapi.WriteRequest{{Ops: ops}}})[0].Failures) == 0
		})
	}
	if sendUntilAcknowledged(true); heldFor.Load() != nil {
		t.Error("an eventual write waits for the copies, or hastens their update")
	}
	var expected schema.CollectionSet
	expected.Add(0)
	if sendUntilAcknowledged(false); heldFor.Load() == nil || *heldFor.Load() != expected {
		t.Errorf("its immediate duplicate waits for the collections %v, expected %v", heldFor.Load(), expected)
	}
}
