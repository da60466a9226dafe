package routing

import (
	"cmp"
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/fault"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

const (
	ms           = time.Millisecond
	shardCount   = 256
	queryTimeout = 48 * ms
	relayTime    = 3 * ms // What a relay takes for a query.
)

var (
	nearRoundTrips = []time.Duration{0, 12 * ms, 22 * ms}
	farRoundTrips  = []time.Duration{0, 75 * ms, 85 * ms}
)

// modelNode is a storage node with its faults.
type modelNode struct {
	shards, stale, catchingUp shard.Set
	roundTrip                 time.Duration
	isKilled                  bool
	isCutOff                  bool      // It is silent only to the router.
	lacksCopy                 bool      // Its viewer copy is not current.
	silentUntil               time.Time // Requests that arrive earlier are answered then.
	refusal                   storageapi.Refusal
	lag                       time.Duration
	busyUntil                 time.Time
	pauses                    *pauseSchedule
	connections               [LaneCount][2]modelConnection // The directions of calls and of replies.
	hits                      []query.Hit                   // Of its shards, in answer order.
}

// modelConnection is one direction of a TCP connection, which delivers in order.
type modelConnection struct{ lastSend, lastArrival time.Time }

func (m *model) getConnection(node *modelNode, lane uint8) *[2]modelConnection {
	if m.hasOneLane {
		lane = 0
	}
	return &node.connections[lane]
}

// transmit returns when a message arrives, apart from the round trip.
func (m *model) transmit(c *modelConnection, sentAt time.Time) time.Time {
	if m.lossProbability == 0 {
		return sentAt
	}
	delay := fault.SampleLossDelay(m.lossProbability, max(sentAt.Sub(c.lastSend), 0), 0, m.random.Float64)
	c.lastSend, c.lastArrival = sentAt, selectLater(c.lastArrival, sentAt.Add(delay))
	return c.lastArrival
}

// exchangeMessages returns when node starts on a request that is sent at sentAt, and when its reply arrives.
func (m *model) exchangeMessages(node *modelNode, connection *[2]modelConnection, sentAt time.Time, serviceTime time.Duration) (deliveredAt, replyAt time.Time) {
	if node.pauses != nil {
		deliveredAt = m.crossSlowMachine(node, &connection[0], sentAt)
		return deliveredAt, m.crossSlowMachine(node, &connection[1], deliveredAt.Add(serviceTime)).Add(node.roundTrip)
	}
	deliveredAt = m.transmit(&connection[0], sentAt)
	return deliveredAt, m.transmit(&connection[1], deliveredAt.Add(serviceTime)).Add(node.roundTrip)
}

// outcomes counts what happened to the queries of a model.
type outcomes struct {
	queries, complete, stale, blank, refused, fetchedHits int
	feeds, completeFeeds, blankFeeds                      int // Of the queries with a viewer.
	calls                                                 [PurposeRefetch + 1]int
	maxLatency                                            time.Duration
	delegatedCalls, copyLookups, remoteLookups            int
	good, remoteCalls, divertedLookups                    int // A good answer is complete, and leaves within queryTimeout + 1 ms.
}

func (o outcomes) getCompleteShare() float64 { return float64(o.complete) / float64(o.queries) }

func (o outcomes) getCompleteFeedShare() float64 { return float64(o.completeFeeds) / float64(o.feeds) }

func (o outcomes) getExtraCallShare() float64 {
	return float64(o.calls[PurposeHedge]+o.calls[PurposeRefetch]+o.calls[PurposeFailover]) / float64(o.calls[PurposePrimary])
}

func (o outcomes) String() string {
	return fmt.Sprintf("%d queries: %.2f%% complete, %d stale, %d blank, %d refused, %.2f%% extra calls %v, %.0f hits fetched each, at most %v",
		o.queries, 100*o.getCompleteShare(), o.stale, o.blank, o.refused, 100*o.getExtraCallShare(), o.calls, float64(o.fetchedHits)/float64(o.queries), o.maxLatency)
}

// model runs one router of region "a" against simulated nodes on a simulated clock,
// and checks every answer against brute force.
type model struct {
	testing.TB
	outcomes
	now     time.Time
	events  eventHeap
	random  *rand.Rand
	tracker *Tracker
	layout  *shardmap.Map
	nodes   map[shardmap.NodeID]*modelNode
	hits    []query.Hit
	seen    query.KeyList // Every viewer's list, which queries exclude.

	policy             Policy
	read               Read
	viewerShardCount   int // Viewers are drawn from the shards below this.
	serviceTime        time.Duration
	executionTime      time.Duration // Added to each call, as on a node with idle cores.
	stallProbability   float64
	lossProbability    float64
	socketDelay        time.Duration
	timerDelay         time.Duration
	hasNetworkQueue    bool    // All regions have the same load, and their queues are where expired calls cannot be dropped.
	passingProbability float64 // That a call passes that queue, as one on an idle connection does.
	hasOneLane         bool
	hasUnfairQueue     bool      // A call waits a random multiple of the queue, as among threads that share cores.
	feedShare          float64   // If positive, the router has a top tier, which proves this share of the queries.
	withdrawnShards    shard.Set // Those that the top tier lacks.
	remoteTierShards   shard.Set // Those that it follows in another region.
	reportsYieldTime   bool      // A call starts at once, and waits for the others while it runs.
	hasUnprovenFeeds   bool
	unprovenFeedShare  float64
	routerPauses       *pauseSchedule
	queryCost          time.Duration      // Of the router's only thread.
	backlogWork        time.Duration      // The queryCost since the router last had nothing to do.
	eventDueAt         time.Time          // Of the event that is running.
	sendTimes          map[time.Time]bool // If not nil, it receives those of the calls other than lookups.
	lastResult         *Result
	batches            map[time.Time][]*modelQuery // Those that have delegated their calls, by the time of their batch.
}

type event struct {
	at  time.Time
	run func()
}

type eventHeap []event

func (h *eventHeap) Len() int           { return len(*h) }
func (h *eventHeap) Less(a, b int) bool { return (*h)[a].at.Before((*h)[b].at) }
func (h *eventHeap) Swap(a, b int)      { (*h)[a], (*h)[b] = (*h)[b], (*h)[a] }
func (h *eventHeap) Push(value any)     { *h = append(*h, value.(event)) }
func (h *eventHeap) Pop() (last any) {
	*h, last = (*h)[:len(*h)-1], (*h)[len(*h)-1]
	return last
}

func newModel(t testing.TB, seed uint64, nodesPerRegion []int, roundTrips []time.Duration) *model {
	m := &model{
		TB: t, now: time.Unix(1e9, 0), random: rand.New(rand.NewPCG(seed, 1)), tracker: NewTracker("a", seed),
		nodes: map[shardmap.NodeID]*modelNode{}, serviceTime: 50 * time.Microsecond, viewerShardCount: shardCount,
		read: Read{Shards: shard.FullSet(shardCount), ShardCount: shardCount, Limit: 50, IsUniform: true, HasViewer: true, Timeout: queryTimeout},
	}
	for rank := range 600 {
		m.hits = append(m.hits, query.Hit{Score: float64(-rank / 3), ID: fmt.Appendf(nil, "%03d-%d", rank, seed)})
	}
	m.seen = query.NewKeyList(shard.Fingerprint(m.hits[0].ID), shard.Fingerprint(m.hits[3].ID), shard.Fingerprint(m.hits[4].ID))
	shardMap := &shardmap.Map{Shards: make([]shardmap.Replicas, shardCount)}
	for regionIndex, nodeCount := range nodesPerRegion {
		region := string(rune('a' + regionIndex))
		relay := shardmap.Node{ID: shardmap.NodeID(region + "-router"), Region: region, Roles: []shardmap.Role{shardmap.RoleRouter}}
		m.nodes[relay.ID] = &modelNode{roundTrip: roundTrips[regionIndex] + relayTime, shards: m.read.Shards}
		shardMap.Nodes = append(shardMap.Nodes, relay)
		for index := range nodeCount {
			id, node := shardmap.NodeID(fmt.Sprintf("%s%03d", region, index)), &modelNode{roundTrip: roundTrips[regionIndex] + ms/10}
			for shardID := index; shardID < shardCount; shardID += nodeCount {
				node.shards.Add(shard.ID(shardID))
				shardMap.Shards[shardID].Full = append(shardMap.Shards[shardID].Full, id)
			}
			m.nodes[id], node.hits = node, selectTop(m.hits, node.shards, nil, len(m.hits))
			shardMap.Nodes = append(shardMap.Nodes, shardmap.Node{ID: id, Region: region})
		}
	}
	m.layout = shardMap
	m.tracker.SetMap(shardMap)
	m.repeat(TickInterval, m.tick)
	m.runFor(3 * time.Second)
	return m
}

func selectTop(hits []query.Hit, shards shard.Set, lists []query.KeyList, limit int) (top []query.Hit) {
	for index := 0; index < len(hits) && len(top) < limit; index++ {
		fingerprint := shard.Fingerprint(hits[index].ID)
		if shards.Contains(shard.ForFingerprint(fingerprint, shardCount)) && (len(lists) == 0 || !lists[0].Contains(fingerprint)) {
			top = append(top, hits[index])
		}
	}
	return top
}

func (m *model) scheduleAt(at time.Time, run func()) { heap.Push(&m.events, event{at, run}) }

func (m *model) repeat(interval time.Duration, run func()) {
	m.scheduleAt(m.now.Add(interval), func() {
		run()
		m.repeat(interval, run)
	})
}

func (m *model) runFor(duration time.Duration) {
	for end := m.now.Add(duration); m.now.Before(end); {
		next := heap.Pop(&m.events).(event)
		if next.at.After(m.now) {
			m.now, m.backlogWork = next.at, 0
		}
		m.now, m.eventDueAt = m.routerPauses.getFinishTime(m.now, m.now, 0), next.at
		next.run()
	}
}

func (n *modelNode) getCoverage(requested shard.Set) stream.Coverage {
	serving := requested.Intersect(n.shards).Subtract(n.catchingUp)
	return stream.Coverage{Serving: serving, Stale: serving.Intersect(n.stale), MaxLag: n.lag}
}

func (m *model) tick() {
	defer m.sendIndirectProbes()
	for _, probe := range m.tracker.Tick(m.now, m.policy) {
		peer := probe.Peer
		node, sentAt := m.nodes[peer.ID], m.now
		if node.isKilled {
			m.tracker.ObserveDisconnect(peer, m.now)
			continue
		}
		connection := m.getConnection(node, probe.Lane)
		_, replyAt := m.exchangeMessages(node, connection, selectLater(m.now, node.silentUntil), 0)
		m.scheduleAt(replyAt, func() {
			if peer.IsRelay {
				m.tracker.ObserveRelayProbe(peer, sentAt, m.now)
				return
			}
			m.tracker.ObserveProbe(peer, &storageapi.HealthReply{Coverage: node.getCoverage(node.shards), Now: m.now}, sentAt, m.now)
		})
	}
}

// sendIndirectProbes has no effect on the nodes. Only one that is cut off from the router replies to its partners.
func (m *model) sendIndirectProbes() {
	for _, probe := range m.tracker.SelectIndirectProbes(m.now) {
		if m.nodes[probe.Target.ID].isCutOff {
			m.scheduleAt(m.now.Add(m.nodes[probe.Witness.ID].roundTrip), func() { m.tracker.ObserveIndirectReply(probe, m.now) })
		}
	}
}

// runQueries offers rate queries a second, and returns their outcomes.
func (m *model) runQueries(rate float64, duration time.Duration) outcomes {
	m.outcomes = outcomes{}
	for elapsed := time.Duration(0); elapsed < duration; elapsed += scaleDuration(time.Second, m.random.ExpFloat64()/rate) {
		m.scheduleAt(m.now.Add(elapsed), m.startQuery)
	}
	m.runFor(duration + m.read.Timeout + ms)
	return m.outcomes
}

func (m *model) runOneQuery() *Result {
	m.runQueries(1, 1)
	return m.lastResult
}

type modelQuery struct {
	Gather
	arrival      time.Time
	wakeAt       time.Time
	isDone       bool
	delegation   Delegation
	isDelegating bool // Its batch is not sent yet.
}

func (m *model) startQuery() {
	m.queries++
	read := m.read
	if m.feedShare > 0 {
		m.attachTier(&read)
	}
	if read.HasViewer {
		m.feeds++
	}
	socketDelay := m.socketDelay
	if m.routerPauses != nil {
		socketDelay = m.now.Sub(m.eventDueAt)
	}
	if !m.tracker.Admission.Admit(socketDelay) {
		m.refused++
		return
	}
	read.Start, read.ViewerShard = m.now.Add(-socketDelay), shard.ID(m.random.IntN(m.viewerShardCount))
	q := &modelQuery{arrival: read.Start}
	if read.TopTier == nil || !read.HasViewer {
		q.attempts = make([]attempt, 0, len(m.nodes)/3+2)
	}
	m.now, m.backlogWork = m.now.Add(m.queryCost), m.backlogWork+m.queryCost
	q.Begin(m.tracker, &read)
	m.advanceQuery(q)
}

func (m *model) advanceQuery(q *modelQuery) {
	if q.isDone || q.isDelegating {
		return
	}
	calls, wakeAt, isDone := q.Advance(m.now)
	q.isDone = isDone
	if isDone {
		m.finishQuery(q)
		return
	}
	if !wakeAt.After(m.now) || wakeAt.After(q.Deadline()) {
		m.Fatalf("wakeAt is %v after now, expected a time up to the deadline", wakeAt.Sub(m.now))
	}
	var asked shard.Set
	for _, call := range calls {
		m.sendCall(q, call)
		if call.IsLookup {
			continue
		}
		if !asked.Intersect(call.Shards).IsEmpty() {
			m.Fatalf("the calls of one round overlap: %+v", calls)
		}
		asked = asked.Union(call.Shards)
		if m.sendTimes != nil {
			m.sendTimes[m.now] = true
		}
	}
	if !m.delegateCalls(q) {
		m.wakeQuery(q, wakeAt.Add(m.timerDelay))
	}
}

func (m *model) wakeQuery(q *modelQuery, wakeAt time.Time) {
	if !q.wakeAt.After(m.now) || wakeAt.Before(q.wakeAt) {
		q.wakeAt = wakeAt
		m.scheduleAt(wakeAt, func() { m.advanceQuery(q) })
	}
}

func (m *model) sendCall(q *modelQuery, call Call) {
	m.calls[call.Purpose]++
	incrementIf(&m.remoteCalls, call.RoundTrip > 0)
	incrementIf(&m.divertedLookups, call.RoundTrip > 0 && call.IsLookup && call.Purpose != PurposeHedge)
	incrementIf(&m.copyLookups, call.IsCopyLookup)
	incrementIf(&m.remoteLookups, call.RoundTrip > 0 && call.IsLookup)
	deliver := func(at time.Time, observe, handle func()) {
		m.scheduleAt(at, func() {
			observe()
			if !q.isDone {
				handle()
				m.wakeQuery(q, m.now.Add(10*time.Microsecond))
			}
		})
	}
	node := m.nodes[call.Peer.ID]
	if node.isKilled {
		deliver(m.now, func() { m.tracker.ObserveDisconnect(call.Peer, m.now) }, func() { q.HandleFailure(call.Index, ReasonNodeUnreachable, m.now) })
		return
	}
	connection := m.getConnection(node, call.Lane)
	queue := node
	if m.hasNetworkQueue { // By symmetry, a call to another region loads the home region as that region's calls do.
		queue = cmp.Or(m.nodes["a"+call.Peer.ID[1:]], m.nodes["a000"])
	}
	start := selectLater(selectLater(m.now, node.silentUntil), queue.busyUntil)
	deliveredAt, replyAt := m.exchangeMessages(node, connection, start, m.serviceTime)
	replyAt = replyAt.Add(m.executionTime)
	if m.hasNetworkQueue || start.Add(node.roundTrip).Before(q.Deadline()) {
		queue.busyUntil = start.Add(m.serviceTime)
	}
	queueTime := deliveredAt.Sub(m.now)
	if m.hasUnfairQueue {
		difference := scaleDuration(start.Sub(m.now), m.random.ExpFloat64()-1)
		replyAt, queueTime = replyAt.Add(difference), queueTime+difference
	}
	if m.hasNetworkQueue && m.random.Float64() < m.passingProbability {
		replyAt, queueTime = m.now.Add(node.roundTrip+3*ms), 3*ms
	}
	if m.random.Float64() < m.stallProbability {
		replyAt = replyAt.Add(200 * ms)
	}
	if timeoutAt := q.Deadline().Add(MaxReplyDelay); replyAt.After(timeoutAt) {
		deliver(timeoutAt, func() { m.tracker.ObserveTimeout(&call, m.now) }, func() { q.HandleFailure(call.Index, ReasonTimeout, m.now) })
		return
	}
	reply := m.computeReply(node, q, &call)
	reply.QueueTime = queueTime
	if m.reportsYieldTime {
		reply.QueueTime, reply.YieldTime, reply.ExecutionTime = 0, queueTime, queueTime+m.serviceTime
	}
	deliver(replyAt, func() { m.tracker.ObserveReply(&call, reply, m.now) }, func() { q.HandleReply(call.Index, reply, m.now) })
}

// combineResponsiveNodes returns the node that a relay in region amounts to.
func (m *model) combineResponsiveNodes(region *region) *modelNode {
	combined := &modelNode{hits: m.hits}
	for _, peer := range region.peers {
		if node := m.nodes[peer.ID]; !node.isKilled && node.silentUntil.Before(m.now) && node.refusal == storageapi.RefusalNone {
			coverage := node.getCoverage(node.shards)
			combined.shards, combined.stale = combined.shards.Union(coverage.Serving), combined.stale.Union(coverage.Stale)
		}
	}
	return combined
}

func (m *model) computeReply(node *modelNode, q *modelQuery, call *Call) *storageapi.QueryReply {
	if node.refusal != storageapi.RefusalNone {
		return &storageapi.QueryReply{Refusal: node.refusal}
	}
	if call.IsCopyLookup {
		return m.computeCopyReply(node, call)
	}
	if call.Peer.IsRelay {
		node = m.combineResponsiveNodes(call.Peer.region)
	}
	reply := &storageapi.QueryReply{Coverage: node.getCoverage(call.Shards), ExecutionTime: m.executionTime}
	shards, lists := storageapi.SelectReadable(&reply.Coverage, q.ExcludeStale), q.ViewerLists()
	if call.IsLookup {
		if !shards.Contains(q.ViewerShard) {
			return reply
		}
		lists = []query.KeyList{m.seen}
		reply.ViewerLists = lists
	}
	for _, hit := range selectTop(node.hits, shards, lists, call.Limit) {
		reply.Hits.Append(hit)
	}
	m.fetchedHits += reply.Hits.Count
	return reply
}

// countUnusedCalls adds the calls that relays made, and counts those of unused relays and of a replaced fallback as hedges.
func (m *model) countUnusedCalls(q *modelQuery) {
	var listsAt time.Time
	for _, attempt := range q.attempts {
		isUsed := !attempt.merged.IsEmpty()
		if attempt.IsLookup && isUsed {
			listsAt = attempt.finishedAt
		}
		if attempt.Peer.IsRelay && isUsed {
			m.calls[PurposePrimary] += len(attempt.Peer.region.peers)
		} else if attempt.Peer.IsRelay {
			m.calls[PurposeHedge] += len(attempt.Peer.region.peers)
		}
	}
	for _, attempt := range q.attempts {
		if !attempt.IsLookup && attempt.SentAt.Before(listsAt) {
			m.calls[attempt.Purpose]--
			m.calls[PurposeHedge]++
		}
	}
}

func (m *model) finishQuery(q *modelQuery) {
	result := q.Finish(m.now)
	m.lastResult, m.maxLatency = result, max(m.maxLatency, m.now.Sub(q.arrival))
	if result.IsRefused {
		m.refused++
		return
	}
	m.countUnusedCalls(q)
	var lists []query.KeyList
	if q.HasViewer && !result.IsViewerMissing {
		lists = append(lists, m.seen)
	}
	expected := selectTop(m.hits, q.Shards.Subtract(result.Missing), lists, q.Limit)
	if !slices.EqualFunc(result.Hits, expected, func(a, b query.Hit) bool { return a.Compare(&b) == 0 }) {
		m.Fatalf("the %d hits are not the top of the shards that are not missing; calls: %+v", len(result.Hits), q.TraceCalls())
	}
	if !result.Missing.Intersect(result.Stale).IsEmpty() || result.IsDegraded() != (result.Reasons != 0) || (q.ExcludeStale && !result.Stale.IsEmpty()) {
		m.Fatalf("inconsistent coverage %+v", result)
	}
	isComplete, isBlank := result.Missing.IsEmpty(), len(result.Hits) == 0
	incrementIf(&m.complete, isComplete)
	incrementIf(&m.good, isComplete && m.now.Sub(q.arrival) <= queryTimeout+ms)
	incrementIf(&m.completeFeeds, isComplete && q.HasViewer)
	incrementIf(&m.blank, isBlank)
	incrementIf(&m.blankFeeds, isBlank && q.HasViewer)
	incrementIf(&m.stale, !result.Stale.IsEmpty())
}

func incrementIf(counter *int, condition bool) {
	if condition {
		*counter++
	}
}
