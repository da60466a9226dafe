package routing

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/query"
	"github.com/feeddb/feeddb/internal/shard"
	"github.com/feeddb/feeddb/internal/storageapi"
)

const (
	// pollInterval bounds how long a request takes to notice that a peer has become unreachable.
	pollInterval = 50 * time.Millisecond
	// maxUnreachableWait bounds how long beyond the round trip a read waits for an unreachable peer.
	maxUnreachableWait = 20 * time.Millisecond
	minSchemaBackoff   = 2 * time.Millisecond
	// minRouterDelay is how late a call of Advance must be to show that the router did not run.
	minRouterDelay = 5 * time.Millisecond
	// maxExtension is how much of the slack after its deadline a read may then use.
	maxExtension = 6 * time.Millisecond
)

// Read describes a query or an entity read.
type Read struct {
	Shards       shard.Set // The needed shards, including ViewerShard if HasViewer is set.
	ShardCount   int
	Limit        int
	ExcludeStale bool
	// IsUniform states that each needed shard is equally likely to hold any hit.
	IsUniform      bool
	HasViewer      bool
	ViewerRequired bool
	ViewerShard    shard.ID
	Start          time.Time     // When the request reached the machine.
	Timeout        time.Duration // From Start until the Gather must finish.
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
	Index     int // Identifies the call within its Gather.
	Peer      *Peer
	Shards    shard.Set
	Limit     int
	IsLookup  bool // The node reads the viewer's lists. Other calls carry Gather.ViewerLists.
	Purpose   Purpose
	SentAt    time.Time
	RoundTrip time.Duration // Of the network alone. It is 0 in the home region.
	Lane      uint8         // The query connection to use, below LaneCount.

	laneSequence uint32
}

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
	tracker  *Tracker
	attempts []attempt
	outbox   []Call
	// Invariant: merged is the disjoint union of the attempts' merged sets, and unproven ⊆ merged.
	merged, unproven shard.Set
	isProofValid     bool // unproven and result.Hits reflect the current merged sets.
	isLookupPending  bool
	isLookupStalled  bool // Later calls have overtaken the lookup, and it could not be hedged.
	isLookupAwaited  bool // The read runs with empty lists, but starts again if the lookup arrives by its deadline.
	isExpensive      bool // A node is still running the query, so slow calls are not stalls.
	isViewerMissing  bool
	viewerLists      []query.KeyList
	random           float64 // In [0, 1). One draw makes all of the read's random choices.
	weight           int64   // Held in Admission from Begin until Finish.
	// The read waits without using the home region for maxRoundTrip, and from stalledSince on, which is initially the deadline.
	maxRoundTrip time.Duration
	stalledSince time.Time
	wakeAt       time.Time // When Advance is due.
	firstIndex   int       // Of the attempts since the restart, or 0 without one.

	sources sourceHeap
	result  Result
}

// Begin starts an admitted read, or starts the read in progress again.
func (g *Gather) Begin(tracker *Tracker, read *Read) {
	if g.weight == 0 {
		g.weight = tracker.Admission.beginRead(read.Timeout)
	}
	*g = Gather{
		weight: g.weight, stalledSince: read.Start.Add(read.Timeout),
		Read: *read, tracker: tracker, wakeAt: read.Start, isLookupPending: read.HasViewer, attempts: g.attempts[:0], outbox: g.outbox[:0],
		viewerLists: g.viewerLists[:0], sources: g.sources[:0], result: Result{Hits: g.result.Hits[:0]},
	}
}

// ViewerLists returns the lists that calls other than lookups carry.
func (g *Gather) ViewerLists() []query.KeyList { return g.viewerLists }

// Deadline returns the time by which the read finishes.
func (g *Gather) Deadline() time.Time { return g.Start.Add(g.Timeout) }

// getCutoff returns the last time at which a round of calls in the home region can safely start.
func (g *Gather) getCutoff() time.Time { return g.Start.Add(g.Timeout * 4 / 5) }

// getCallDeadline returns the time by which a call that is sent now must be answered.
func (g *Gather) getCallDeadline() time.Time {
	if g.isLookupPending && !g.ViewerRequired {
		return g.getCutoff() // Leaves time to run the query with empty lists.
	}
	return g.Deadline()
}

// Advance returns the calls to send now, which are valid until the next Advance, and the time at
// which to call Advance again if no outcome arrives earlier. The calls' shards are disjoint.
func (g *Gather) Advance(now time.Time) (calls []Call, wakeAt time.Time, isDone bool) {
	if now.Sub(g.wakeAt) > minRouterDelay && g.merged.IsEmpty() {
		g.recoverLostTime(now)
	}
	calls, g.wakeAt, isDone = g.planCalls(now)
	slices.Reverse(calls) // The farthest peers are chosen last, and have the least time to spare.
	return calls, g.wakeAt, isDone
}

