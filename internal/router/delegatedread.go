package router

import (
	"slices"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/rpc/eventloop"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// delegatedRead holds the outcomes of the calls that a batch makes for one read, until the read adopts them.
// After that it forwards the remaining ones to the read's mailbox. It is reused once it is adopted and has all outcomes.
//
// An empty reply only fills a slot. If all calls succeed, the read adopts all empty replies as one call,
// so the cost of a scatter follows the nodes that have hits.
type delegatedRead struct {
	routing.Delegation
	query []byte // An encoded storageapi.FramedQuery.
	task  *eventloop.Task

	mutex        sync.Mutex
	slots        []callSlot // Indexed like Routes.
	pendingCount int        // Of the slots without an outcome.
	state        delegationState
}

type delegationState uint8

const (
	delegationWaiting delegationState = iota
	delegationDue                     // The read has been woken: it has all outcomes, or must make a call of its own.
	delegationAdopted
)

// callSlot is the state of one delegated call.
type callSlot struct {
	finishedAt time.Time // Zero until there is an outcome.
	empty      storageapi.EmptyReply
	// call has the outcome, unless that is empty. Once the read is adopted, it is the call that awaits the outcome.
	call *readCall
}

func (s *callSlot) hasEmptyReply() bool { return s.call == nil && !s.finishedAt.IsZero() }

// delegation is an Answer's part in a batch. It is zero while there is none.
type delegation struct {
	read  *delegatedRead
	batch *readBatch
	// firstWakeAt is when the read wakes if nothing happens. The batch's first read wakes to send it.
	firstWakeAt time.Time
}

var delegatedReads = sync.Pool{New: func() any { return new(delegatedRead) }}

// delegateCalls leaves the calls for which the gather waits to its batch, if possible. It returns when the read must wake instead of wakeAt.
func (a *Answer) delegateCalls(now, wakeAt time.Time) time.Time {
	var described routing.Delegation
	if a.query == nil || !a.router.hasOpFormat4() || !a.gather.Delegate(&described, now) {
		return wakeAt
	}
	read := delegatedReads.Get().(*delegatedRead)
	read.Delegation, read.task, read.state = described, a.mailbox.task, delegationWaiting
	call := routing.Call{IsLookup: described.IsLookup, Limit: described.Limit}
	if call.IsLookup {
		call.Shards.Add(described.ViewerShard)
	}
	a.encodeQuery(&call, nil, described.Deadline.Sub(described.BatchTime))
	read.query = (&storageapi.FramedQuery{FullLimit: described.FullLimit, Request: a.encoded}).AppendTo(read.query[:0])
	if len(read.query) > maxDelegatedQueryBytes {
		return wakeAt
	}
	batch, isFirst := a.router.joinBatch(read)
	if batch == nil {
		return wakeAt
	}
	if !isFirst {
		wakeAt = described.ResumeAt
	}
	a.delegation = delegation{read, batch, wakeAt}
	return wakeAt
}

// maxDelegatedQueryBytes keeps a query with a long list from delaying the others of its frames.
const maxDelegatedQueryBytes = 4 << 10

// resumeDelegation ends the read's delegation if that is due. Otherwise it returns when to call it again, and the gather must not advance.
func (a *Answer) resumeDelegation() (wakeAt time.Time, isWaiting bool) {
	d := &a.delegation
	if d.read == nil {
		return time.Time{}, false
	}
	now := time.Now()
	if now.Before(d.batch.sendAt) {
		return d.firstWakeAt, true
	}
	a.router.sendBatch(d.batch)
	d.read.mutex.Lock()
	if d.read.state == delegationWaiting && now.Before(d.read.ResumeAt) {
		d.read.mutex.Unlock()
		return d.read.ResumeAt, true
	}
	a.adoptCalls(d.read)
	d.read.state = delegationAdopted
	d.read.unlockAndRecycle()
	*d = delegation{}
	return time.Time{}, false
}

func (r *delegatedRead) unlockAndRecycle() {
	isUnused := r.state == delegationAdopted && r.pendingCount == 0
	r.mutex.Unlock()
	if isUnused {
		r.Routes, r.task = nil, nil
		delegatedReads.Put(r)
	}
}

// beginCalls follows PlanRoutes, and precedes the sending of any frame.
func (r *delegatedRead) beginCalls() {
	r.slots, r.pendingCount = slices.Grow(r.slots[:0], len(r.Routes))[:len(r.Routes)], len(r.Routes)
	clear(r.slots)
	if !r.IsComplete {
		r.wakeRead()
	}
}

func (r *delegatedRead) wakeRead() {
	if r.state == delegationWaiting {
		r.state = delegationDue
		r.task.Wake()
	}
}

// adoptCalls makes the gather and the mailbox hold what they would if the read had sent the calls itself.
func (a *Answer) adoptCalls(read *delegatedRead) {
	if len(read.Routes) == 0 {
		return
	}
	a.gather.ResumeAfterDelegation(&read.Delegation)
	a.router.metrics.countCalls(len(read.Routes), a.getKind())
	mayCombine := read.pendingCount == 0 && !a.query.Explain
	var combined emptyReplies
	for index := range read.slots {
		slot, route := &read.slots[index], &read.Routes[index]
		switch {
		case slot.hasEmptyReply() && mayCombine:
			combined.addReply(slot, route)
			continue
		case slot.hasEmptyReply():
			slot.call = a.router.newReadCall(read.DescribeCall(route))
			slot.call.recordEmptyReply(&slot.empty, slot.finishedAt)
		case slot.call == nil:
			slot.call = a.router.newReadCall(read.DescribeCall(route))
		}
		a.adoptCall(slot.call, !slot.finishedAt.IsZero())
	}
	if combined.lastRoute != nil {
		call := a.router.newReadCall(read.DescribeCall(combined.lastRoute))
		call.Shards = combined.shards
		call.recordEmptyReply(&combined.empty, combined.finishedAt)
		a.adoptCall(call, true)
	}
	a.mailbox.expectDisjoint(read.pendingCount)
}

func (a *Answer) adoptCall(call *readCall, hasOutcome bool) {
	a.gather.AdoptCall(&call.Call)
	call.mailbox, call.generation = &a.mailbox, a.mailbox.generation
	if hasOutcome {
		a.mailbox.addOutcome(call)
	}
}

// emptyReplies combines empty replies into the one that a node with all of their shards would have sent. A trace shows the last node.
type emptyReplies struct {
	callSlot
	shards    shard.Set
	lastRoute *routing.Route
}

func (e *emptyReplies) addReply(slot *callSlot, route *routing.Route) {
	if e.lastRoute == nil || slot.finishedAt.After(e.finishedAt) {
		e.lastRoute, e.finishedAt, e.empty.QueueTime, e.empty.ExecutionTime = route, slot.finishedAt, slot.empty.QueueTime, slot.empty.ExecutionTime
	}
	e.shards, e.empty.CandidateCount = e.shards.Union(route.Shards), e.empty.CandidateCount+slot.empty.CandidateCount
	e.empty.MaxLag = max(e.empty.MaxLag, slot.empty.MaxLag)
	e.empty.RetentionChangedAt = max(e.empty.RetentionChangedAt, slot.empty.RetentionChangedAt)
}

func (r *delegatedRead) getSlot(frame *queryFrame) *callSlot {
	return &r.slots[frame.route.Position-r.Routes[0].Position]
}

// receiveAnswer runs on a goroutine of the transport.
func (r *delegatedRead) receiveAnswer(frame *queryFrame, answer *storageapi.FrameAnswer, now time.Time) {
	if answer.Kind == storageapi.AnswerEmpty && r.storeEmptyReply(frame, &answer.Empty, now) {
		return
	}
	r.finishCall(frame, func(call *readCall) {
		switch answer.Kind {
		case storageapi.AnswerEmpty:
			call.recordEmptyReply(&answer.Empty, now)
		case storageapi.AnswerReply:
			call.recordOutcome(transport.CopyReply(answer.Reply), nil, now)
		default:
			call.finishedAt, call.needsOwnCall = now, true
		}
	})
}

// storeEmptyReply returns false if the read has been adopted.
func (r *delegatedRead) storeEmptyReply(frame *queryFrame, reply *storageapi.EmptyReply, now time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.state == delegationAdopted {
		return false
	}
	slot := r.getSlot(frame)
	slot.empty, slot.finishedAt = *reply, now
	if r.pendingCount--; r.pendingCount == 0 {
		r.wakeRead()
	}
	return true
}

// finishCall lets record set the outcome of the read's call in frame.
func (r *delegatedRead) finishCall(frame *queryFrame, record func(*readCall)) {
	r.mutex.Lock()
	defer r.unlockAndRecycle()
	slot := r.getSlot(frame)
	if slot.call == nil {
		slot.call = frame.router.newReadCall(r.DescribeCall(frame.route))
	}
	record(slot.call)
	slot.finishedAt = slot.call.finishedAt
	r.pendingCount--
	if r.state == delegationAdopted {
		slot.call.deliverOutcome()
	} else if r.pendingCount == 0 || slot.call.isUrgent() {
		r.wakeRead()
	}
}
