package storagenode

import (
	"errors"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// forwardTimeout exceeds the longest fence, which ends a lease after its own timeout.
const forwardTimeout = 3 * time.Second

// handleForward uses the connection for replication, which is open between partners.
func (n *Node) handleForward(call *transport.Request) {
	var request storageapi.ForwardRequest
	if err := request.Decode(call.Body); err != nil {
		call.ReplyError(err)
		return
	}
	n.options.Transport.Go(request.Target, transport.ClassReplication, transport.Method(request.Method), request.Body, forwardTimeout, func(body []byte, err error) {
		transport.Release(body)
		var reply storageapi.WriteReply
		if isQueued := errors.Is(err, transport.ErrTimeout) || errors.Is(err, transport.ErrQueueFull); errors.Is(err, transport.ErrNotSent) && !isQueued {
			reply.Failures = append(reply.Failures, storageapi.FailureTargetDown)
		} else if err != nil {
			reply.Failures = append(reply.Failures, storageapi.FailureTargetSilent)
		}
		call.Reply(reply.AppendTo(nil))
	})
}

// findLayoutEpoch returns the storageapi.WriteReply.LayoutEpoch of a finished write.
func (n *Node) findLayoutEpoch(pending *pendingWrite) uint64 {
	state := n.options.Meta.Current()
	if pending.frame.IsEventual || !state.Catalog.HasOpFormat4() {
		return 0
	}
	return pending.write.FindLayoutEpoch(state.Map)
}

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

func (n *Node) mayBeUnapplied(pending *pendingWrite) bool {
	serving := n.freshness.Load().Evaluate(0).Serving
	return pending.application == nil || slices.ContainsFunc(pending.write.Ops, func(op replication.Op) bool { return !serving.Contains(op.Shard) })
}

// checkViewerCopy tells the router of a finished write whether it must fence its region's viewer copy.
func (n *Node) checkViewerCopy(pending *pendingWrite) storageapi.ViewerCopyState {
	switch {
	case pending.frame.IsEventual || n.options.CheckViewerCopy == nil:
		return storageapi.ViewerCopyUnaffected
	case pending.mayBeUnapplied:
		return n.options.CheckViewerCopy(pending.collections, time.Time{})
	default:
		return n.options.CheckViewerCopy(pending.collections, pending.appliedAt)
	}
}
