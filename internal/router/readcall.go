package router

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// readCall is one call of a read, and its outcome. It belongs to the transport until
// handleOutcome delivers it, then to the Answer.
type readCall struct {
	routing.Call
	router     *Router
	mailbox    *mailbox[*readCall]
	generation uint64
	done       func([]byte, error) // handleOutcome, bound once.

	finishedAt   time.Time
	failure      routing.Reasons // 0 if reply is valid.
	reply        storageapi.QueryReply
	body         []byte // Backs reply.
	needsOwnCall bool   // The call was part of a frame, for which its reply is too large. It has no other outcome.
}

// The transport has a connection for each lane.
const _ = uint(transport.QueryLaneCount - routing.LaneCount)

// A reply of over largeReplyBytes wakes its read, which may have to stop before the others arrive.
const largeReplyBytes = 1 << 20

var readCalls sync.Pool

func (a *Answer) sendCalls(calls []routing.Call) {
	if len(calls) == 0 {
		return
	}
	if a.query != nil {
		a.lists.partitionLists(a.getViewerLists(), &a.query.Plan, calls, a.gather.ShardCount)
	}
	if replacesAnother := func(call routing.Call) bool { return call.Purpose != routing.PurposePrimary }; a.gather.HasViewer || slices.ContainsFunc(calls, replacesAnother) {
		a.mailbox.expect(len(calls))
	} else {
		a.mailbox.expectDisjoint(len(calls))
	}
	a.router.metrics.recordCalls(calls, a.getKind())
	for index := range calls {
		a.sendCall(&calls[index], index)
	}
}

func (r *Router) newReadCall(planned routing.Call) *readCall {
	call, ok := readCalls.Get().(*readCall)
	if !ok {
		call = new(readCall)
		call.done = call.handleOutcome
	}
	call.Call, call.router, call.failure, call.needsOwnCall = planned, r, 0, false
	return call
}

// repeatAlone sends a call whose reply was too large for its frame.
func (a *Answer) repeatAlone(call *readCall) {
	call.SentAt = time.Now()
	a.sendCalls([]routing.Call{call.Call})
	call.release()
}

func (a *Answer) sendCall(planned *routing.Call, roundIndex int) {
	call := a.router.newReadCall(*planned)
	call.mailbox, call.generation = &a.mailbox, a.mailbox.generation
	timeLeft := a.gather.Deadline().Sub(planned.SentAt)
	method := a.encodeCall(planned, roundIndex, timeLeft-planned.RoundTrip)
	a.router.Transport.GoAt(planned.SentAt, planned.Peer.ID, transport.SelectQueryLane(planned.Lane), method, a.encoded, timeLeft+routing.MaxReplyDelay, call.done)
}

func (a *Answer) encodeCall(call *routing.Call, roundIndex int, timeLeft time.Duration) transport.Method {
	switch {
	case a.query == nil:
		a.entity.TimeLeft = timeLeft
		a.encoded = a.entity.AppendTo(a.encoded[:0])
		return storageapi.MethodEntity
	case call.IsCopyLookup:
		a.encodeQuery(call, nil, timeLeft)
		return storageapi.MethodCopyLookup
	case call.Peer.IsRelay:
		a.encodeQuery(call, a.lists.getLists(roundIndex), call.RelayTimeout)
		return storageapi.MethodRelay
	default:
		a.encodeQuery(call, a.lists.getLists(roundIndex), timeLeft)
		return storageapi.MethodQuery
	}
}

func (a *Answer) encodeQuery(call *routing.Call, lists []query.KeyList, timeLeft time.Duration) {
	request := storageapi.QueryRequest{
		TimeLeft: timeLeft, ExcludeStale: a.query.ExcludeStale, Plan: a.encodePlan(call), QueryID: a.queryID, IsHedge: call.Purpose == routing.PurposeHedge,
		Scope: query.Scope{Shards: call.Shards, Limit: call.Limit, HasMinScore: call.HasMinScore, MinScore: call.MinScore, GroupMinScores: call.GroupMinScores, ViewerLists: lists},
	}
	if call.IsLookup {
		request.Viewer = a.query.Viewer
	}
	a.encoded = request.AppendTo(a.encoded[:0])
}

// encodePlan returns the plan of a call. A lookup of lists alone needs only the collections, except on a node of 0.3.0.
func (a *Answer) encodePlan(call *routing.Call) []byte {
	plan := &a.rankedPlan
	needsOnlyLists := call.IsLookup && call.Limit == 0 && plan.Draw.Count == 0
	if needsOnlyLists && a.router.hasOpFormat4() {
		collections := query.Plan{Collection: plan.Collection, ClearedVersion: plan.ClearedVersion, ViewerClearedVersion: plan.ViewerClearedVersion}
		encoded := collections.AppendTo(a.plan[:0])
		a.plan = encoded[:0]
		return encoded
	}
	if len(a.plan) == 0 {
		a.plan = plan.AppendTo(a.plan)
	}
	return a.plan
}

func (r *Router) hasOpFormat4() bool { return r.Meta.Current().Catalog.HasOpFormat4() }

// handleOutcome runs on a goroutine of the transport.
func (c *readCall) handleOutcome(body []byte, err error) {
	c.recordOutcome(body, err, time.Now())
	c.deliverOutcome()
}

// recordOutcome takes ownership of body, and tells the tracker.
func (c *readCall) recordOutcome(body []byte, err error, now time.Time) {
	tracker := c.router.tracker
	c.body, c.finishedAt = body, now
	switch {
	case isDisconnect(err):
		tracker.ObserveDisconnect(c.Peer, now)
		c.failure = routing.ReasonNodeUnreachable
	case errors.Is(err, transport.ErrTimeout):
		tracker.ObserveTimeout(&c.Call, now)
		c.failure = routing.ReasonTimeout
	case errors.Is(err, transport.ErrQueueFull):
		c.failure = routing.ReasonOverloaded
	case err != nil || c.reply.Decode(body) != nil:
		c.failure = routing.ReasonNodeError
	default:
		tracker.ObserveReply(&c.Call, &c.reply, now)
	}
}

// recordPlainReply copies hits.
func (c *readCall) recordPlainReply(summary *storageapi.EmptyReply, hits *query.Hits, now time.Time) {
	summary.Expand(&c.reply, &c.Shards)
	if hits.Count > 0 {
		c.body = transport.CopyReply(hits.Data)
	}
	c.reply.Hits.Count, c.reply.Hits.Data, c.finishedAt = hits.Count, c.body, now
}

// isUrgent reports whether the read may have to act on the outcome before its other calls end.
func (c *readCall) isUrgent() bool {
	hasReply := c.failure == 0 && !c.needsOwnCall
	return !hasReply || !c.reply.IsComplete(&c.Shards) || len(c.body) > largeReplyBytes
}

func (c *readCall) deliverOutcome() {
	if !c.mailbox.deliver(c.generation, c, c.isUrgent()) {
		c.release()
	}
}

func (c *readCall) release() {
	if len(c.body) > largeReplyBytes {
		c.reply = storageapi.QueryReply{}
	}
	transport.Release(c.body)
	c.body = nil
	readCalls.Put(c)
}
