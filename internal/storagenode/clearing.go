package storagenode

import (
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const (
	// clearingPollInterval also limits a node to one batch of clearing ops in that time.
	clearingPollInterval = 25 * time.Millisecond
	clearingTimeout      = 5 * time.Second
)

// GetClearingRole implements store.Clearer.
func (n *Node) GetClearingRole(id shard.ID) (isAssigned, isReady bool) {
	if n.options.Meta.Current().Map.Shards[id].Full[0] == n.options.Self.ID {
		n.update(func(time.Duration) { isAssigned, isReady = n.machine.GetClearingRole(id) })
	}
	// The rerun of an interrupted restore refuses a shard that has other entries than its snapshot.
	isReady = isReady && n.options.Meta.Current().CheckRestore() == nil
	// Below op format 3, a node of 0.3.0 logs a counter set without its basis, which would subtract the cleared increments again.
	isReady = isReady && n.store.Catalog().HasOpFormat3()
	coverage := n.Coverage()
	return isAssigned, isReady && !coverage.Stale.Contains(id) // The other side of a split may have renewed an entity.
}

// WaitUntilCurrent implements store.Clearer.
func (n *Node) WaitUntilCurrent(id shard.ID, asOf time.Time) bool {
	for {
		age := time.Since(asOf)
		for servedID, lag := range n.Lags() {
			if servedID == id && lag < age {
				return true
			}
		}
		if age > clearingTimeout || !concurrency.Sleep(n.ctx, clearingPollInterval) {
			return false
		}
	}
}

// LogClearingOps implements store.Clearer.
func (n *Node) LogClearingOps(id shard.ID, payloads [][]byte) bool {
	_, isReady := n.GetClearingRole(id)
	isAppended := false
	n.update(func(now time.Duration) { isAppended = isReady && n.machine.AppendClearingOps(now, id, payloads) })
	for start := time.Now(); isAppended && time.Since(start) < clearingTimeout && concurrency.Sleep(n.ctx, clearingPollInterval); {
		if _, isReady := n.GetClearingRole(id); isReady {
			return true
		}
	}
	return false
}
