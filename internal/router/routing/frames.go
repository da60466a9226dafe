package routing

import (
	"math"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// Nearly all reads of a batch would make the same choices: a lookup goes to the viewer's home node, and a scatter to every home node.
// Deciding that once for each read and node costs more than the calls themselves. So such a read delegates its first calls to its batch:
//
//  1. Instead of waiting for the batch, the driver takes the read's Delegation, and does not call Advance.
//  2. At the time of the batch, PlanRoutes chooses the nodes once, and the driver sends each of them one frame with the queries of all reads.
//  3. Once the replies are in, or one is unusual, or at Delegation.ResumeAt, the read adopts the calls that were made for it, and advances as usual.
//
// A route exists only where every read would have made the same call, given the batch's random draw. The shards without one, and all hedges and failovers,
// are left to the read's own scheduler. A delegated call is an ordinary attempt from its adoption on, so it changes no rule of the merge.

// maxDelegatedTimeout keeps a read with a long deadline from extending that of a whole frame.
const maxDelegatedTimeout = 4 * api.DefaultDeadline

// Delegation describes the calls that a read leaves to its batch.
type Delegation struct {
	BatchTime time.Time
	// IsLookup is set for the one call that reads the lists of ViewerShard. Otherwise the read searches all shards.
	IsLookup    bool
	ViewerShard shard.ID
	// The first route is asked for FullLimit hits, and the others for Limit.
	Limit, FullLimit int
	// ResumeAt is the earliest time at which the read may have to act on an unanswered call.
	// PlanRoutes postpones it if the batch is late.
	ResumeAt time.Time
	// A batch that is sent after LatestSendTime makes no call for the read, which may then need a new deadline.
	LatestSendTime, Deadline time.Time

	// Routes is set by PlanRoutes. It is empty if the batch makes no call for the read.
	Routes []Route
	// IsComplete is set if Routes has all of the read's shards.
	IsComplete bool
}

// Route is one frame of a batch: a node, and the shards that each scatter asks of it. The routes of a batch have disjoint shards.
type Route struct {
	Call // Its Index, Limit and IsLookup are unset.
	// Position is the index among the routes of the batch.
	Position  int
	CallCount int // The frame is not sent if this is 0.
}

// Delegate reports whether the calls for which the last Advance has made the read wait can be left to its batch.
// If so it fills delegation. The read may still make them itself, by calling Advance at their time.
func (g *Gather) Delegate(delegation *Delegation, now time.Time) bool {
	// A scatter may have just sent the calls that leave the region.
	isWaitingForFirstCall := len(g.attempts) == len(g.outbox) && now.Before(g.batchTime)
	hasUsualDeadline := g.Timeout <= maxDelegatedTimeout && !g.isRestarted
	hasUsualCalls := g.needsOnlyLists() || g.needsPlainScatter()
	if !isWaitingForFirstCall || !hasUsualDeadline || !hasUsualCalls {
		return false
	}
	t := g.tracker
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.batcher.largestPeer == nil {
		return false
	}
	*delegation = Delegation{BatchTime: g.batchTime, IsLookup: g.HasViewer, ViewerShard: g.ViewerShard, Deadline: g.Deadline()}
	delegation.LatestSendTime = g.initialDeadline.Add(-g.Timeout / 4)
	t.setResumeTime(delegation, g.batchTime)
	s := g.newScheduler(g.HasViewer, now, delegation.Deadline) // It makes the random draws of the read.
	if !g.HasViewer {
		s.timeLeft = delegation.Deadline.Sub(g.batchTime)
		delegation.FullLimit = s.chooseLimit(&Call{Peer: t.batcher.largestPeer})
		delegation.Limit = s.chooseLimit(&Call{Index: 1, Peer: t.batcher.largestPeer, Shards: t.batcher.largestPeer.assigned})
	}
	return true
}

func (t *Tracker) setResumeTime(delegation *Delegation, sentAt time.Time) {
	delegation.ResumeAt = sentAt.Add(getHedgeDelay(delegation.Deadline.Sub(sentAt)))
}

func (g *Gather) needsOnlyLists() bool {
	return g.isListsOnly && !g.isViewerMissing && len(g.attempts) == 0
}

// needsPlainScatter reports whether all nodes get the same request: the top tier has supplied neither hits nor minimum scores.
func (g *Gather) needsPlainScatter() bool {
	hasMinScores := g.hasMinScore || len(g.groupMinScores) > 0
	return !g.HasViewer && !hasMinScores && g.merged.IsEmpty()
}

// PlanRoutes sets the routes of the delegations of one batch, whose frames are sent now, and returns all of them.
func (t *Tracker) PlanRoutes(delegations []*Delegation, now time.Time) []Route {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	routes, routed := t.chooseRoutes(now)
	var routedAtHome shard.Set
	var positionByShard [shard.MaxCount]uint16
	for position := range routes {
		for id := range routes[position].Shards.All() {
			positionByShard[id] = uint16(position)
		}
		if routes[position].RoundTrip == 0 {
			routedAtHome = routedAtHome.Union(routes[position].Shards)
		}
	}
	scatterCount, hasAllShards := 0, routed.Len() == len(t.replicas)
	for _, delegation := range delegations {
		t.setResumeTime(delegation, now)
		switch {
		case now.After(delegation.LatestSendTime):
		case !delegation.IsLookup:
			delegation.Routes, delegation.IsComplete = routes, hasAllShards
			scatterCount++
		case routedAtHome.Contains(delegation.ViewerShard):
			delegation.Routes, delegation.IsComplete = routes[positionByShard[delegation.ViewerShard]:][:1], true
			delegation.Routes[0].CallCount++
		}
	}
	for position := range routes {
		routes[position].CallCount += scatterCount
		t.recordFrame(&routes[position], now)
	}
	return routes
}

// chooseRoutes returns the nodes that even the most demanding read would prefer. Unless Tracker.hasRemoteRoutes is set,
// those are home nodes, and no random draw changes them.
func (t *Tracker) chooseRoutes(now time.Time) (routes []Route, routed shard.Set) {
	if len(t.regions) == 0 || !t.regions[0].isHome {
		return nil, routed
	}
	demanding, regions := &t.batcher.demandingRead, t.regions[:1]
	demanding.tracker, demanding.Timeout, demanding.ExcludeStale, demanding.random = t, api.DefaultDeadline/2, true, math.Nextafter(1, 0)
	s := scheduler{Gather: demanding, now: now, timeLeft: demanding.Timeout}
	if t.hasRemoteRoutes.Load() {
		demanding.Timeout, demanding.random, s.timeLeft = api.DefaultDeadline, t.random.Float64(), api.DefaultDeadline-maxBatchInterval
		regions = s.orderRegions(make([]*region, 0, 8), false)
	}
	copyRandom := t.copyDraw.shareDraw(t.random.Float64(), now)
	routes = make([]Route, 0, t.batcher.fanOut)
	var decided shard.Set
	for _, region := range regions {
		for _, peer := range region.peers {
			peer = peer.rotateCopy(copyRandom)
			offered := s.getOfferedShards(peer, tierPreferred)
			if offered == nil {
				continue
			}
			if shards := offered.Subtract(decided); !shards.IsEmpty() && t.suitsFrames(peer, now) {
				routes = append(routes, Route{Call: Call{Peer: peer, Shards: shards, SentAt: now, RoundTrip: region.roundTrip}, Position: len(routes)})
				routed = routed.Union(shards)
			}
			decided = decided.Union(*offered)
		}
	}
	return routes, routed
}

// suitsFrames reports whether the calls to peer can share one lane, and need no hedge before Delegation.ResumeAt.
// In a busy region a long tail is usually a full core, and single calls would cost that core twice as much as frames.
func (t *Tracker) suitsFrames(peer *Peer, now time.Time) bool {
	needsEarlyHedges := peer.history.hasLongTail && t.batcher.needsSlack()
	return !peer.isLossy(now) && !needsEarlyHedges
}

// recordFrame counts each call of the frame, as if its read had sent it.
func (t *Tracker) recordFrame(route *Route, now time.Time) {
	if route.CallCount == 0 {
		return
	}
	if route.RoundTrip == 0 {
		route.Peer.assignLane(&route.Call, -1, t.getLaneTimeout())
		route.laneSequence += uint32(route.CallCount - 1)
		route.Peer.lanes[route.Lane].sentCount = route.laneSequence
	}
	for range route.CallCount {
		route.Peer.recordSend(now)
		t.hedging.recordCall()
	}
}

// DescribeCall returns the call that route makes for the read. Its Index is unset.
func (d *Delegation) DescribeCall(route *Route) Call {
	call := route.Call
	if d.IsLookup {
		call.IsLookup, call.Shards = true, shard.SetOf(d.ViewerShard)
	} else {
		call.Limit = d.GetLimit(route)
	}
	return call
}

// GetLimit returns the number of hits that route asks for, if the read is no lookup.
func (d *Delegation) GetLimit(route *Route) int {
	if route.Position == 0 {
		return d.FullLimit
	}
	return d.Limit
}

// ResumeAfterDelegation precedes the calls of AdoptCall for a delegation that has routes.
func (g *Gather) ResumeAfterDelegation(delegation *Delegation) {
	sentAt := delegation.Routes[0].SentAt
	delay := sentAt.Sub(delegation.BatchTime) // Advance would have found it if the read had woken for the batch.
	g.tracker.Admission.recordRouterWait(delay)
	g.tracker.timerDelay.recordDelay(delay)
	if delay > minRouterDelay {
		g.recoverLostTime(sentAt)
	}
	g.wakeAt = delegation.ResumeAt
}

// AdoptCall makes a call of the batch a pending attempt of the read, and sets its Index.
// The calls of one delegation that have received plain replies may be adopted as one, for all of their shards.
func (g *Gather) AdoptCall(call *Call) {
	call.Index = len(g.attempts)
	g.attempts = append(g.attempts, attempt{})
	adopted := &g.attempts[call.Index]
	adopted.Call, adopted.isPending = *call, true
}

// ObserveEmptyReplies is ObserveReply for calls of one frame.
func (t *Tracker) ObserveEmptyReplies(route *Route, replies []storageapi.EmptyReply, now time.Time) {
	var reply storageapi.QueryReply
	reply.Coverage.Serving = route.Shards
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for index := range replies {
		reply.QueueTime, reply.ExecutionTime = replies[index].QueueTime, replies[index].ExecutionTime
		t.recordReply(&route.Call, &reply, now)
	}
}
