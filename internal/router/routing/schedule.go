package routing

import (
	"time"

	"github.com/feeddb/feeddb/internal/model/shard"
)

// tier ranks replicas. A shard is read from the nearest replica of the first tier that has one.
// A breaker only moves a replica to a later tier. The only replicas in no tier are remote ones that
// are too far for the deadline, or that answer no probe.
type tier uint8

const (
	tierPreferred  tier = iota // As tierCurrent, and its breaker and recent delays admit the read.
	tierCurrent                // Responsive and current, and near enough to leave slack.
	tierServing                // Responsive, and possibly stale.
	tierReachable              // Silent or slow, or last seen catching up.
	tierLastResort             // Unreachable, but in the home region, where trying it costs little time.
)

// scheduler decides the calls of one Gather at one instant. It lives while Tracker.mutex is held.
type scheduler struct {
	*Gather
	now, wakeAt time.Time
	timeLeft    time.Duration
	priorCount  int  // The attempts that existed before this instant.
	isLookup    bool // It schedules the lookup, not the calls that follow it or those of the fallback.
	isWaiting   bool
}

// dispatch says how shards are assigned to calls.
type dispatch struct {
	purpose         Purpose
	hedgeDepth      int
	lastTier        tier
	defersHomeCalls bool // The calls within the home region are left to a later dispatch.
	priority        hedgePriority
	overdue         *Call // The call that is hedged, if any.
	isRemoteOnly    bool
	mayRepeat       bool // A peer may be asked for shards that it has been asked for already.
}

// newScheduler requires Tracker.mutex.
func (g *Gather) newScheduler(isLookup bool, now, deadline time.Time) scheduler {
	if len(g.attempts) == 0 && g.random == 0 {
		g.random = g.tracker.random.Float64()
		g.copyRandom = g.tracker.copyDraw.shareDraw(g.random, now)
	}
	s := scheduler{
		Gather: g, now: now, wakeAt: selectEarlier(deadline, now.Add(pollInterval)), timeLeft: deadline.Sub(now),
		priorCount: len(g.attempts), isLookup: isLookup,
	}
	if isLookup && !g.ViewerRequired {
		s.timeLeft = min(s.timeLeft, g.getLookupCutoff().Sub(now))
	}
	return s
}

// sendRemoteCalls makes those calls of a read that waits for its batch that leave the region. They have no time to spare, and usually no batch to share.
func (g *Gather) sendRemoteCalls(now time.Time) {
	if !g.tracker.mayLeaveRegion.Load() || (g.tracker.hasRemoteRoutes.Load() && g.needsPlainScatter()) {
		return
	}
	shards := g.getOutstandingShards()
	if g.isLookupPending {
		shards = g.getLookupShards()
	}
	g.tracker.mutex.Lock()
	defer g.tracker.mutex.Unlock()
	s := g.newScheduler(g.isLookupPending, now, g.Deadline())
	s.assignShards(shards, dispatch{purpose: PurposePrimary, lastTier: tierCurrent, defersHomeCalls: true})
}

// schedule adds the calls that the outstanding shards need, and reports whether any may still arrive.
func (g *Gather) schedule(outstanding shard.Set, isLookup bool, now, deadline time.Time) (wakeAt time.Time, isWaiting bool) {
	if outstanding.IsEmpty() || !now.Before(deadline) {
		return now, false
	}
	g.tracker.mutex.Lock()
	defer g.tracker.mutex.Unlock()
	s := g.newScheduler(isLookup, now, deadline)
	// The newest attempt that still has a claim on a shard decides what happens to it.
	var failed shard.Set
	for index := s.priorCount - 1; index >= 0; index-- {
		if attempt := &g.attempts[index]; (attempt.isPending || attempt.reasons != 0) && s.isRelevant(attempt) {
			shards := attempt.getAskedShards().Intersect(outstanding)
			switch {
			case shards.IsEmpty():
			case !s.followAttempt(index, shards):
				failed = failed.Union(shards)
			case isLookup:
				return s.wakeAt, s.isWaiting
			default:
				outstanding = outstanding.Subtract(shards)
			}
		}
	}
	how := dispatch{purpose: PurposePrimary, lastTier: tierLastResort}
	if !failed.IsEmpty() {
		how.purpose = PurposeFailover
	}
	if g.IsRelayed && !isLookup {
		how.lastTier = tierServing
	}
	s.assignShards(outstanding, how)
	return s.wakeAt, s.isWaiting
}

// isRelevant separates the lookups from the fallback that runs beside them. A finished lookup concerns both.
func (s *scheduler) isRelevant(attempt *attempt) bool {
	return attempt.IsLookup == s.isLookup || (attempt.IsLookup && !attempt.isPending)
}

