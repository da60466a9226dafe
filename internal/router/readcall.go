package router

import (
	"errors"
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

	finishedAt time.Time
	failure    routing.Reasons // 0 if reply is valid.
	reply      storageapi.QueryReply
	body       []byte // Backs reply.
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
	a.mailbox.expect(len(calls))
	a.router.metrics.recordCalls(calls, a.getKind())
	for index := range calls {
		a.sendCall(&calls[index], index)
	}
}

func (a *Answer) sendCall(planned *routing.Call, roundIndex int) {
	call, ok := readCalls.Get().(*readCall)
	if !ok {
		call = new(readCall)
		call.done = call.handleOutcome
	}
	call.Call, call.router, call.mailbox, call.generation = *planned, a.router, &a.mailbox, a.mailbox.generation
	timeLeft := a.gather.Deadline().Sub(planned.SentAt)
	method := a.encodeCall(planned, roundIndex, timeLeft)
	a.router.Transport.GoAt(planned.SentAt, planned.Peer.ID, transport.SelectQueryLane(planned.Lane), method, a.encoded, timeLeft+routing.MaxReplyDelay, call.done)
}

func (a *Answer) encodeCall(call *routing.Call, roundIndex int, timeLeft time.Duration) transport.Method {
	timeLeft -= call.RoundTrip
	if a.query == nil {
		a.entity.TimeLeft = timeLeft
		a.encoded = a.entity.AppendTo(a.encoded[:0])
		return storageapi.MethodEntity
	}
	request := storageapi.QueryRequest{
		TimeLeft: timeLeft, ExcludeStale: a.query.ExcludeStale, Plan: a.plan, QueryID: a.queryID, IsHedge: call.Purpose == routing.PurposeHedge,
		Scope: query.Scope{Shards: call.Shards, Limit: call.Limit, HasMinScore: call.HasMinScore, MinScore: call.MinScore, GroupMinScores: call.GroupMinScores, ViewerLists: a.lists.getLists(roundIndex)},
	}
	if call.IsLookup {
		request.Viewer = a.query.Viewer
	}
	method := transport.Method(storageapi.MethodQuery)
	if call.Peer.IsRelay {
		method, request.TimeLeft = storageapi.MethodRelay, call.RelayTimeout
	}
	a.encoded = request.AppendTo(a.encoded[:0])
	return method
}

// handleOutcome runs on a goroutine of the transport.
func (c *readCall) handleOutcome(body []byte, err error) {
	tracker := c.router.tracker
	c.body, c.finishedAt, c.failure = body, time.Now(), 0
	switch {
	case isDisconnect(err):
		tracker.ObserveDisconnect(c.Peer, c.finishedAt)
		c.failure = routing.ReasonNodeUnreachable
	case errors.Is(err, transport.ErrTimeout):
		tracker.ObserveTimeout(&c.Call, c.finishedAt)
		c.failure = routing.ReasonTimeout
	case errors.Is(err, transport.ErrQueueFull):
		c.failure = routing.ReasonOverloaded
	case err != nil || c.reply.Decode(body) != nil:
		c.failure = routing.ReasonNodeError
	default:
		tracker.ObserveReply(&c.Call, &c.reply, c.finishedAt)
	}
	isComplete := c.failure == 0 && c.reply.Coverage.Serving == c.Shards && c.reply.Coverage.Stale.IsEmpty()
	if !c.mailbox.deliver(c.generation, c, !isComplete || len(body) > largeReplyBytes) {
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
