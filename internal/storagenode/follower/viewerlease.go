package follower

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

const (
	// maxAcknowledgementDelay exceeds the time from an origin's application of a write to its reply.
	maxAcknowledgementDelay = 4 * time.Second
	// copyFenceTimeout allows for a new connection and a pull at a round trip of 150 ms.
	copyFenceTimeout = 700 * time.Millisecond
	// gapTimeout is how long the other replicas have to supply the entries that one outbox lacks.
	gapTimeout = time.Second
	// maxViewerLeadTime allows for entries from other regions, which home may lack while it is current.
	maxViewerLeadTime = maxLeadTime + stream.StaleAfter
)

// viewerLease decides whether a viewer copy serves one shard. It never serves one as stale.
//
// Invariant: while it serves, it has every immediate write that a router of its region has acknowledged. Before that
// acknowledgement, one of these has happened:
//   - The copy has applied the write, and has told its origin or a CopyFence.
//   - The copy could not get the write in time, and has ended the fence with a lapse.
//   - The copy was down, or silent for longer than its lease. Each start and each expiry is a lapse.
//
// After a lapse the copy needs a proof that is newer, which covers every write that an origin had acknowledged by then.
type viewerLease struct {
	expiry      time.Duration
	currentAsOf time.Duration
	lapsedAt    time.Duration
	// mayHaveLostWrites is set after a lapse in which the copy may have dropped a write that home takes as delivered, and
	// has yet to acknowledge. No freshness proof covers that write yet, but the store of home has it.
	mayHaveLostWrites bool
}

func (l *viewerLease) recordLapse(now time.Duration) { l.lapsedAt = now + 1 }

func (l *viewerLease) recordLoss(now time.Duration) {
	l.recordLapse(now)
	l.mayHaveLostWrites = true
}

// renew takes a proof, made at provenAt or later, whose vector the copy has applied.
func (l *viewerLease) renew(lag, provenAt, now time.Duration, isFromHome bool) {
	if now > l.expiry {
		l.recordLapse(now)
	}
	l.expiry, l.currentAsOf = max(l.expiry, provenAt+storageapi.ServingLease), max(l.currentAsOf, provenAt-lag)
	hasStoreOfHome := isFromHome && provenAt-lag >= l.lapsedAt
	if hasStoreOfHome || l.currentAsOf >= l.lapsedAt+maxAcknowledgementDelay {
		l.mayHaveLostWrites = false
	}
}

// getLag returns the age of the proof, if the shard is served.
func (l *viewerLease) getLag(now time.Duration) (lag time.Duration, isServing bool) {
	hasRecovered := l.currentAsOf >= l.lapsedAt && !l.mayHaveLostWrites
	return max(now-l.currentAsOf, 0), hasRecovered && now <= l.expiry && now-l.currentAsOf <= stream.StaleAfter
}

// admitViewerProof reports whether a viewer copy inherits a proof.
func (c *shardCopy) admitViewerProof(from *link, proof shardProof, provenAt, now time.Duration) bool {
	isFromHome := from.node == c.home
	gapSince, hadGap := from.gapsSince[c.id]
	delete(from.gapsSince, c.id)
	if !c.isFollowing() {
		return false
	}
	if isFromHome && proof.lag <= stream.StaleAfter && c.measureLead(proof, provenAt) > maxViewerLeadTime {
		c.requireSnapshot(from.node, now)
		return false
	}
	if c.applied.Covers(proof.vector) {
		c.lease.renew(proof.lag, provenAt, now, isFromHome)
		return true
	}
	if !hadGap {
		gapSince = now
	}
	if isFromHome {
		c.suspend(now)
	}
	if proof.lag > stream.StaleAfter { // Neither a search nor a snapshot would let the copy serve, and both would slow the source's merge.
		return false
	}
	isLasting := now-gapSince >= gapTimeout
	isLastingGap := isLasting && (isFromHome || now > c.lease.expiry)
	if isLastingGap || isFromHome && len(c.applied) == 0 {
		c.requireSnapshot(from.node, now)
	} else {
		from.gapsSince[c.id] = gapSince
	}
	return false
}

func (c *shardCopy) requireSnapshot(source shardmap.NodeID, now time.Duration) {
	c.suspend(now)
	c.phase, c.snapshotSource = phaseNeedsSnapshot, source
}

// CopyFence makes a viewer copy get an immediate write whose origin could not confirm that it has it.
// It ends once, for each shard, the copy has applied what Origin had when the fence began, or has had a lapse.
type CopyFence struct {
	storageapi.FenceRequest // Shards holds those for which the fence has not ended.
	// Caller is the driver's own reference to whoever waits for the end of the fence.
	Caller any

	startedAt time.Duration
}

// BeginFence starts a fence, which appears in Actions.Fences when it has ended.
func (m *Mirror) BeginFence(fence *CopyFence, now time.Duration) {
	fence.startedAt = now
	m.fences = append(m.fences, fence)
}

// settleFences takes the shards for which the copy has all that the store of origin had at requestedAt. The others lapse.
func (m *Mirror) settleFences(origin shardmap.NodeID, covered shard.Set, requestedAt, now time.Duration) {
	for _, fence := range m.fences {
		if fence.Origin == origin && fence.startedAt <= requestedAt {
			fence.Shards = fence.Shards.Subtract(covered)
			m.abandonFence(fence, now)
		}
	}
}

func (m *Mirror) abandonFence(fence *CopyFence, now time.Duration) {
	for id := range fence.Shards.All() {
		if state := m.shards[id]; state != nil {
			state.lease.recordLapse(now)
			m.isViewOutdated = true
		}
	}
	fence.Shards = shard.Set{}
}

// advanceFences returns the fences that have ended, and keeps the links of the others open.
func (m *Mirror) advanceFences(now time.Duration) (ended []*CopyFence) {
	m.fences = slices.DeleteFunc(m.fences, func(fence *CopyFence) bool {
		for id := range fence.Shards.All() {
			if state := m.shards[id]; state == nil || !state.isFollowing() { // A lapse precedes its service.
				fence.Shards.Remove(id)
			}
		}
		if origin := m.findLink(fence.Origin); origin == nil || origin.hasFailedSince(fence.startedAt) || now >= fence.startedAt+copyFenceTimeout {
			m.abandonFence(fence, now)
		} else if !fence.Shards.IsEmpty() {
			origin.requireProofs(fence.startedAt, now)
			m.scheduleAdvance(fence.startedAt + copyFenceTimeout)
			return false
		}
		ended = append(ended, fence)
		return true
	})
	return ended
}

// AbandonFences ends every fence with a lapse.
func (m *Mirror) AbandonFences(now time.Duration) {
	for _, fence := range m.fences {
		m.abandonFence(fence, now)
	}
}