// getAskedShards returns the shards that the attempt's peer has been asked for without delivering them.
func (a *attempt) getAskedShards() shard.Set {
	if a.isPending {
		return a.Shards
	}
	return a.unserved
}

// followAttempt waits for the attempt at index or hedges it. It returns false if its shards are
// left to older attempts or, failing those, to a failover.
func (s *scheduler) followAttempt(index int, shards shard.Set) bool {
	attempt := &s.attempts[index]
	peer, expectedAt := attempt.Peer, attempt.getReplyDue()
	hedgeDelay := s.chooseHedgeDelay(attempt)
	switch {
	case attempt.isPending && s.isUnlikelyToReply(attempt.Peer):
		return s.waitUntil(expectedAt.Add(min(max(s.Timeout/16, minHedgeDelay), maxUnreachableWait)))
	case attempt.isPending:
		if s.waitUntil(expectedAt.Add(hedgeDelay)) {
			s.hedgeRemoteAttemptEarly(attempt, shards)
			// A later call may overtake it before then.
			s.waitUntil(selectLater(expectedAt.Add(s.Timeout/4), s.now.Add(minLaneTimeout)))
		} else {
			s.hedgeAttempt(attempt, shards)
			s.waitUntil(s.now.Add(max(hedgeDelay, s.now.Sub(expectedAt)/2)))
			s.waitForStop(peer)
		}
		return true
	case attempt.reasons&(ReasonOverloaded|ReasonTimeout) != 0:
		// A retry after overload draws on the hedge budget. An older attempt may still answer.
		retry := dispatch{purpose: PurposeHedge, hedgeDepth: maxHedgeDepth, lastTier: tierServing, priority: priorityOverdue}
		if s.hasCopiedLists && shards.Contains(s.ViewerShard) {
			retry.priority, retry.hedgeDepth = priorityEssential, 1
		}
		s.assignShards(shards, retry)
		s.isWaiting = s.isWaiting || s.hasPendingAttempt(shards)
		return true
	default:
		s.waitUntil(attempt.retryAt)
		return false
	}
}

// waitUntil keeps the read waiting until wakeAt at the latest. It returns false if that time has passed.
func (s *scheduler) waitUntil(wakeAt time.Time) bool {
	if !s.now.Before(wakeAt) {
		return false
	}
	s.isWaiting, s.wakeAt = true, selectEarlier(s.wakeAt, wakeAt)
	return true
}

// assignShards adds calls for shards, and returns those for which no replica qualifies.
func (s *scheduler) assignShards(shards shard.Set, how dispatch) shard.Set {
	if shards.IsEmpty() || (how.purpose == PurposeHedge && !s.canAffordHedge(how)) {
		return shards
	}
	firstIndex := len(s.attempts)
	if holder := s.chooseViewerCopy(how); holder != nil {
		s.addCopyLookup(holder)
		s.sendAttempts(firstIndex, how)
		return shard.Set{}
	}
	regions := s.orderRegions(make([]*region, 0, 8), how.isRemoteOnly)
	if s.mustKeepListsInRegion(how) {
		regions = regions[:1]
	}
search:
	for tier := range how.lastTier + 1 {
		if tier == tierReachable { // The remaining shards will probably be missing.
			s.tracker.raisedLimitUntil = s.now.Add(raisedLimitTime)
		}
		for _, region := range regions {
			for _, peer := range s.listCandidates(region, &shards) {
				peer = peer.rotateCopy(s.copyRandom)
				offered := s.getOfferedShards(peer, tier)
				if offered == nil {
					continue
				}
				if part := s.removeAsked(shards.Intersect(*offered), peer, how.mayRepeat); !part.IsEmpty() {
					s.addShards(firstIndex, peer, part, tier > tierPreferred)
					shards = shards.Subtract(part)
					if shards.IsEmpty() {
						break search
					}
				}
			}
		}
	}
	s.sendAttempts(firstIndex, how)
	return shards
}

// listCandidates returns the peers of region that may hold a shard that is being assigned.
func (s *scheduler) listCandidates(region *region, shards *shard.Set) []*Peer {
	if region.peersByShard == nil {
		return nil
	}
	if s.isLookup && s.isListsOnly {
		return region.peersByShard[s.ViewerShard]
	}
	for id := range shards.All() {
		// The shards of a hedge usually have one node in each region.
		if holders := region.peersByShard[id]; region.hasDisjointPeers && holders != nil && shards.Subtract(holders[0].assigned).IsEmpty() {
			return holders
		}
		break
	}
	return region.peers
}

