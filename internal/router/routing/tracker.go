// Package routing decides which storage nodes a router calls, and what their replies amount to.
//
// It performs no I/O and reads no clock: times and replies are inputs, and calls are outputs.
// A Tracker holds what a router knows about the storage nodes. A Gather runs one read, and a
// Write runs one batch. Times passed to this package must come from a monotonic clock.
package routing

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

const (
	// TickInterval is how often the driver calls Tracker.Tick, unless the router is idle.
	TickInterval = 25 * time.Millisecond
	// idleSlowdown multiplies the intervals of ticks, and of probes of healthy peers, after idleDelay without requests or failures.
	// The first requests after that may wait for a node that failed in the last few seconds.
	idleSlowdown = 5
	idleDelay    = 10 * time.Second
	// pauseThreshold is the delay of a tick that shows that the router itself was not running.
	pauseThreshold = 3 * TickInterval

	// Peers in good health are probed less often than this if the router would otherwise
	// send more than one probe per probeSpacing.
	homeProbeInterval   = 400 * time.Millisecond
	remoteProbeInterval = time.Second
	probeSpacing        = 25 * time.Millisecond
	urgentProbeInterval = 100 * time.Millisecond
	maxProbesPerTick    = 16
	// probedLaneCount is the number of lanes over which the probes of a silent peer are spread.
	probedLaneCount = 8
)

// Policy selects naive behaviours, so that a benchmark can compare them with the default, the
// zero value. None gains anything in production; journal/tail-policies.md has the measurements.
type Policy struct {
	NoHedging        bool
	UnlimitedHedging bool // Hedge every slow call, with no budget.
	ExcludingBreaker bool // Never call a peer whose breaker is open.
	NoAdmission      bool // Never refuse a query or delay a write because of congestion.
	NoBatching       bool // Never delay a round of calls so that it shares socket writes with others.
	FullLimit        bool // Ask every node for the query's whole limit.
}

// Tracker holds the health of the storage nodes as one router observes it. It is safe for concurrent use.
type Tracker struct {
	Admission  Admission
	WritePacer WritePacer

	timerDelay     timerDelay
	mayLeaveRegion atomic.Bool // At the last tick, reads passed over some node of the home region.
	// hasRemoteRoutes is set while so many nodes are slow that a batch also sends frames to other regions.
	hasRemoteRoutes atomic.Bool
	homeRegion      string
	relayOffset     int        // Spreads the routers' choices of relays.
	mutex           sync.Mutex // Guards the fields below, and those of every Peer and region.
	policy          Policy
	random          *rand.Rand
	peers           []*Peer   // Sorted by ID.
	probed          []*Peer   // The peers, the other nodes of moves, and the relays.
	regions         []*region // Sorted by round trip, the home region first.
	replicas        [][]*Peer // The full replicas, indexed by shard.
	hedging         hedging
	writeHedging    hedging
	batcher         batcher
	writeLoad       writeLoad
	copyDraw        copyDraw
	viewerCopies    viewerCopies
	moves           moves
	// queueDelay is what the home region's calls take beyond their execution, and so says when one is overdue.
	// nodeWait is the part of it that they wait for a node, and so measures the load.
	queueDelay, nodeWait delayEstimator
	resumedAt            time.Time // Calls sent earlier were delayed by a pause of the router.
	// raisedLimitUntil is set while some shards have no responsive replica, because other nodes then hold more of each answer.
	raisedLimitUntil time.Time
	// isRerouting is set while some node of the home region is unreachable or not current.
	isRerouting bool
	relayCount  int           // The lookups sent to relays since the last tick.
	slowdown    time.Duration // 1, or idleSlowdown.
	activeAt    time.Time     // The last tick with a request or a breaker that was not closed.
	lastTick    time.Time
	probeIndex  int // The index in probed at which the next Tick starts to probe.
}

