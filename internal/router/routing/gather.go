package routing

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

const (
	// pollInterval bounds how long a request takes to notice that a peer has become unreachable.
	pollInterval = 50 * time.Millisecond
	// maxUnreachableWait bounds how long beyond the round trip a read waits for an unreachable peer.
	maxUnreachableWait = 20 * time.Millisecond
	// maxReplyBytes bounds the hits of all replies to one read, which are several times those of its answer.
	maxReplyBytes    = 8 * api.MaxAnswerBytes
	minSchemaBackoff = 2 * time.Millisecond
)

// Read describes a query or an entity read.
type Read struct {
	Shards       shard.Set // The needed shards, including ViewerShard if HasViewer is set.
	ShardCount   int
	Limit        int
	Caps         *query.Caps // Nil if the query has none.
	ExcludeStale bool
	// IsUniform states that each needed shard is equally likely to hold any hit.
	IsUniform      bool
	ReadsOwnWrites bool // The read names its entities, so it is likely to follow a write of them.
	IsRelayed      bool // The read runs for another region's router, and uses only the responsive nodes of the home region.
	HasViewer      bool
	ViewerRequired bool
	ViewerShard    shard.ID
	HasViewerCopy  bool // The region keeps a second copy of the viewer's collection.
	// TopTier may serve TopTierShards. It can be nil if those are empty.
	TopTier       TopTier
	TopTierShards shard.Set
	Start         time.Time     // When the request reached the machine.
	Timeout       time.Duration // From Start until the Gather must finish.
}

// Purpose says why a call was made.
type Purpose uint8

// The purposes of a call. Only a hedge draws on the budget.
const (
	PurposePrimary  Purpose = iota
	PurposeFailover         // The earlier call's node is unreachable, or does not serve the shards.
	PurposeHedge            // The earlier call is slow, or its node is overloaded.
	PurposeRefetch          // The earlier reply has too few hits to prove the answer exact.
)

func (p Purpose) String() string { return [...]string{"primary", "failover", "hedge", "refetch"}[p] }

// Call is one request that the driver sends to a storage node.
type Call struct {
	Index  int // Identifies the call within its Gather.
	Peer   *Peer
	Shards shard.Set
	Limit  int
	// If HasMinScore is set, the node leaves out the hits below MinScore.
	HasMinScore    bool
	MinScore       float64
	GroupMinScores []float64 // Empty, or the same for each group of a read with caps.
	IsLookup       bool      // The node reads the viewer's lists. Other calls carry Gather.ViewerLists.
	IsCopyLookup   bool      // The lookup goes to the viewer copy on Peer.
	Purpose        Purpose
	SentAt         time.Time
	RoundTrip      time.Duration // Of the network alone. It is 0 in the home region.
	RelayTimeout   time.Duration // The time that a relay has for the query. It is 0 for a storage node.
	Lane           uint8         // The query connection to use, below LaneCount.

	laneSequence uint32
	relayFanOut  int
}

func (c *Call) getReplyDue() time.Time { return c.SentAt.Add(c.RoundTrip + c.RelayTimeout) }

// attempt is a Call and its outcome.
type attempt struct {
	Call
	isPending  bool
	hedgeDepth int
	finishedAt time.Time // Zero if the call was never answered.
	// unserved holds the shards that a finished call did not deliver, and reasons says why.
	unserved shard.Set
	reasons  Reasons
	retryAt  time.Time // If not zero, the peer may be asked for unserved again from then on.
	contribution
}

// Gather runs one read: it chooses replicas, fails over, hedges, and merges the replies.
// It is not safe for concurrent use. The zero value is ready for Begin, and can be reused.
//
// The driver calls Advance, sends the calls, and passes their outcomes to HandleReply and
// HandleFailure. It repeats that until Advance reports that it is done, then calls Finish.
type Gather struct {
	Read
	timing
	lookupState
	topTierState
	batchState
	tracker  *Tracker
	attempts []attempt
	outbox   []Call
	// Invariant: merged is the disjoint union of the attempts' merged sets, and unproven ⊆ merged.
	merged, unproven shard.Set
	isProofValid     bool // unproven and result.Hits reflect the current merged sets.
	isExpensive      bool // A node is still running the query, so slow calls are not stalls.
	viewerLists      []query.KeyList
	random           float64 // In [0, 1). One draw makes all of the read's random choices.
	copyRandom       float64 // Chooses among a node and its readers instead.
	weight           int64   // Held in Admission from Begin until Finish.
	scatterWeight    int64   // weight if the read counts as scattered, otherwise 0.
	replyBytes       int
	hasStalledCall   bool
	firstIndex       int // Of the attempts since the restart, or 0 without one.

	fullLimit int // The limit of a call that is not reduced to its node's part of the page.

	sources sourceHeap
	capped  cappedPage
	result  Result
}