// orderRegions appends the regions that can answer in time, by distance. While load is rerouted, the
// first remote region is drawn in proportion to its slack, which spreads that load. Otherwise it is
// the nearest, which usually confirmed the home region's writes and so holds them already. That is
// also so for the few lookups that no viewer copy takes.
func (s *scheduler) orderRegions(regions []*region, isRemoteOnly bool) []*region {
	firstRemote, totalSlack := 0, time.Duration(0)
	for _, region := range s.tracker.regions {
		if region.isHome && !isRemoteOnly {
			regions, firstRemote = append(regions, region), 1
		} else if !region.isHome && s.canReach(region) {
			regions, totalSlack = append(regions, region), totalSlack+s.getSlack(region)
		}
	}
	draw := scaleDuration(totalSlack, s.random)
	spreadsLoad := s.tracker.isRerouting && !(s.isLookup && s.HasViewerCopy)
	for index := firstRemote; spreadsLoad && index < len(regions); index++ {
		draw -= s.getSlack(regions[index])
		if draw < 0 {
			regions[firstRemote], regions[index] = regions[index], regions[firstRemote]
			break
		}
	}
	return regions
}

// canReach reports whether a usual call to a remote region would end in time.
func (s *scheduler) canReach(region *region) bool {
	callTime := min(max(s.tracker.queueDelay.median, time.Millisecond/2), minLaneTimeout)
	return !s.IsRelayed && region.roundTrip+callTime < s.timeLeft
}

func (s *scheduler) getSlack(region *region) time.Duration {
	return max(s.timeLeft*3/4-region.roundTrip, 0)
}

// getOfferedShards returns the shards for which peer belongs to tier, or nil.
func (s *scheduler) getOfferedShards(peer *Peer, tier tier) *shard.Set {
	switch {
	case s.tracker.policy.ExcludingBreaker && peer.breaker.getState(s.now) == BreakerOpen:
		return nil
	case tier == tierLastResort && peer.region.isHome && !peer.isBacklogged(s.now):
		return &peer.assigned
	case peer.isUnreachable:
		return nil
	case tier == tierReachable:
		return &peer.assigned
	case s.isUnresponsive(peer):
		return nil
	case tier == tierServing && s.ExcludeStale:
		return &peer.current
	case tier == tierServing:
		return &peer.serving
	case s.getSlack(peer.region) == 0, tier == tierPreferred && !s.isPreferred(peer):
		return nil
	case !s.ExcludeStale && s.now.Before(peer.mergingUntil):
		return &peer.serving
	default:
		return &peer.current
	}
}

// isPreferred reports whether the read is among those that peer's breaker and recent delays leave to it.
// Neither moves a lookup or a read by ids, which often follow a write that another region may lack.
func (s *scheduler) isPreferred(peer *Peer) bool {
	isOnlyHomeCopy := peer.region.isHome && len(peer.copies) == 1
	mustStayHome := isOnlyHomeCopy && (s.isLookup || s.ReadsOwnWrites)
	return mustStayHome || s.random < peer.getPreferredShare(s.now)
}

// isUnresponsive reports whether peer is silent, or far behind the other nodes.
// It allows for the queue delay, since the load of a congested region would otherwise move to the other regions.
func (s *scheduler) isUnresponsive(peer *Peer) bool {
	return s.hasStopped(peer) || peer.newestDelay > 2*max(s.Timeout/4, minSilence, s.tracker.queueDelay.estimate)+s.tracker.timerDelay.getPeak()
}

func (s *scheduler) hasStopped(peer *Peer) bool {
	return peer.unansweredCount >= silenceCount && peer.isSilent(s.now, s.getSilenceTimeout(peer))
}

// getSilenceTimeout is longer for a home node that is often paused, since its pauses have been short, and its calls are hedged in time.
func (s *scheduler) getSilenceTimeout(peer *Peer) time.Duration {
	timeout := max(s.Timeout/4, minSilence, s.tracker.queueDelay.getOverdueDelay())
	if peer.region.isHome && peer.history.hasLongTail {
		return 3 * timeout
	}
	return timeout
}

// isUnlikelyToReply reports whether peer is unreachable or, if the answer has other shards, has been silent for several deadlines.
func (s *scheduler) isUnlikelyToReply(peer *Peer) bool {
	return peer.isUnreachable || (!s.merged.IsEmpty() && peer.isSilent(s.now, max(2*s.Timeout, minLongSilence)))
}

