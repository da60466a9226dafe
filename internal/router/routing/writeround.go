package routing

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// A round of writes costs a node as much as 30 ops do, so the calls of all routers to one node share it.
// journal/write-rounds.md has the measurements.
const (
	writeRoundIntervalPerNode = 500 * time.Microsecond
	minWriteRoundInterval     = 4 * time.Millisecond
	// minRoundBatches is the number of batches in progress from which they wait, so a sequential client never does.
	minRoundBatches = 3
	// A batch of over maxRoundOps is from a bulk load, whose rate any wait would lower.
	maxRoundOps = 500
	// writePhaseCount is the number of groups of nodes whose rounds are spread over the interval,
	// so that a router's socket writes, and the commits of nodes that share a disk, do not queue.
	writePhaseCount = 4
)

// assignWritePhases gives each peer the same phase in every router that has the same shard map.
func (t *Tracker) assignWritePhases() {
	for _, region := range t.regions {
		for index, peer := range region.peers {
			peer.writePhase = index
		}
	}
}

// JoinRounds, directly after Begin, delays each call until the next round of writes of its origin, if other
// calls are likely to share that round. batchCount is the number of the router's batches in progress.
func (w *Write) JoinRounds(batchCount int) {
	t := w.tracker
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if batchCount < minRoundBatches || t.policy.NoBatching || len(w.ops) > maxRoundOps {
		return
	}
	interval := min(max(time.Duration(t.batcher.fanOut)*writeRoundIntervalPerNode, minWriteRoundInterval), storageapi.MaxWriteRoundInterval)
	for index := range w.calls {
		call := &w.calls[index]
		offset := interval * time.Duration(call.Peer.writePhase) / writePhaseCount
		call.IsInRound, call.roundDelay = true, interval-(time.Duration(w.start.UnixNano())+offset)%interval
	}
	slices.SortFunc(w.calls, func(a, b WriteCall) int { return int(a.roundDelay - b.roundDelay) })
	for index := range w.calls {
		w.calls[index].Index = index
	}
}