// NewTracker returns the Tracker of a router in homeRegion. It needs SetMap before any request.
func NewTracker(homeRegion string, seed uint64) *Tracker {
	t := &Tracker{homeRegion: homeRegion, relayOffset: int(seed % math.MaxInt32), slowdown: 1, random: rand.New(rand.NewPCG(seed, 0)), hedging: newHedging(), writeHedging: newHedging()}
	t.Admission.endTick(0, 1)
	return t
}

// SetMap installs a shard map. It keeps what is known about the nodes that remain.
func (t *Tracker) SetMap(shardMap *shardmap.Map) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, region := range t.regions {
		region.peers, region.peersByShard = nil, nil
	}
	var peers []*Peer
	copiesBySource := map[shardmap.NodeID][]*Peer{}
	t.replicas = make([][]*Peer, len(shardMap.Shards))
	for _, node := range shardMap.Nodes {
		assigned := shardMap.ListReadableShards(node.ID)
		if assigned.IsEmpty() {
			continue
		}
		peer := cmp.Or(t.findPeer(node.ID), findPeerIn(t.moves.unreadPeers, node.ID), &Peer{ID: node.ID})
		peer.assign(assigned)
		peer.isReader = node.Source != ""
		peer.region = t.ensureRegion(node.Region)
		peer.region.addPeer(peer, len(shardMap.Shards))
		peers = append(peers, peer)
		source := cmp.Or(node.Source, node.ID)
		copiesBySource[source] = append(copiesBySource[source], peer)
		if source != node.ID {
			continue
		}
		for id := range peer.assigned.All() {
			t.replicas[id] = append(t.replicas[id], peer)
		}
	}
	t.batcher.fanOut, t.batcher.largestPeer, t.batcher.phase = 0, nil, choosePhase(shardMap, t.homeRegion)
	for _, copies := range copiesBySource {
		if copies[0].region.isHome {
			t.batcher.addHomeNode(copies[0])
		}
		for index, peer := range copies {
			peer.copies, peer.copyIndex = copies, index
		}
	}
	t.peers = peers
	t.assignViewerCopies(shardMap)
	t.assignMoves(shardMap)
	t.configureWriteRounds(shardMap)
	t.probed = slices.Concat(peers, t.moves.unreadPeers, t.chooseRelays(shardMap))
	t.sortRegions()
}

func (t *Tracker) findPeer(id shardmap.NodeID) *Peer {
	index, found := slices.BinarySearchFunc(t.peers, id, func(peer *Peer, id shardmap.NodeID) int { return cmp.Compare(peer.ID, id) })
	if !found {
		return nil
	}
	return t.peers[index]
}

func (t *Tracker) ensureRegion(name string) *region {
	for _, region := range t.regions {
		if region.name == name {
			return region
		}
	}
	t.regions = append(t.regions, newRegion(name, name == t.homeRegion))
	return t.regions[len(t.regions)-1]
}

func (t *Tracker) sortRegions() {
	slices.SortStableFunc(t.regions, func(a, b *region) int { return cmp.Compare(a.roundTrip, b.roundTrip) })
}

// Probe asks the driver to check a peer's health on one lane.
type Probe struct {
	Peer *Peer
	Lane uint8
}

// Tick updates the breakers and the admission limit, and returns the probes to send now.
// Only Tick blames a peer for silence or slowness, after it has ruled out the router itself.
func (t *Tracker) Tick(now time.Time, policy Policy) (probes []Probe) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	elapsed := max(now.Sub(t.lastTick), TickInterval/2)
	wasPaused := t.wasPaused(now)
	t.lastTick, t.policy = now, policy
	if wasPaused {
		t.resumedAt = now
	}
	t.updateSlowdown(now)
	t.adjustLimits(elapsed)
	t.updateDivertedShares()
	t.viewerCopies.endTick(t.peers)
	t.isRerouting, t.relayCount = false, 0
	for _, peer := range t.probed {
		if wasPaused {
			peer.unansweredCount = 0
		}
		if peer.isFullyCurrent {
			peer.mergingUntil = time.Time{}
		}
		peer.meanDelay -= peer.meanDelay / 4 // An avoided copy gets no calls that would lower it.
		peer.evaluateHealth(now, t.random)
		isImpaired := peer.isUnreachable || !peer.isFullyCurrent
		t.isRerouting = t.isRerouting || (peer.region.isHome && isImpaired)
	}
	t.mayLeaveRegion.Store(t.isRerouting || slices.ContainsFunc(t.peers, func(peer *Peer) bool { return peer.region.isHome && peer.mayBePassedOver(now) }))
	if t.isRerouting {
		t.markMergingPeers(now)
	}
	return t.selectProbes(now)
}

