package routing

import (
	"cmp"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// A socket write that wakes a node costs both ends more than the rest of a call, because the node's processor caches are cold.
// So reads make their calls together, at multiples of an interval on the wall clock. Every interval is maxBatchInterval divided by
// a power of two. Routers therefore wake a node at the same time
// without exchanging a message, and a clock error costs only CPU. journal/read-batches.md has the measurements.
const (
	minBatchInterval = maxBatchInterval / 8
	maxBatchInterval = 8 * time.Millisecond
	// A busy region doubles maxBatchInterval once its routers together would put minLongBatchCalls into each node's batch. That halves
	// the wakeups of its nodes and the socket writes of its routers, and adds 4 ms to the mean read. A quiet region has the processors to spare.
	longBatchInterval = 2 * maxBatchInterval
	minLongBatchCalls = 12
	// A router that puts fewer calls into each node's batch shortens its waits while some node is often paused.
	minBusyRouterCalls = 9
	// Both counts are for up to usualFanOut nodes. A batch of a larger region wakes more nodes, so it is busy with fewer calls to each.
	usualFanOut = 32
	// From minLargeFanOut nodes on, a long batch needs only minCallsPerNode from all routers together.
	// A few refusals would otherwise end the batches, and each remaining read would wake every node.
	minLargeFanOut = 3 * usualFanOut
	// The interval is at most batchIntervalPerNode for each storage node, since few nodes are cheap to wake.
	batchIntervalPerNode = 450 * time.Microsecond
	// A batch of over maxCallsPerNode saves little, and is a queue on every node.
	maxCallsPerNode = 48
	// Reads wait only if half of the routers together would put minCallsPerNode into a batch, since a node wakes once for all.
	// In a small region the rounds of the event loop combine enough calls.
	minCallsPerNode  = 1.5
	minBatchedFanOut = 8
	// minReadOverlap is the share of reads that must find another in progress. It excludes a sequential client.
	minReadOverlap = 0.1
	// maxReadSpacing bounds the effect of an idle period on batcher.readSpacing.
	maxReadSpacing = 8 * maxBatchInterval
)

// batcher decides when reads call the nodes of the home region. Its fields are guarded by Tracker.mutex.
type batcher struct {
	fanOut          int           // The storage nodes of the home region.
	phase           time.Duration // It differs between regions, whose nodes then do not wake together if they share machines.
	sendAt          time.Time     // Of the latest batch.
	routerCount     int           // In the home region. Each is assumed to have this router's load.
	lastReadAt      time.Time
	hasLongTailNode bool   // In the home region.
	isShedding      bool   // The router has recently refused many reads, which readSpacing does not count.
	largestPeer     *Peer  // The home node with the most shards, or nil.
	demandingRead   Gather // Stands for all reads of a batch in chooseRoutes.
	// Moving averages over the reads.
	readSpacing  time.Duration
	callShare    float64 // The share of the nodes that a read calls.
	overlapShare float64
}

// choosePhase spreads the regions of shardMap over maxBatchInterval, and over longBatchInterval.
func choosePhase(shardMap *shardmap.Map, homeRegion string) time.Duration {
	regions := []string{homeRegion}
	for _, node := range shardMap.Nodes {
		regions = append(regions, node.Region)
	}
	slices.Sort(regions)
	regions = slices.Compact(regions)
	index := time.Duration(slices.Index(regions, homeRegion))
	return maxBatchInterval*index/time.Duration(len(regions)) + maxBatchInterval*(index%2)
}

func (b *batcher) addHomeNode(peer *Peer) {
	b.fanOut++
	if b.largestPeer == nil || peer.assigned.Len() > b.largestPeer.assigned.Len() {
		b.largestPeer = peer
	}
}

func (b *batcher) recordRead(now time.Time, callShare float64, overlaps bool) {
	b.readSpacing += (min(now.Sub(b.lastReadAt), maxReadSpacing) - b.readSpacing) / 32
	b.lastReadAt = now
	b.callShare = cmp.Or(b.callShare, callShare)*127/128 + callShare/128
	b.overlapShare -= b.overlapShare / 32
	if overlaps {
		b.overlapShare += 1.0 / 32
	}
}

// chooseInterval returns the time between batches, or 0 if reads are too rare to combine.
func (b *batcher) chooseInterval() time.Duration {
	callSpacing := scaleDuration(b.readSpacing, 1/b.callShare) // The time between two calls to one node.
	interval, maxInterval := maxBatchInterval, min(time.Duration(b.fanOut)*batchIntervalPerNode, maxCallsPerNode*callSpacing)
	for interval > max(maxInterval, minBatchInterval) {
		interval /= 2
	}
	sharesWakeups := scaleDuration(callSpacing, minCallsPerNode) <= time.Duration(max(b.routerCount/2, 1))*interval
	switch {
	case b.fanOut < minBatchedFanOut || b.overlapShare < minReadOverlap:
		return 0
	case interval == maxBatchInterval && b.isWorthLongBatches(callSpacing) && !b.needsSlack():
		return longBatchInterval
	case sharesWakeups:
		return interval
	}
	return 0
}

func (b *batcher) isWorthLongBatches(callSpacing time.Duration) bool {
	routerCount := time.Duration(b.routerCount)
	if b.fanOut >= minLargeFanOut {
		return scaleDuration(callSpacing, minCallsPerNode) <= routerCount*longBatchInterval
	}
	return minLongBatchCalls*b.getScaledCallSpacing() <= routerCount*maxBatchInterval
}

// needsSlack reports whether reads need their time for hedges more than the region needs its processors.
// Clients leave a slow router, so only this router's own load counts here.
func (b *batcher) needsSlack() bool {
	return b.hasLongTailNode && !b.isShedding && minBusyRouterCalls*b.getScaledCallSpacing() > time.Duration(max(b.routerCount/2, 1))*maxBatchInterval
}

// getScaledCallSpacing returns the time between two calls to one node, if at most usualFanOut nodes got all calls.
func (b *batcher) getScaledCallSpacing() time.Duration {
	return scaleDuration(b.readSpacing, usualFanOut/float64(max(b.fanOut, usualFanOut))/b.callShare)
}

// joinBatch returns when a read that is ready now makes its calls. It does not wait if its batch would be after latest.
func (b *batcher) joinBatch(now, latest time.Time) time.Time {
	if !b.sendAt.After(now) {
		interval := b.chooseInterval()
		if interval == 0 {
			return now
		}
		b.sendAt = now.Add(interval - (time.Duration(now.UnixNano())+b.phase)%interval)
	}
	if !b.sendAt.After(latest) {
		return b.sendAt
	}
	if halfway := b.sendAt.Add(-maxBatchInterval); halfway.After(now) && !halfway.After(latest) {
		return halfway
	}
	return now
}

// batchState is a read's part in the batches.
type batchState struct {
	batchTime time.Time // The result of getBatchTime, once it is decided.
	// priorCallCount is the number of calls that only fetched lists for a page that the top tier did not prove.
	priorCallCount int
}

// getBatchTime returns the time before which the read makes no further call. A read waits before a lookup that
// is probably its only call, and before its first round over all shards. A lookup with hits waits for nothing.
func (g *Gather) getBatchTime(now time.Time) time.Time {
	if !g.batchTime.IsZero() || !g.mayJoinBatch() {
		return g.batchTime
	}
	t := g.tracker
	t.mutex.Lock()
	defer t.mutex.Unlock()
	callShare := 1 / float64(max(t.batcher.fanOut, 1))
	if !g.isListsOnly {
		callShare = 1 - float64(g.tier.merged.Len())/float64(g.Shards.Len())
	}
	g.batchTime = now
	if !t.policy.NoBatching {
		t.batcher.recordRead(now, callShare, t.Admission.reads.inProgress.Load() > g.weight)
		if hasWaited := len(g.attempts) > 0; hasWaited && t.batcher.needsSlack() {
			return now
		}
		// A pause of the router has left a backlog, whose calls share socket writes without waiting.
		if hasLostTime := g.Timeout < g.initialTimeout; hasLostTime && t.Admission.timePerWeight.Load() == 0 {
			return now
		}
		g.batchTime = t.batcher.joinBatch(now, selectEarlier(now.Add(g.Timeout/3), g.Start.Add(g.Timeout*5/8)))
	}
	return g.batchTime
}

func (g *Gather) mayJoinBatch() bool {
	if !g.IsUniform || g.IsRelayed || g.merged == g.Shards {
		return false
	}
	hasRepeatedCall := len(g.attempts) > g.priorCallCount+1
	return !hasRepeatedCall && (g.isListsOnly || !g.isLookupPending)
}