// Begin starts an admitted read, or starts the read in progress again.
func (g *Gather) Begin(tracker *Tracker, read *Read) {
	if g.weight == 0 {
		g.weight = tracker.Admission.beginRead(read.Timeout)
	}
	deadline := read.Start.Add(read.Timeout)
	*g = Gather{
		Read: *read, timing: timing{initialTimeout: read.Timeout, initialDeadline: deadline, wakeAt: read.Start},
		lookupState:  lookupState{isLookupPending: read.HasViewer},
		topTierState: topTierState{isTierDue: !read.TopTierShards.IsEmpty(), isListsOnly: read.HasViewer && read.Shards.Subtract(read.TopTierShards).IsEmpty()},
		tracker:      tracker, weight: g.weight, scatterWeight: g.scatterWeight, attempts: g.attempts[:0], outbox: g.outbox[:0],
		viewerLists: g.viewerLists[:0], sources: g.sources[:0], result: Result{Hits: g.result.Hits[:0]},
		fullLimit: read.getInitialFullLimit(), capped: g.capped,
	}
}

// ViewerLists returns the lists that calls other than lookups carry.
func (g *Gather) ViewerLists() []query.KeyList { return g.viewerLists }

// Advance returns the calls to send now, which are valid until the next Advance, and the time at which to
// call Advance again if no outcome arrives earlier. The shards of the calls other than lookups are disjoint.
func (g *Gather) Advance(now time.Time) (calls []Call, wakeAt time.Time, isDone bool) {
	g.recordRouterWait(now)
	delay := now.Sub(g.wakeAt)
	if len(g.attempts) > 0 || !g.batchTime.IsZero() {
		g.tracker.timerDelay.recordDelay(delay)
	}
	if delay > minRouterDelay && g.merged.IsEmpty() {
		g.recoverLostTime(now)
	}
	if g.isTierDue && !g.isLookupPending && !g.isViewerMissing {
		g.mergeTier()
	}
	g.admitScatter()
	if g.result.IsRefused {
		return nil, now, true
	}
	isFirstWait := g.batchTime.IsZero()
	g.wakeAt, g.outbox = g.getBatchTime(now), g.outbox[:0]
	if now.Before(g.wakeAt) {
		if isFirstWait {
			g.sendRemoteCalls(now)
		}
		return g.outbox, g.wakeAt, false
	}
	g.wakeAt, isDone = g.planCalls(now)
	isBlank := isDone && g.isLookupPending && g.merged.IsEmpty()
	if isDone && g.lacksViewerShard() {
		g.discardCopiedLists()
		isBlank = true
	}
	if isBlank && !g.ViewerRequired && !g.TopTierShards.IsEmpty() {
		g.beginFallback()
		g.mergeTier()
	}
	slices.Reverse(g.outbox) // The farthest peers are chosen last, and have the least time to spare.
	return g.outbox, g.wakeAt, isDone
}

func (g *Gather) planCalls(now time.Time) (wakeAt time.Time, isDone bool) {
	deadline := g.Deadline()
	mustFinishEarly := func() bool {
		return !g.merged.IsEmpty() && !now.Before(g.getFinishTime()) && g.hasPendingAttempt(g.Shards)
	}
	if g.result.IsTooLarge || !now.Before(deadline) || mustFinishEarly() {
		return now, true
	}
	wakeAt = deadline
	if g.isLookupPending {
		wakeAt = g.advanceLookup(now, deadline)
	}
	isWaiting := g.isLookupPending
	switch {
	case g.isViewerMissing && g.ViewerRequired:
	case g.hasCopiedLists && !g.ViewerRequired:
		wakeAt, isWaiting = g.advanceCopiedSearch(now, deadline)
	case g.isViewerMissing || !g.isLookupPending:
		if searchWakeAt, isSearching := g.advanceSearch(now, deadline); isSearching {
			wakeAt, isWaiting = selectEarlier(wakeAt, searchWakeAt), true
		}
	}
	wakeAt = selectEarlier(wakeAt, g.getFinishTime())
	return wakeAt, !isWaiting || !now.Before(wakeAt)
}

// advanceSearch schedules the calls other than lookups.
func (g *Gather) advanceSearch(now, deadline time.Time) (wakeAt time.Time, isWaiting bool) {
	if g.isTierDue {
		g.mergeTier()
	}
	wakeAt, isWaiting = g.schedule(g.getOutstandingShards(), false, now, deadline)
	proofAt := g.getCutoff()
	if g.hasStalledCall {
		proofAt = g.Start.Add(g.Timeout / 2)
	}
	if isWaiting && now.Before(proofAt) {
		return selectEarlier(wakeAt, proofAt), true
	}
	// The merged shards may be all that the answer gets, so they must prove it exact by themselves.
	if !g.isProofValid {
		g.mergeHits()
		if !g.unproven.IsEmpty() {
			return g.schedule(g.getOutstandingShards(), false, now, deadline)
		}
	}
	return wakeAt, isWaiting
}