// removeAsked returns shards without those that peer has failed to deliver or, unless mayRepeat is set, still owes.
func (s *scheduler) removeAsked(shards shard.Set, peer *Peer, mayRepeat bool) shard.Set {
	if s.priorCount == 0 || shards.IsEmpty() {
		return shards
	}
	for index := range s.attempts[:s.priorCount] {
		attempt := &s.attempts[index]
		isRepeatable := attempt.isPending && mayRepeat
		if attempt.Peer != peer || isRepeatable || !s.isRelevant(attempt) {
			continue
		}
		if attempt.retryAt.IsZero() || s.now.Before(attempt.retryAt) {
			shards = shards.Subtract(attempt.getAskedShards())
		}
	}
	return shards
}

// addShards adds an unsent attempt. If mayExist is set, it first looks for one to peer from firstIndex on.
func (s *scheduler) addShards(firstIndex int, peer *Peer, shards shard.Set, mayExist bool) {
	for index := firstIndex; mayExist && index < len(s.attempts); index++ {
		if attempt := &s.attempts[index]; attempt.Peer == peer {
			attempt.Shards = attempt.Shards.Union(shards)
			return
		}
	}
	s.attempts = append(s.attempts, attempt{})
	added := &s.attempts[len(s.attempts)-1] // Filling it in place saves copying a kilobyte.
	added.Peer, added.Shards, added.RoundTrip = peer, shards, peer.region.roundTrip
}

// sendAttempts moves the unsent attempts, from firstIndex on, to the outbox. It drops those that
// the hedge budget refuses, and those that must wait for the viewer's lists.
func (s *scheduler) sendAttempts(firstIndex int, how dispatch) {
	unsent := s.attempts[firstIndex:]
	s.attempts = s.attempts[:firstIndex]
	for index := range unsent {
		lacksViewer := s.isLookup && !unsent[index].Shards.Contains(s.ViewerShard)
		isDeferred := how.defersHomeCalls && unsent[index].RoundTrip == 0
		if lacksViewer || isDeferred {
			continue
		}
		if how.purpose != PurposeHedge {
			s.tracker.hedging.recordCall()
		} else if !s.canAffordHedge(how) {
			continue
		} else if !s.tracker.policy.UnlimitedHedging {
			s.tracker.hedging.takeToken(how.priority)
		}
		s.hasAskedCopy = s.hasAskedCopy || unsent[index].IsCopyLookup
		if s.needsWiderLookup(unsent[index].Peer) {
			s.widenLookup(&unsent[index].Call)
		}
		if s.isLookup && (how.purpose != PurposeHedge || !s.tracker.hedging.isOverdrawn()) {
			s.relayLookup(&unsent[index].Call)
		}
		s.attempts = s.attempts[:len(s.attempts)+1]
		attempt := &s.attempts[len(s.attempts)-1]
		if attempt != &unsent[index] {
			*attempt = unsent[index]
		}
		attempt.Index, attempt.IsLookup, attempt.Purpose, attempt.SentAt = len(s.attempts)-1, s.isLookup, how.purpose, s.now
		if how.purpose != PurposeHedge && attempt.Shards.Overlaps(&s.unproven) {
			attempt.Purpose = PurposeRefetch
		}
		attempt.isPending, attempt.hedgeDepth, attempt.Limit = true, how.hedgeDepth, s.chooseLimit(&attempt.Call)
		attempt.HasMinScore, attempt.MinScore = s.hasMinScore && s.mayUseMinScore(&attempt.Call), s.minScore
		attempt.GroupMinScores = s.selectGroupMinScores(&attempt.Call)
		attempt.Peer.recordSend(s.now)
		s.assignLane(&attempt.Call, how.overdue)
		s.outbox = append(s.outbox, attempt.Call)
		s.followAttempt(attempt.Index, attempt.Shards)
	}
}

// needsWiderLookup reports whether a call to peer is a lookup in another region, for a read that may lack the shards of the viewer's node.
func (s *scheduler) needsWiderLookup(peer *Peer) bool {
	mayLackShards := s.isListsOnly || s.hasAskedCopy
	return s.isLookup && mayLackShards && !peer.region.isHome
}

// assignLane leaves a remote call on lane 0, because opening another would take too much of the deadline.
func (s *scheduler) assignLane(call, overdue *Call) {
	if call.RoundTrip > 0 {
		return
	}
	avoidedLane := -1
	if overdue != nil && overdue.Peer == call.Peer {
		avoidedLane = int(overdue.Lane)
	}
	call.Peer.assignLane(call, avoidedLane, s.tracker.getLaneTimeout())
}

func (s *scheduler) canAffordHedge(how dispatch) bool {
	t := s.tracker
	if t.policy.NoHedging || t.policy.UnlimitedHedging {
		return t.policy.UnlimitedHedging
	}
	return (how.priority >= priorityStalled || !t.queueDelay.isCongested()) && t.hedging.hasToken(how.priority)
}
