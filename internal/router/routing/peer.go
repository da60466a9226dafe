package routing

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

const (
	// silenceCount is how many consecutive calls and probes must be unanswered before a peer
	// counts as silent. Fewer could be single stalled calls.
	silenceCount   = 3
	minSilence     = 10 * time.Millisecond
	minLongSilence = 100 * time.Millisecond
	// unreachableTimeout is the silence, beyond the round trip, that makes a peer unreachable.
	unreachableTimeout = 400 * time.Millisecond
	// stallTime is the gap between replies that a queue does not explain.
	stallTime        = 40 * time.Millisecond
	roundTripSamples = 32
	// longWaitMemoryTime is how long a reported queue explains timeouts. A limit reaches its minimum sooner.
	longWaitMemoryTime = 500 * time.Millisecond
	// Beyond maxUnansweredCalls, an unreachable peer is called once in each backloggedCallInterval.
	maxUnansweredCalls     = 1000
	backloggedCallInterval = 2 * time.Millisecond
	// A remote replica that lags by over maxRemoteLag does not replace a stale one of the home region.
	// Its reports are seconds old, so in a split it has probably become stale too.
	maxRemoteLag = 1500 * time.Millisecond
	// maxMergeTime is the time in which replicas promise to agree after a split.
	maxMergeTime = 30 * time.Second
)

// Peer is one storage node, reader or relay. Its unexported fields are guarded by Tracker.mutex.
type Peer struct {
	ID      shardmap.NodeID
	IsRelay bool
	region  *region
	// copies holds a storage node and its readers, which serve the same shards. copies[copyIndex] is this peer.
	copies     []*Peer
	isReader   bool
	copyIndex  int
	writePhase int           // Its rounds of writes are offset by this many parts of writePhaseCount.
	meanDelay  time.Duration // A moving average of how long replies waited in queues, in the home region.

	// Invariant: current ⊆ serving ⊆ assigned. The first two are the peer's last report, and only
	// order replicas: the coverage of an answer comes from the replies that it merged.
	assigned, serving, current shard.Set
	isFullyCurrent             bool          // current == assigned
	lag                        time.Duration // In the last probe.
	// mergingUntil is set while the peer has stale shards of which no replica was current a short time ago, as after a split.
	// Reads then stay with it. They would otherwise all move to the first replica that finishes its merge.
	mergingUntil time.Time

	unansweredCount    int // Calls and probes sent since the last reply of any kind.
	firstUnanswered    time.Time
	silentSince        time.Time     // When unansweredCount reached silenceCount.
	stallEnd           time.Time     // When a reply last ended a pause of the whole peer.
	newestAnswered     time.Time     // The latest send time among the answered calls and probes.
	newestDelay        time.Duration // How long that call or probe waited in queues.
	newestReadAnswered time.Time     // newestAnswered, without the probes, which pass the node's queue.
	lastReadReplyAt    time.Time
	lastLongWaitAt     time.Time // When a reply last reported a wait of over scatterTarget.
	lastSend           time.Time
	isUnreachable      bool
	breaker            breaker
	history            delayHistory
	indirect           indirectHealth
	laneSet

	lastProbe   time.Time
	probeJitter float64
}

// assign presumes that the peer serves the shards that are new to it, until it reports otherwise.
func (p *Peer) assign(shards shard.Set) {
	added := shards.Subtract(p.assigned)
	p.assigned, p.serving, p.current = shards, p.serving.Intersect(shards).Union(added), p.current.Intersect(shards).Union(added)
	p.isFullyCurrent = p.current == p.assigned
}

func (p *Peer) recordCoverage(requested *shard.Set, coverage *stream.Coverage) {
	if p.isFullyCurrent && coverage.Serving == *requested && coverage.Stale.IsEmpty() {
		return
	}
	serving := coverage.Serving.Intersect(*requested).Intersect(p.assigned)
	p.serving = p.serving.Subtract(*requested).Union(serving)
	p.current = p.current.Subtract(*requested).Union(serving.Subtract(coverage.Stale))
	p.isFullyCurrent = p.current == p.assigned
}

func (p *Peer) recordSend(now time.Time) {
	p.lastSend = now
	switch p.unansweredCount++; p.unansweredCount {
	case 1:
		p.firstUnanswered = now
	case silenceCount:
		p.silentSince = now
	}
}

func (p *Peer) recordReply(sentAt, now time.Time, executionTime time.Duration) (delay time.Duration) {
	// An expensive query is no evidence against its node.
	delay = now.Sub(sentAt) - executionTime - p.region.roundTrip
	if !p.hasReplied() {
		p.breaker = breaker{} // A node that merely started after the router needs no slow start.
	} else if p.isUnreachable {
		p.breaker.beginRecovery(now)
	}
	if p.unansweredCount > 0 && now.Sub(p.firstUnanswered) > minStallTime {
		p.stallEnd = now
	}
	p.unansweredCount, p.isUnreachable = 0, false
	if sentAt.After(p.newestAnswered) {
		p.newestAnswered, p.newestDelay = sentAt, delay
	}
	return delay
}

func (p *Peer) recordWait(call *Call, wait time.Duration, now time.Time) {
	p.newestReadAnswered, p.lastReadReplyAt = selectLater(p.newestReadAnswered, call.SentAt), now
	if wait > scatterTarget {
		p.lastLongWaitAt = now
	}
}

// isLostInTransit reports whether the node has answered reads that were sent after an unanswered call, and has had no long queue.
func (p *Peer) isLostInTransit(call *Call, now time.Time) bool {
	return p.newestReadAnswered.After(call.SentAt) && now.Sub(p.lastLongWaitAt) > longWaitMemoryTime
}

