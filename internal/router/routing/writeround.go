package routing

import (
	"cmp"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// A round of writes costs a node as much as 30 ops do, so the calls of all routers to one node share it.
// journal/write-rounds.md has the measurements.
const (
	writeRoundIntervalPerNode = 500 * time.Microsecond
	minWriteRoundInterval     = 4 * time.Millisecond
	// minCallsPerRound is the expected number of calls in a node's round from which waiting is worthwhile.
	minCallsPerRound = 2
	// minOverlapShare is the share of batches that must begin while another is in progress. It excludes a sequential client.
	minOverlapShare = 0.1
	// A batch of over maxRoundOps is from a bulk load, whose rate any wait would lower.
	maxRoundOps = 500
	// writePhaseCount is the number of groups of nodes whose rounds are spread over the interval,
	// so that a router's socket writes, and the commits of nodes that share a disk, queue less.
	writePhaseCount = 4
	// maxWriteSpacing bounds the effect of an idle period on writeLoad.spacing.
	maxWriteSpacing = 2 * time.Second
)

// writeLoad estimates the calls that the home region's nodes receive. Its fields are guarded by Tracker.mutex.
type writeLoad struct {
	routerCount int // In the home region. Each is assumed to have this router's load.
	lastBatchAt time.Time
	// Moving averages over this router's batches.
	spacing      time.Duration
	callCount    float64
	overlapShare float64
}

func (l *writeLoad) recordBatch(now time.Time, callCount int, overlaps bool) {
	l.spacing += (min(now.Sub(l.lastBatchAt), maxWriteSpacing) - l.spacing) / 32
	l.lastBatchAt = now
	l.callCount += (float64(callCount) - l.callCount) / 32
	l.overlapShare -= l.overlapShare / 32
	if overlaps {
		l.overlapShare += 1.0 / 32
	}
}

func (l *writeLoad) needsRounds(interval time.Duration, nodeCount int) bool {
	callsPerNode := l.callCount * float64(l.routerCount) / float64(nodeCount)
	return l.overlapShare >= minOverlapShare && scaleDuration(interval, callsPerNode) >= minCallsPerRound*l.spacing
}

// configureWriteRounds gives each peer the same phase in every router that has the same shard map.
func (t *Tracker) configureWriteRounds(shardMap *shardmap.Map) {
	for _, region := range t.regions {
		for index, peer := range region.peers {
			peer.writePhase = index
		}
	}
	routerCount := 0
	for _, node := range shardMap.Nodes {
		if node.Region == t.homeRegion && node.HasRole(shardmap.RoleRouter) {
			routerCount++
		}
	}
	t.writeLoad.routerCount = max(routerCount, 1)
}

// JoinRounds, directly after Begin, delays each call until the next round of writes of its origin, if other
// calls are likely to share that round. overlaps is set if the router has another batch in progress.
func (w *Write) JoinRounds(overlaps bool) {
	t := w.tracker
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.policy.NoBatching || len(w.ops) > maxRoundOps {
		return
	}
	t.writeLoad.recordBatch(w.start, len(w.calls), overlaps)
	nodeCount := max(t.batcher.fanOut, 1)
	interval := min(max(time.Duration(nodeCount)*writeRoundIntervalPerNode, minWriteRoundInterval), storageapi.MaxWriteRoundInterval)
	if !t.writeLoad.needsRounds(interval, nodeCount) {
		return
	}
	for index := range w.calls {
		call := &w.calls[index]
		offset := interval * time.Duration(call.Peer.writePhase) / writePhaseCount
		call.IsInRound, call.roundDelay = true, interval-(time.Duration(w.start.UnixNano())+offset)%interval
	}
	slices.SortFunc(w.calls, func(a, b WriteCall) int { return cmp.Compare(a.roundDelay, b.roundDelay) })
	for index := range w.calls {
		w.calls[index].Index = index
	}
}
