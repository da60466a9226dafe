package storagenode

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

func (n *Node) handleFence(call *transport.Request) {
	fence := &replication.Fence{Caller: call}
	if err := fence.Decode(call.Body); err != nil {
		call.ReplyError(err)
	} else if !n.queueInput(func(now time.Duration) { n.machine.BeginFence(now, fence) }) {
		n.finishFence(fence)
	}
}

// finishFence takes a fence that has ended, or that the node's stop has cut short.
// A node that has stopped serves nothing, but its readers serve without the fenced writes until their lease ends.
func (n *Node) finishFence(fence *replication.Fence) {
	stoppedAt := time.Duration(n.stoppedAt.Load())
	if stoppedAt != 0 && len(n.options.Meta.Current().Map.ListReaders(n.options.Self.ID)) > 0 {
		time.AfterFunc(stoppedAt+storageapi.ServingLease-n.uptime.Elapsed(), func() { n.replyToFence(fence) })
	} else {
		n.replyToFence(fence)
	}
}

// replyToFence replies once the region's top tiers and readers have what the store has.
func (n *Node) replyToFence(fence *replication.Fence) {
	reply := func() { fence.Caller.(*transport.Request).Reply(new(storageapi.WriteReply).AppendTo(nil)) }
	if n.options.BeforeWriteReply == nil {
		reply()
	} else {
		n.options.BeforeWriteReply(schema.AllCollections(), time.Now(), reply)
	}
}

// checkViewerCopy tells the router of a finished immediate write whether it must fence its region's viewer copy.
func (n *Node) checkViewerCopy(pending *pendingWrite) storageapi.ViewerCopyState {
	if n.options.CheckViewerCopy == nil {
		return storageapi.ViewerCopyUnaffected
	}
	serving := n.freshness.Load().Evaluate(0).Serving
	mayBeUnapplied := func(op replication.Op) bool { return !serving.Contains(op.Shard) }
	if pending.application == nil || slices.ContainsFunc(pending.write.Ops, mayBeUnapplied) {
		return n.options.CheckViewerCopy(pending.collections, time.Time{})
	}
	return n.options.CheckViewerCopy(pending.collections, pending.appliedAt)
}
