package router

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/memorybudget"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/router/reranking"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/server/request"
)

const (
	// maxRenderTime is the part of a deadline that is reserved for merging and writing the answer.
	maxRenderTime = 2 * time.Millisecond
	// maxPooledReplyBytes bounds the replies that an Answer in the pool still refers to.
	maxPooledReplyBytes = 4 << 20
)

var errReadOverload = api.Errorf(api.CodeOverloaded, "the region has more queries in progress than it can answer in time")

// Answer is the result of a read, and holds the memory that its hits alias.
type Answer struct {
	*routing.Result
	// Refusal is set if the router had no memory for the replies, or no time for the rerank. Result is then invalid.
	Refusal *api.Error
	// DiscardedHits holds the candidates that a rerank has left out for their value. They join the cursor.
	DiscardedHits []query.Hit
	Count         api.Count // Valid if the query asks for it.

	router  *Router
	gather  routing.Gather
	mailbox mailbox[*readCall]
	calls   []*readCall // Those whose outcome gather has received.

	delegation delegation

	replyBytes  int // Of calls.
	reservation memorybudget.Reservation

	query      *request.Query // Nil for an entity read.
	queryID    uint64
	lists      listPartitioner
	entity     storageapi.EntityRequest
	rankedPlan query.Plan // The query's plan, with the definition of the profile that is in use.
	tierSearch tierSearch
	plan       []byte // The encoded rankedPlan, or empty until a call needs it.
	encoded    []byte // The call that is being sent.

	reranker    reranking.Reranker
	exploration exploration
	knownLists  []query.KeyList // The viewer's lists, for a read that has no lookup of its own.

	rerankValues  map[string]float64 // See pageEnd. Only a query with a Diagnosis has them.
	furtherTraces []api.CallTrace    // Of the reads that page steps have made.

	read routing.Read
	// nextProfiles holds the definitions to try in turn while a node has not indexed the one in use. profileMemory backs it.
	nextProfiles  []*schema.RankProfile
	profileMemory [2]*schema.RankProfile
	requestID     []byte

	// The ChangedAt of the retention that gave the read's cutoff, and the highest in any reply.
	retentionChangedAt, newestRetentionChange int64
	hasMetIndexingNode                        bool // See refuseIfIndexing.
}

var answers = sync.Pool{New: func() any { return new(Answer) }}

// AdmitRead returns an error if the router must refuse a query or entity read that has waited socketDelay for it.
func (r *Router) AdmitRead(socketDelay time.Duration) *api.Error {
	if r.tracker.Admission.Admit(socketDelay) {
		return nil
	}
	r.tracker.WritePacer.RecordRefusedRead()
	return errReadOverload
}

// BeginQuery returns an answer that is complete once Resume reports so. The caller must then release it.
func (r *Router) BeginQuery(query *request.Query, caller Caller) *Answer {
	arrival := caller.ReceivedAt
	r.bulk.recordRead(query.Deadline, arrival)
	read := r.describeRead(arrival, query.Deadline)
	if query.HasPageSteps() {
		preparePageSteps(query, &read)
	}
	read.Limit, read.ExcludeStale, read.IsUniform = query.Limit, query.ExcludeStale, !query.Plan.HasIDs
	read.ReadsOwnWrites = query.Plan.HasIDs
	if read.IsUniform {
		read.Shards = shard.FullSet(read.ShardCount)
	}
	for _, id := range query.Plan.IDs {
		read.Shards.Add(shard.ForEntity(id, read.ShardCount))
	}
	if len(query.TargetID) > 0 {
		read.Shards.Add(shard.ForEntity(query.TargetID, read.ShardCount))
	}
	if len(query.Viewer.ID) > 0 {
		read.HasViewer, read.ViewerRequired, read.ViewerShard = true, query.ViewerRequired, shard.ForEntity(query.Viewer.ID, read.ShardCount)
		read.Shards.Add(read.ViewerShard)
		read.HasViewerCopy = r.Meta.Current().Catalog.HasViewerCopy(query.Viewer.Collection)
	}
	answer := answers.Get().(*Answer)
	answer.router, answer.mailbox.task, answer.query = r, caller.Task, query
	answer.retentionChangedAt = query.RetentionChangedAt
	answer.requestID = append(answer.requestID[:0], caller.RequestID...)
	current := &query.Plan.Profile
	answer.read, answer.nextProfiles = read, answer.profileMemory[:0]
	if previous := r.replacedDefaults.findFallback(query, arrival); previous != nil {
		answer.nextProfiles = append(answer.nextProfiles, previous, current)
	}
	answer.beginProfile(&answer.read, current)
	return answer
}

