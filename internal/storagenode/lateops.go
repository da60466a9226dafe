package storagenode

import (
	"time"

	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// maxLateOpWait leaves a late op the time to be examined and stamped.
const maxLateOpWait = storageapi.MaxWriteDelay - maxLateOpSearchTime

// waitForAcknowledgedWrites reports whether the store has the writes that other replicas had acknowledged when a late batch arrived.
func (n *Node) waitForAcknowledgedWrites(pending *pendingWrite) bool {
	write := &pending.write
	if n.storage.PrepareWrite(write, pending.request, n.options.Meta.Current().Catalog) != nil {
		return true // submitWrite reports the error.
	}
	pending.barriersDone = make(chan struct{})
	deadline := n.uptime.ElapsedAt(pending.call.Received) + maxLateOpWait
	if n.queueInput(func(now time.Duration) { n.machine.AwaitAcknowledgedWrites(now, write, deadline) }) {
		<-pending.barriersDone
	}
	// After a timeout, a counter set waits again.
	pending.barriersDone, write.NeedsPreparation = nil, write.HasPassedBarriers()
	return write.HasPassedBarriers()
}
