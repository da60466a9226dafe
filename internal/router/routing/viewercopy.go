package routing

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// A feed's only call is its viewer's lookup, and another region is too far for that, or lacks the viewer's latest write.
// So the node with a shard's log replica keeps a copy of its viewers (see package follower). A lookup that the home replica
// cannot take, or is late with, goes there before it leaves the region.
//
// The copy returns no hits, so the viewer's shard needs another source: the top tier, or a replica. The lists belong to that
// shard. If it ends up missing, everything that was found with them is discarded.

const (
	// copyRefusalTime is how long a copy is not asked for a shard that it did not serve.
	copyRefusalTime = 250 * time.Millisecond
	// All lookups of a failed node could overload the node with its copy. So that one takes a falling share of them while
	// its calls wait between these times longer than usual in the region, if another region can take the rest.
	minCopyQueueDelay = 2 * time.Millisecond
	maxCopyQueueDelay = 6 * time.Millisecond
)

// viewerCopies is what a Tracker knows about the home region's copies. It is guarded by Tracker.mutex.
type viewerCopies struct {
	holders      []*Peer // Indexed by shard. An element is nil if the shard has no copy.
	refused      shard.Set
	refusedUntil time.Time
	usualDelay   time.Duration // The lower quartile of the home nodes' meanDelay, or 0 if only one is reachable. Of three, the median may be the copy's node.
}

// assignViewerCopies follows the assignment of Tracker.peers.
func (t *Tracker) assignViewerCopies(shardMap *shardmap.Map) {
	t.viewerCopies.holders = make([]*Peer, len(shardMap.Shards))
	region := slices.Index(shardMap.Regions, t.homeRegion)
	for id, replicas := range shardMap.Shards {
		if region >= 0 && region < len(replicas.Log) {
			t.viewerCopies.holders[id] = t.findPeer(replicas.Log[region])
		}
	}
}

func (c *viewerCopies) endTick(peers []*Peer) {
	delays := make([]time.Duration, 0, 64)
	for _, peer := range peers {
		if peer.region.isHome && !peer.isUnreachable {
			delays = append(delays, peer.meanDelay)
		}
	}
	if c.usualDelay = 0; len(delays) > 1 {
		slices.Sort(delays)
		c.usualDelay = delays[(len(delays)-1)/4]
	}
}

// hasSpareTime reports whether the read is among those that holder takes without forming a queue.
func (s *scheduler) hasSpareTime(holder *Peer) bool {
	excess := holder.meanDelay - s.tracker.viewerCopies.usualDelay
	return excess <= maxCopyQueueDelay-scaleDuration(maxCopyQueueDelay-minCopyQueueDelay, s.random)
}

func (c *viewerCopies) recordReply(call *Call, reply *storageapi.QueryReply, now time.Time) {
	if !now.Before(c.refusedUntil) {
		c.refused, c.refusedUntil = shard.Set{}, now.Add(copyRefusalTime)
	}
	if reply.Refusal == storageapi.RefusalNone {
		c.refused = c.refused.Union(call.Shards.Subtract(reply.Coverage.Serving))
	}
}

// chooseViewerCopy returns the node of the copy if the lookup that is being assigned goes there.
func (s *scheduler) chooseViewerCopy(how dispatch) *Peer {
	copies := &s.tracker.viewerCopies
	mayAsk := s.isLookup && s.HasViewerCopy && !s.hasAskedCopy
	if !mayAsk || how.isRemoteOnly {
		return nil
	}
	holder := copies.holders[s.ViewerShard]
	switch {
	case holder == nil, holder.isUnreachable, s.isUnresponsive(holder):
		return nil
	case copies.refused.Contains(s.ViewerShard) && s.now.Before(copies.refusedUntil):
		return nil
	case s.prefersHomeReplica(holder, how), !s.hasOtherSourceOfViewerShard():
		return nil
	case how.purpose != PurposeHedge && !s.hasSpareTime(holder) && s.canReachRemoteReplica():
		return nil
	default:
		return holder
	}
}

// mustKeepListsInRegion reports whether the lookup that is being assigned waits for the viewer's node or its copy, although both may be late.
// Load makes both late at once, and it also delays the replication of the viewer's latest write. So only a fault of that node sends a lookup to another region.
func (s *scheduler) mustKeepListsInRegion(how dispatch) bool {
	hasCopy := s.isLookup && s.HasViewerCopy && s.tracker.viewerCopies.holders[s.ViewerShard] != nil
	if !hasCopy || how.isRemoteOnly || how.purpose == PurposeFailover {
		return false
	}
	switch home := s.tracker.findHomeReplica(s.ViewerShard); {
	case home == nil, home.isUnreachable, !home.current.Contains(s.ViewerShard), home.isSilent(s.now, minLongSilence):
		return false
	default:
		return !s.isUnresponsive(home) || s.tracker.queueDelay.isCongested()
	}
}