// recoverLostTime keeps a delay of the router itself from making the answer blank. The read starts afresh in
// the time that is left, or with its whole timeout if it is late in any case. A read in progress restarts only once.
func (g *Gather) recoverLostTime(now time.Time) {
	timeLeft := g.Deadline().Sub(now)
	if g.firstIndex > 0 || (len(g.attempts) > 0 && timeLeft > g.Timeout/16) {
		return
	}
	if isInProgress := len(g.attempts) > 0; isInProgress && timeLeft < -maxExtension/2 && timeLeft > -2*maxExtension {
		return // The answer can be on time only if it is given now.
	}
	if timeLeft < g.Timeout/4 {
		timeLeft += maxExtension
	}
	if g.Start = now; timeLeft > maxExtension/2 {
		g.Timeout = min(g.Timeout, timeLeft)
	}
	for index := range g.attempts {
		g.attempts[index] = attempt{Call: g.attempts[index].Call}
	}
	g.firstIndex, g.isLookupPending, g.isLookupStalled, g.isViewerMissing = len(g.attempts), g.HasViewer, false, false
}

func (g *Gather) planCalls(now time.Time) (calls []Call, wakeAt time.Time, isDone bool) {
	g.outbox = g.outbox[:0]
	if !now.Before(g.Deadline()) {
		return nil, now, true
	}
	if g.isLookupPending {
		// Where calls stall, those with empty lists start early enough to be hedged too.
		if g.isLookupStalled && !g.ViewerRequired && now.Sub(g.Start) >= g.Timeout/3 {
			g.isLookupAwaited = true
		} else if wakeAt, isWaiting := g.schedule(g.Shards, now); isWaiting {
			return g.outbox, wakeAt, false
		}
		g.endLookup(true)
	}
	if g.isViewerMissing && g.ViewerRequired {
		return nil, now, true
	}
	wakeAt, isWaiting := g.schedule(g.getOutstandingShards(), now)
	if cutoff := g.getCutoff(); isWaiting && now.Before(cutoff) {
		return g.outbox, selectEarlier(wakeAt, cutoff), false
	}
	// The merged shards may be all that the answer gets, so they must prove it exact by themselves.
	if !g.isProofValid {
		if g.mergeHits(); !g.unproven.IsEmpty() {
			wakeAt, isWaiting = g.schedule(g.getOutstandingShards(), now)
		}
	}
	if !isWaiting && g.isLookupAwaited && now.Before(g.getCutoff()) {
		return nil, g.getCutoff(), false
	}
	return g.outbox, wakeAt, !isWaiting
}

// getOutstandingShards returns the shards for which a reply would improve the answer.
func (g *Gather) getOutstandingShards() shard.Set {
	shards := g.Shards.Subtract(g.merged).Union(g.unproven)
	if g.isViewerMissing {
		shards.Remove(g.ViewerShard)
	}
	return shards
}

// endLookup discards the pending calls, whose hits could be based on other lists.
func (g *Gather) endLookup(isMissing bool) {
	g.isLookupPending, g.isViewerMissing = false, isMissing
	for index := range g.attempts {
		// A call with empty lists has not failed, so its peer may be asked again.
		g.attempts[index].isPending = g.attempts[index].isPending && g.attempts[index].IsLookup
	}
	g.abandonPending()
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
	// A lookup that was given up is still better than a blank answer.
	isLookupUseful := g.isViewerMissing && (g.merged.IsEmpty() || now.Before(g.getCutoff()))
	if !attempt.isPending && !(attempt.IsLookup && isLookupUseful) {
		return
	}
	attempt.candidateCount, attempt.nodeTime = reply.Hits.Candidates, reply.QueueTime+reply.ExecutionTime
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
	if attempt.IsLookup {
		g.isLookupAwaited = false
		g.dropShards(g.merged) // Their hits are based on empty lists.
	}
	g.mergeReply(attempt, served, reply)
	attempt.isPending, attempt.finishedAt, attempt.unserved, attempt.reasons = false, now, shard.Set{}, 0
	if served != attempt.Shards {
		attempt.unserved = attempt.Shards.Subtract(served)
		attempt.reasons = describeUnserved(attempt.unserved, reply)
	}
	if attempt.IsLookup {
		g.viewerLists = append(g.viewerLists, reply.ViewerLists...)
		g.endLookup(false)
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