// Resume continues a query as far as it can without waiting. Unless the query is done, the caller's task
// must Wait for wakeAt and call Resume again. It needs no stack in between.
func (a *Answer) Resume() (wakeAt time.Time, isDone bool) {
	for {
		switch wakeAt, state := a.advanceGather(len(a.nextProfiles) > 0); state {
		case gatherWaiting:
			return wakeAt, false
		case gatherLacksProfile: // Every run starts afresh, so all shards of an answer are scored by one definition of the profile.
			a.beginProfile(&a.read, a.nextProfiles[0])
			a.nextProfiles = a.nextProfiles[1:]
		case gatherDone:
			if a.retryForProof() {
				continue
			}
			a.router.logIfSlow(a, a.finish(a.read.Start), a.requestID)
			return time.Time{}, true
		}
	}
}

// ReadEntity reads one entity. If it is found, the answer has the hit that storageapi.EntityRequest describes.
// The caller must release the answer.
func (r *Router) ReadEntity(entity query.EntityRead, retention *schema.Retention, deadline time.Duration, caller Caller) *Answer {
	arrival := caller.ReceivedAt
	r.bulk.recordRead(deadline, arrival)
	read := r.describeRead(arrival, deadline)
	read.Limit, read.ReadsOwnWrites, read.Shards = 1, true, shard.SetOf(shard.ForEntity(entity.ID, read.ShardCount))
	answer := answers.Get().(*Answer)
	answer.router, answer.mailbox.task, answer.entity = r, caller.Task, storageapi.EntityRequest{EntityRead: entity}
	answer.retentionChangedAt = retention.GetChangedAt()
	answer.gather.Begin(r.tracker, &read)
	answer.completeGather(false)
	answer.finish(arrival)
	return answer
}

func (r *Router) describeRead(arrival time.Time, deadline time.Duration) routing.Read {
	return routing.Read{ShardCount: len(r.Meta.Current().Map.Shards), Start: arrival, Timeout: getReadTimeout(deadline)}
}

func getReadTimeout(deadline time.Duration) time.Duration {
	return deadline - min(deadline/10, maxRenderTime)
}

// runProfile runs the query under profile. If hasAlternative is set, it returns false as soon as a node has not indexed that.
func (a *Answer) runProfile(read *routing.Read, profile *schema.RankProfile, hasAlternative bool) bool {
	a.beginProfile(read, profile)
	return a.completeGather(hasAlternative) == gatherDone
}

func (a *Answer) beginProfile(read *routing.Read, profile *schema.RankProfile) {
	a.rankedPlan = a.query.Plan
	a.rankedPlan.Profile = *profile
	a.plan, a.queryID = a.plan[:0], rand.Uint64()
	if a.rankedPlan.Caps.IsSet() {
		read.Caps = &a.rankedPlan.Caps
	}
	a.attachTopTier(read)
	a.gather.Begin(a.router.tracker, read)
}

// gatherState says why advanceGather has returned.
type gatherState uint8

const (
	gatherWaiting gatherState = iota
	gatherDone
	gatherLacksProfile // A node has not indexed the rank profile, and the query has an alternative.
)

// completeGather calls advanceGather until the gather has ended.
func (a *Answer) completeGather(hasAlternative bool) gatherState {
	for {
		wakeAt, state := a.advanceGather(hasAlternative)
		if state != gatherWaiting {
			return state
		}
		a.mailbox.task.Wait(wakeAt)
	}
}