// wasPaused reports whether the router has not run for some time since the last tick.
func (t *Tracker) wasPaused(now time.Time) bool {
	return now.Sub(t.lastTick) > t.slowdown*TickInterval+pauseThreshold
}

func (t *Tracker) markMergingPeers(now time.Time) {
	var current shard.Set
	for _, peer := range t.peers {
		isAcceptable := peer.region.isHome || peer.lag <= maxRemoteLag || !peer.isFullyCurrent
		if !peer.isUnreachable && isAcceptable {
			current = current.Union(peer.current)
		}
	}
	for _, peer := range t.peers {
		if peer.region.isHome && !peer.isUnreachable && !peer.serving.Subtract(current).IsEmpty() {
			peer.mergingUntil = now.Add(maxMergeTime)
		}
	}
}

// updateSlowdown must precede adjustLimits, which resets the counts of requests.
func (t *Tracker) updateSlowdown(now time.Time) {
	t.WritePacer.mutex.Lock()
	hasWrites := t.WritePacer.admittedBytes > 0
	t.WritePacer.mutex.Unlock()
	hasFailure := slices.ContainsFunc(t.peers, func(peer *Peer) bool { return peer.breaker.getState(now) != BreakerClosed })
	hasTraffic := hasWrites || hasFailure || t.Admission.reads.peak.Load() > 0
	if hasTraffic || t.activeAt.IsZero() {
		t.activeAt = now
	}
	t.slowdown = 1
	if now.Sub(t.activeAt) > idleDelay {
		t.slowdown = idleSlowdown
	}
}

// GetTickInterval returns the longest time until the next call of Tick.
func (t *Tracker) GetTickInterval() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.slowdown * TickInterval
}

func (t *Tracker) adjustLimits(elapsed time.Duration) {
	t.queueDelay.endTick()
	t.nodeWait.endTick()
	t.hedging.endTick()
	t.writeHedging.endTick()
	t.timerDelay.recordTick()
	t.Admission.isDisabled.Store(t.policy.NoAdmission)
	t.Admission.batchInterval.Store(int64(t.batcher.chooseInterval()))
	readCount, delay := t.Admission.endTick(t.nodeWait.getLoad(), t.batcher.fanOut)
	t.batcher.isShedding = t.Admission.isShedding()
	if t.policy.NoAdmission {
		readCount = 0
	}
	t.WritePacer.adjustRate(elapsed, readCount, delay)
}

func (t *Tracker) selectProbes(now time.Time) (probes []Probe) {
	for remaining := len(t.probed); remaining > 0 && len(probes) < maxProbesPerTick; remaining-- {
		t.probeIndex = (t.probeIndex + 1) % len(t.probed)
		peer := t.probed[t.probeIndex]
		if now.Sub(peer.lastProbe) >= scaleDuration(peer.getProbeInterval(len(t.probed), t.slowdown, now), peer.probeJitter) {
			peer.lastProbe, peer.probeJitter = now, 0.5+t.random.Float64()*0.7
			probe := Probe{Peer: peer}
			if peer.needsLaneProbe(now) {
				probe.Lane = peer.findIdleLane(t.random.IntN(probedLaneCount))
			}
			peer.recordSend(now)
			probes = append(probes, probe)
		}
	}
	return probes
}

