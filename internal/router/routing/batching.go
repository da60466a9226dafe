package routing

import (
	"cmp"
	"time"
)

// A socket write that wakes a node costs both ends more than the rest of a call. So in a large region
// reads make their round of calls together, and share those writes. journal/fan-out.md has the measurements.
const (
	minBatchedFanOut = 8
	// Batches start at least batchIntervalPerNode for each storage node apart, up to maxBatchInterval.
	batchIntervalPerNode = 280 * time.Microsecond
	maxBatchInterval     = 9 * time.Millisecond
	// targetBatchSize shortens that interval at high rates. A larger batch saves little, and is a queue on every node.
	targetBatchSize = 24
	// maxReadSpacing bounds the effect of an idle period on batcher.readSpacing.
	maxReadSpacing = 8 * maxBatchInterval
)

// batcher decides when reads call the nodes of the home region. Its fields are guarded by Tracker.mutex.
type batcher struct {
	fanOut      int       // The storage nodes of the home region.
	sendAt      time.Time // Of the latest batch.
	lastReadAt  time.Time
	readSpacing time.Duration // A moving average of the time between reads.
	callShare   float64       // A moving average of the share of the nodes that a read calls.
}

// joinBatch returns when a read that is ready now makes its calls. It does not wait if its batch
// would be after latest, if the previous batch is an interval old, or if reads are too rare to combine.
func (b *batcher) joinBatch(now, latest time.Time, callShare float64) time.Time {
	b.readSpacing += (min(now.Sub(b.lastReadAt), maxReadSpacing) - b.readSpacing) / 32
	b.lastReadAt = now
	b.callShare = cmp.Or(b.callShare, callShare)*127/128 + callShare/128
	callSpacing := scaleDuration(b.readSpacing, 1/b.callShare) // The time between two calls to one node.
	interval := min(time.Duration(b.fanOut)*batchIntervalPerNode, maxBatchInterval, targetBatchSize*callSpacing)
	if b.fanOut < minBatchedFanOut || callSpacing > interval*3/2 {
		return now
	}
	if !b.sendAt.After(now) {
		b.sendAt = selectLater(now, b.sendAt.Add(interval))
	}
	if b.sendAt.After(latest) {
		return now
	}
	return b.sendAt
}

// getBatchTime returns the time before which the read makes no further call.
// A read waits once: before a lookup that is probably its only call, or else before its first round over all shards.
func (g *Gather) getBatchTime(now time.Time) time.Time {
	if !g.batchTime.IsZero() || !g.IsUniform || g.IsRelayed || (g.isLookupPending && !g.isListsOnly) || len(g.attempts) > 1 || g.merged == g.Shards {
		return g.batchTime
	}
	t := g.tracker
	t.mutex.Lock()
	defer t.mutex.Unlock()
	callShare := 1 - float64(g.tier.merged.Len())/float64(g.Shards.Len())
	if g.isListsOnly {
		callShare = 1 / float64(max(t.batcher.fanOut, 1))
	}
	g.batchTime = now
	if !t.policy.NoBatching {
		g.batchTime = t.batcher.joinBatch(now, selectEarlier(now.Add(g.Timeout/5), g.Start.Add(g.Timeout/2)), callShare)
		g.batchWait = g.batchTime.Sub(now)
	}
	return g.batchTime
}