func (g *Gather) hasPendingAttempt(shards shard.Set) bool {
	for index := range g.attempts {
		if attempt := &g.attempts[index]; attempt.isPending && attempt.Shards.Overlaps(&shards) {
			return true
		}
	}
	return false
}

// getOutstandingShards returns the shards for which a reply would improve the answer.
func (g *Gather) getOutstandingShards() shard.Set {
	shards := g.Shards.Subtract(g.merged).Union(g.unproven)
	if g.isViewerMissing {
		shards.Remove(g.ViewerShard)
	}
	return shards
}

func (g *Gather) abandonPending() {
	for index := range g.attempts {
		if g.attempts[index].isPending {
			g.HandleFailure(index, ReasonTimeout, time.Time{})
		}
	}
}

// HandleFailure records that the call at index delivers nothing.
func (g *Gather) HandleFailure(index int, reason Reasons, now time.Time) {
	attempt := &g.attempts[index]
	if !attempt.isPending {
		return
	}
	attempt.isPending, attempt.finishedAt, attempt.unserved, attempt.reasons = false, now, attempt.Shards, reason
	if attempt.IsLookup {
		attempt.unserved = shard.SetOf(g.ViewerShard) // The node may still serve its other shards.
	}
	switch reason {
	case ReasonSchemaNotReady:
		attempt.retryAt = now.Add(max(now.Sub(g.Start)/2, minSchemaBackoff))
	case ReasonTimeout:
		g.tracker.mutex.Lock()
		defer g.tracker.mutex.Unlock()
		if attempt.Peer.isUnreachable {
			attempt.reasons = ReasonNodeUnreachable
		}
	}
}

// HandleReply records the reply to the call at index.
// The memory that reply aliases must stay valid until the Result is no longer used.
func (g *Gather) HandleReply(index int, reply *storageapi.QueryReply, now time.Time) {
	attempt := &g.attempts[index]
	g.lastReplyAt = selectLater(g.lastReplyAt, now)
	// A lookup, even one that was given up, replaces the fallback unless too little time is left for the other shards.
	mayReplace, isSuperseded := attempt.IsLookup && g.isViewerMissing, attempt.Limit == 0 && !g.isListsOnly
	if !attempt.isPending && (!mayReplace || isSuperseded) {
		return
	}
	isLateReplacement := mayReplace && !g.merged.IsEmpty() && !now.Before(g.getLookupCutoff())
	if isLateReplacement && !attempt.Peer.IsRelay {
		g.HandleFailure(index, ReasonTimeout, now)
		return
	}
	attempt.candidateCount, attempt.nodeTime = reply.Hits.Candidates, reply.QueueTime+reply.ExecutionTime
	g.replyBytes += len(reply.Hits.Data)
	if g.replyBytes > maxReplyBytes || reply.Refusal == storageapi.RefusalTooLarge {
		g.result.IsTooLarge = true
	}
	if reply.Refusal == storageapi.RefusalInProgress {
		attempt.isPending, attempt.finishedAt, g.isExpensive = false, now, true
		return
	}
	if reply.Refusal != storageapi.RefusalNone {
		g.HandleFailure(index, reasonByRefusal[reply.Refusal], now)
		return
	}
	served := storageapi.SelectReadable(&reply.Coverage, g.ExcludeStale).Intersect(attempt.Shards)
	if attempt.IsLookup && !served.Contains(g.ViewerShard) {
		g.HandleFailure(index, describeUnserved(shard.SetOf(g.ViewerShard), reply), now)
		return
	}
	attempt.isPending, attempt.finishedAt, attempt.unserved, attempt.reasons = false, now, shard.Set{}, 0
	if attempt.IsLookup {
		g.viewerLists = append(g.viewerLists, reply.ViewerLists...)
		g.result.IsViewerFound, g.hasRemoteLists = !reply.IsViewerUnknown, attempt.RoundTrip > 0
		if attempt.IsCopyLookup {
			g.adoptCopiedLists(&reply.Coverage, now)
			return
		}
		g.completeLookup()
	}
	if attempt.Limit == 0 {
		g.mergeWithLists(&reply.Coverage)
		return
	}
	g.mergeReply(attempt, served, reply)
	if served != attempt.Shards && !attempt.Peer.IsRelay {
		attempt.unserved = attempt.Shards.Subtract(served)
		attempt.reasons = describeUnserved(attempt.unserved, reply)
	}
}

func describeUnserved(unserved shard.Set, reply *storageapi.QueryReply) (reasons Reasons) {
	if !unserved.Subtract(reply.Coverage.Serving).IsEmpty() {
		reasons |= ReasonCatchingUp
	}
	if !unserved.Intersect(reply.Coverage.Stale).IsEmpty() {
		reasons |= ReasonReplicationLag
	}
	return reasons
}