func (p *Peer) hasReplied() bool { return !p.newestAnswered.IsZero() }

// hasRepliedSince reports whether any reply has arrived since a call was sent at sentAt.
func (p *Peer) hasRepliedSince(sentAt time.Time) bool {
	return p.unansweredCount == 0 || p.firstUnanswered.After(sentAt)
}

// isSilent reports whether several calls have been unanswered for longer than timeout.
func (p *Peer) isSilent(now time.Time, timeout time.Duration) bool {
	return p.unansweredCount >= silenceCount && now.Sub(p.silentSince) > p.region.roundTrip+timeout
}

// hasBeenSilentFor reports whether the first of several unanswered calls and probes is older than duration.
func (p *Peer) hasBeenSilentFor(duration time.Duration, now time.Time) bool {
	return p.unansweredCount >= silenceCount && now.Sub(p.firstUnanswered) > p.region.roundTrip+duration
}

// isOverdue reports whether any call or probe has been unanswered for longer than a queue explains.
func (p *Peer) isOverdue(now time.Time) bool {
	return p.unansweredCount > 0 && now.Sub(p.firstUnanswered) > p.region.roundTrip+stallTime
}

// hastenProbe brings the next probe forward, so that a silent peer is found soon even without reads.
func (p *Peer) hastenProbe(now time.Time) {
	if now.Sub(p.lastProbe) > urgentProbeInterval {
		p.probeJitter = 0
	}
}

func (p *Peer) mayBePassedOver(now time.Time) bool {
	return p.isSilent(now, minSilence) || p.newestDelay > 2*minSilence || p.getPreferredShare(now) < 1
}

// needsLaneProbe reports whether reads pass over the peer although only the lanes that they tried may have stalled.
func (p *Peer) needsLaneProbe(now time.Time) bool {
	return p.region.isHome && !p.isUnreachable && p.isSilent(now, minSilence)
}

func (p *Peer) getProbeInterval(peerCount int, slowdown time.Duration, now time.Time) time.Duration {
	spacedInterval := time.Duration(peerCount) * probeSpacing
	needsSamples := !p.region.isHome && len(p.region.samples) < roundTripSamples/2
	switch {
	case p.needsLaneProbe(now) || (p.newestDelay > 2*minSilence && p.unansweredCount == 0):
		return 0
	case p.isUnreachable || p.isOverdue(now) || needsSamples:
		return urgentProbeInterval
	case !p.isFullyCurrent:
		return homeProbeInterval
	case p.region.isHome:
		return slowdown * max(homeProbeInterval, spacedInterval)
	default:
		return slowdown * max(remoteProbeInterval, spacedInterval)
	}
}

func (p *Peer) evaluateHealth(now time.Time, random *rand.Rand) {
	if p.hasBeenSilentFor(unreachableTimeout, now) {
		p.markUnreachable(now, random)
	} else if p.serving != p.assigned && p.breaker.getState(now) != BreakerClosed {
		p.breaker.postponeSlowStart(now) // It is busy loading its other shards.
	}
}

// isBacklogged reports whether another call would only lengthen the queue that an unreachable peer finds when it returns.
func (p *Peer) isBacklogged(now time.Time) bool {
	return p.isUnreachable && p.unansweredCount > maxUnansweredCalls && now.Sub(p.lastSend) < backloggedCallInterval
}

func (p *Peer) markUnreachable(now time.Time, random *rand.Rand) {
	if !p.isUnreachable {
		// Its first replies may have no coverage, and after a long pause it is stale.
		p.isUnreachable, p.current, p.isFullyCurrent = true, shard.Set{}, p.assigned.IsEmpty()
		p.breaker.open(now, random)
	}
}

// region groups the peers that share a round trip. Its fields are guarded by Tracker.mutex.
type region struct {
	name   string
	isHome bool
	peers  []*Peer
	relays []*Peer
	// peersByShard spares a lookup a pass over all peers. It is nil if there are none.
	peersByShard     [][]*Peer
	hasDisjointPeers bool // No shard has several of peers.
	// roundTrip is the minimum of the recent samples, so it excludes queueing.
	// It is 0 for the home region, and positive for any other.
	roundTrip time.Duration
	samples   []time.Duration
}

func newRegion(name string, isHome bool) *region {
	if isHome {
		return &region{name: name, isHome: true}
	}
	return &region{name: name, roundTrip: time.Millisecond}
}

func (r *region) addPeer(peer *Peer, shardCount int) {
	if r.peersByShard == nil {
		r.peersByShard, r.hasDisjointPeers = make([][]*Peer, shardCount), true
	}
	r.peers = append(r.peers, peer)
	for id := range peer.assigned.All() {
		r.peersByShard[id] = append(r.peersByShard[id], peer)
		r.hasDisjointPeers = r.hasDisjointPeers && len(r.peersByShard[id]) == 1
	}
}

func (r *region) recordRoundTrip(sample time.Duration) {
	if r.isHome {
		return
	}
	if len(r.samples) == roundTripSamples {
		r.samples = slices.Delete(r.samples, 0, 1)
	}
	r.samples = append(r.samples, max(sample, 1))
	r.roundTrip = slices.Min(r.samples)
}

// isUnreachable reports whether this is a remote region none of whose nodes can be reached.
func (r *region) isUnreachable() bool {
	return !r.isHome && len(r.peers) > 0 && !slices.ContainsFunc(r.peers, func(peer *Peer) bool { return !peer.isUnreachable })
}