// prefersHomeReplica reports whether the viewer's node or one of its readers takes the lookup.
// One that is slow leaves its share to holder, provided that the lookup needs no hits from it.
func (s *scheduler) prefersHomeReplica(holder *Peer, how dispatch) bool {
	isCopyAsGood := s.mayBeProven() && s.random < holder.getPreferredShare(s.now) && s.hasSpareTime(holder)
	return slices.ContainsFunc(holder.region.peersByShard[s.ViewerShard], func(peer *Peer) bool {
		offered := s.getOfferedShards(peer, tierCurrent)
		if offered == nil || s.removeAsked(shard.SetOf(s.ViewerShard).Intersect(*offered), peer, how.mayRepeat).IsEmpty() {
			return false
		}
		return !isCopyAsGood || s.random < peer.getPreferredShare(s.now)
	})
}

// hasOtherSourceOfViewerShard reports whether the viewer's shard can be merged without its home replica.
func (s *scheduler) hasOtherSourceOfViewerShard() bool {
	if mayBeProven := s.TopTierShards.Contains(s.ViewerShard) && !s.hasReceivedLists; mayBeProven {
		return true
	}
	return s.canReachRemoteReplica()
}

func (s *scheduler) canReachRemoteReplica() bool {
	return slices.ContainsFunc(s.tracker.replicas[s.ViewerShard], func(peer *Peer) bool {
		return !peer.region.isHome && !peer.isUnreachable && s.canReach(peer.region)
	})
}

// addCopyLookup adds an unsent attempt.
func (s *scheduler) addCopyLookup(holder *Peer) {
	s.addShards(len(s.attempts), holder, shard.SetOf(s.ViewerShard), false)
	s.attempts[len(s.attempts)-1].IsCopyLookup = true
}

// adoptCopiedLists ends the lookup with the lists of the copy. The read continues like one without a viewer.
func (g *Gather) adoptCopiedLists(coverage *stream.Coverage, now time.Time) {
	g.tracker.mutex.Lock()
	s := g.newScheduler(false, now, g.Deadline())
	mayAvoidHome := s.canReachRemoteReplica()
	for index := g.firstIndex; index < len(g.attempts); index++ {
		switch lookup := &g.attempts[index]; {
		case !lookup.IsLookup || !lookup.isPending:
		case mayAvoidHome && lookup.RoundTrip == 0: // It is overdue, so its node's shards are hedged at once.
			lookup.isPending, lookup.unserved, lookup.reasons = false, lookup.Peer.assigned, ReasonTimeout
		default: // It has not failed, so its peer may be asked again.
			lookup.isPending = false
		}
	}
	g.tracker.mutex.Unlock()
	g.completeLookup()
	g.hasCopiedLists, g.isCopyStale, g.copyLag = true, !coverage.Stale.IsEmpty(), coverage.MaxLag
	if g.isListsOnly = false; !g.TopTierShards.IsEmpty() {
		g.mergeTier() // As in mergeWithLists, so that a delayed router does not start a proven read again.
	}
}

// lacksViewerShard reports whether the read uses the lists of a copy, and could not keep them if it ended now.
func (g *Gather) lacksViewerShard() bool {
	if !g.hasCopiedLists {
		return false
	}
	unproven := g.getUnproven()
	return !g.merged.Contains(g.ViewerShard) || unproven.Contains(g.ViewerShard)
}

// advanceCopiedSearch is advanceSearch with the lists of a copy. It starts the fallback instead once the viewer's shard
// cannot arrive, or only the time for the fallback's calls is left.
func (g *Gather) advanceCopiedSearch(now, deadline time.Time) (wakeAt time.Time, isWaiting bool) {
	fallbackAt := g.getCutoff()
	if now.Before(fallbackAt) || !g.lacksViewerShard() {
		wakeAt, isWaiting = g.advanceSearch(now, deadline)
		if isWaiting && now.Before(fallbackAt) {
			return selectEarlier(wakeAt, fallbackAt), true
		} else if isWaiting || !g.lacksViewerShard() {
			return wakeAt, isWaiting
		}
	}
	g.discardCopiedLists()
	return g.advanceSearch(now, deadline)
}

// discardCopiedLists also starts the fallback.
func (g *Gather) discardCopiedLists() {
	g.discardSearch()
	g.hasCopiedLists, g.viewerLists, g.result.IsViewerFound = false, g.viewerLists[:0], false
	g.beginFallback()
}

// addCopyFreshness makes the viewer's shard as stale as the less current of its two sources.
func (g *Gather) addCopyFreshness() {
	g.result.MaxLag = max(g.result.MaxLag, g.copyLag)
	if g.isCopyStale {
		g.result.Stale.Add(g.ViewerShard)
	}
}