// ObserveProbe records the reply to a probe.
func (t *Tracker) ObserveProbe(peer *Peer, reply *storageapi.HealthReply, sentAt, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer.recordReply(sentAt, now, 0)
	peer.recordCoverage(&peer.assigned, &reply.Coverage)
	peer.lag = reply.Coverage.MaxLag
	peer.region.recordRoundTrip(now.Sub(sentAt))
	t.sortRegions()
}

// ObserveReply records the reply to a read, whether or not its Gather still waits for it.
func (t *Tracker) ObserveReply(call *Call, reply *storageapi.QueryReply, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recordReply(call, reply, now)
}

func (t *Tracker) recordReply(call *Call, reply *storageapi.QueryReply, now time.Time) {
	delay := call.Peer.recordReply(call.SentAt, now, reply.ExecutionTime)
	if call.IsCopyLookup {
		t.viewerCopies.recordReply(call, reply, now)
	} else if reply.Refusal == storageapi.RefusalNone {
		call.Peer.recordCoverage(&call.Shards, &reply.Coverage)
	}
	isHome := call.RoundTrip == 0
	if isHome {
		call.Peer.recordLaneReply(call, now)
	}
	if call.SentAt.Before(t.resumedAt) {
		return
	}
	if reply.Refusal == storageapi.RefusalOverloaded {
		call.Peer.history.recordCall(api.DefaultDeadline, t.queueDelay.median)
	} else {
		call.Peer.history.recordReply(delay-estimateTransferTime(reply), t.queueDelay.median)
	}
	if isHome {
		call.Peer.meanDelay += (delay - call.Peer.meanDelay) / 16
		t.queueDelay.recordCall(delay)
		wait := min(delay, reply.QueueTime+maxCountedTransit) + reply.YieldTime
		t.nodeWait.recordCall(wait)
		call.Peer.recordWait(call, wait, now)
	}
}

// ObserveTimeout records that a read got no reply by its deadline. A peer that has stopped has no queue that refusals could shorten.
func (t *Tracker) ObserveTimeout(call *Call, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if call.SentAt.Before(t.resumedAt) || !call.Peer.hasRepliedSince(call.SentAt) || call.Peer.isSilent(now, minLongSilence) {
		return
	}
	delay := now.Sub(call.SentAt) - call.RoundTrip
	isLost := call.Peer.isLostInTransit(call, now)
	if !isLost {
		call.Peer.history.recordCall(delay, t.queueDelay.median)
	}
	if call.RoundTrip == 0 {
		t.queueDelay.recordCall(delay)
		if !isLost {
			t.nodeWait.recordCall(delay)
		}
	}
}

// ObserveDisconnect records that the connection to peer failed or could not be opened.
func (t *Tracker) ObserveDisconnect(peer *Peer, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer.markUnreachable(now, t.random)
}

// IsUnreachable reports whether id is a storage node that is disconnected or has long been silent.
func (t *Tracker) IsUnreachable(id shardmap.NodeID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	peer := t.findPeer(id)
	return peer != nil && peer.isUnreachable
}

// GetBreakerStates returns the state of each storage node's breaker. A node that loses reads to a faster replica counts as open or recovering.
func (t *Tracker) GetBreakerStates(now time.Time) map[shardmap.NodeID]BreakerState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	states := make(map[shardmap.NodeID]BreakerState, len(t.peers))
	for _, peer := range t.peers {
		states[peer.ID] = describeShare(peer.getPreferredShare(now))
	}
	return states
}

// FindUnservedShards returns the shards that no reachable node has reported to serve.
func (t *Tracker) FindUnservedShards() shard.Set {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	unserved := shard.FullSet(len(t.replicas))
	for _, peer := range t.peers {
		if peer.hasReplied() && !peer.isUnreachable {
			unserved = unserved.Subtract(peer.serving)
		}
	}
	return unserved
}

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}

func selectLater(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

func selectEarlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