// advanceGather passes the outcomes so far to the gather, and sends its next calls.
// After a large reply it completes the gather outside the event loop, since a viewer's lists may have millions of keys.
func (a *Answer) advanceGather(hasAlternative bool) (wakeAt time.Time, state gatherState) {
	if wakeAt, isWaiting := a.resumeDelegation(); isWaiting {
		return wakeAt, gatherWaiting
	}
	state, hasLargeReply := a.receiveOutcomes(hasAlternative)
	if task := a.mailbox.task; state == gatherWaiting && hasLargeReply && task.IsOnLoop() {
		return time.Time{}, a.completeGatherOffLoop(hasAlternative)
	}
	if state == gatherWaiting {
		now := time.Now()
		calls, wakeAt, isDone := a.gather.Advance(now)
		if !isDone {
			a.sendCalls(calls)
			return a.delegateCalls(now, wakeAt), gatherWaiting
		}
		state = gatherDone
	}
	a.mailbox.reset()
	return time.Time{}, state
}

func (a *Answer) completeGatherOffLoop(hasAlternative bool) (state gatherState) {
	a.mailbox.task.RunBlocking(func() { state = a.completeGather(hasAlternative) })
	return state
}

func (a *Answer) receiveOutcomes(hasAlternative bool) (state gatherState, hasLargeReply bool) {
	for _, call := range a.mailbox.takeOutcomes() {
		if call.needsOwnCall {
			a.repeatAlone(call)
			continue
		}
		a.calls = append(a.calls, call)
		hasLargeReply = hasLargeReply || len(call.body) > largeReplyBytes
		a.replyBytes += len(call.body)
		switch budget := a.router.answerBudget; {
		case !budget.TryReserve(&a.reservation, a.replyBytes):
			a.Refusal = api.Errorf(api.CodeOverloaded, `the large answers in progress have reached this router's limit of %d MiB, which follows from its memory limit; retry, lower "limit" or name fewer "fields"`, budget.ShareBytes>>20)
			return gatherDone, hasLargeReply
		case call.failure != 0:
			a.gather.HandleFailure(call.Index, call.failure, call.finishedAt)
		case hasAlternative && call.reply.Refusal == storageapi.RefusalProfileNotReady:
			return gatherLacksProfile, hasLargeReply
		default:
			a.checkRetention(call)
			a.recordIndexing(&call.reply)
			a.gather.HandleReply(call.Index, &call.reply, call.finishedAt)
		}
	}
	return gatherWaiting, hasLargeReply
}

func (a *Answer) finish(arrival time.Time) (took time.Duration) {
	now := time.Now()
	a.Result = a.gather.Finish(now)
	a.refuseIfIndexing()
	if a.query != nil && len(a.query.TargetID) > 0 {
		a.addTargetCoverage()
	}
	if a.query != nil && a.query.HasPageSteps() {
		a.runPageSteps(arrival)
		now = time.Now()
	}
	took = now.Sub(arrival)
	if a.IsRefused {
		a.router.tracker.WritePacer.RecordRefusedRead()
	}
	if a.isRefused() {
		return took
	}
	a.router.metrics.recordAnswer(a.Result, a.getKind(), took)
	return took
}

func (a *Answer) getKind() readKind {
	switch {
	case a.query == nil || a.query.Plan.HasIDs:
		return readKindIDs
	case len(a.query.Plan.Text) > 0:
		return readKindSearch
	default:
		return readKindFeed
	}
}

// TraceCalls describes the calls that produced the answer.
func (a *Answer) TraceCalls() []api.CallTrace {
	traces := a.gather.TraceCalls()
	for index := range traces {
		traces[index].Node = cmp.Or(traces[index].Node, string(a.router.Self.ID))
	}
	return append(traces, a.furtherTraces...)
}

// TakeReservation passes the answer's part of the memory budget to the caller, who releases it once the response is written.
func (a *Answer) TakeReservation() (taken memorybudget.Reservation) {
	taken, a.reservation = a.reservation, memorybudget.Reservation{}
	return taken
}

// Release recycles the answer and its hits.
func (a *Answer) Release() {
	for _, call := range a.calls {
		call.release()
	}
	a.reservation.Release()
	if a.replyBytes <= maxPooledReplyBytes {
		a.calls, a.query, a.entity.ID, a.replyBytes, a.Refusal = a.calls[:0], nil, nil, 0, nil
		a.hasMetIndexingNode = false
		a.DiscardedHits, a.knownLists, a.furtherTraces, a.rerankValues = nil, nil, nil, nil
		answers.Put(a)
	}
}
