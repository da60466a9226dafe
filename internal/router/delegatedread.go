package router

import (
	"slices"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/rpc/eventloop"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// delegatedRead holds the outcomes of the calls that a batch makes for one read, until the read adopts them.
// After that it forwards the remaining ones to the read's mailbox. It is reused once it is adopted and has all outcomes.
//
// A plain reply, which storageapi.QueryReply.IsPlain defines, only fills a slot and adds its hits to hitData. If all replies
// are plain, the read adopts them as one call with the merged hits. Otherwise it does so with those that are empty.
type delegatedRead struct {
	routing.Delegation
	query []byte // An encoded storageapi.FramedQuery.
	task  *eventloop.Task
	// mergesHits is set if the best hits of the replies are the best of all. Otherwise a slot holds no hits.
	mergesHits bool

	mutex        sync.Mutex
	slots        []callSlot // Indexed like Routes.
	hitData      []byte
	pendingCount int // Of the slots without an outcome.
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
	// A plain reply is summary, and hitCount hits from hitsStart to hitsEnd in delegatedRead.hitData.
	summary                      storageapi.EmptyReply
	hitCount, hitsStart, hitsEnd int32
	// call has the outcome, unless that is a plain reply. Once the read is adopted, it is the call that awaits the outcome.
	call *readCall
}

func (s *callSlot) hasPlainReply() bool { return s.call == nil && !s.finishedAt.IsZero() }

func (r *delegatedRead) getHits(slot *callSlot) query.Hits {
	return query.Hits{Count: int(slot.hitCount), Data: r.hitData[slot.hitsStart:slot.hitsEnd]}
}

// maxStoredReplyBytes bounds the memory that an idle delegatedRead keeps for each node. The merge of larger replies saves little.
const maxStoredReplyBytes = 8 << 10

func (r *delegatedRead) mayStoreHits(answer *storageapi.FrameAnswer) bool {
	return r.mergesHits && answer.Kind == storageapi.AnswerReply && len(answer.Reply) <= maxStoredReplyBytes
}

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
	read.mergesHits = !described.IsLookup && a.gather.Caps == nil && !a.query.Explain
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
	r.hitData = r.hitData[:0]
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
	if a.adoptMergedReplies(read) {
		return
	}
	mayCombine := read.pendingCount == 0 && !a.query.Explain
	var combined plainReplies
	for index := range read.slots {
		slot, route := &read.slots[index], &read.Routes[index]
		switch {
		case slot.hasPlainReply() && slot.hitCount == 0 && mayCombine:
			combined.addReply(slot, route)
			continue
		case slot.hasPlainReply():
			slot.call = a.router.newReadCall(read.DescribeCall(route))
			slot.call.recordPlainReply(&slot.summary, new(read.getHits(slot)), slot.finishedAt)
		case slot.call == nil:
			slot.call = a.router.newReadCall(read.DescribeCall(route))
		}
		a.adoptCall(slot.call, !slot.finishedAt.IsZero())
	}
	if combined.lastRoute != nil {
		a.adoptCall(combined.buildCall(a.router, read, &query.Hits{}), true)
	}
	a.mailbox.expectDisjoint(read.pendingCount)
}

var hitMergers = sync.Pool{New: func() any { return new(routing.HitMerger) }}

// adoptMergedReplies adopts all calls as one, if they have plain replies that prove the page.
func (a *Answer) adoptMergedReplies(read *delegatedRead) (isAdopted bool) {
	if !read.mergesHits || !read.IsComplete {
		return false
	}
	merger := hitMergers.Get().(*routing.HitMerger)
	defer hitMergers.Put(merger)
	merger.Reset()
	prefetch.Slice(read.hitData)
	var combined plainReplies
	for index := range read.slots {
		slot, route := &read.slots[index], &read.Routes[index]
		if !slot.hasPlainReply() {
			return false
		}
		if combined.addReply(slot, route); slot.hitCount > 0 {
			merger.AddReply(new(read.getHits(slot)), read.GetLimit(route))
		}
	}
	hits, isExact := merger.MergeReplies(a.gather.Limit)
	if isExact {
		call := combined.buildCall(a.router, read, hits)
		call.Limit = a.gather.Limit
		a.adoptCall(call, true)
	}
	return isExact
}

func (a *Answer) adoptCall(call *readCall, hasOutcome bool) {
	a.gather.AdoptCall(&call.Call)
	call.mailbox, call.generation = &a.mailbox, a.mailbox.generation
	if hasOutcome {
		a.mailbox.addOutcome(call)
	}
}

// plainReplies combines plain replies, but for their hits, into the one that a node with all of their shards would have sent. A trace shows the last node.
type plainReplies struct {
	callSlot
	shards    shard.Set
	lastRoute *routing.Route
}

func (p *plainReplies) addReply(slot *callSlot, route *routing.Route) {
	if p.lastRoute == nil || slot.finishedAt.After(p.finishedAt) {
		p.lastRoute, p.finishedAt, p.summary.QueueTime, p.summary.ExecutionTime = route, slot.finishedAt, slot.summary.QueueTime, slot.summary.ExecutionTime
	}
	p.shards, p.summary.CandidateCount = p.shards.Union(route.Shards), p.summary.CandidateCount+slot.summary.CandidateCount
	p.summary.MaxLag = max(p.summary.MaxLag, slot.summary.MaxLag)
	p.summary.RetentionChangedAt = max(p.summary.RetentionChangedAt, slot.summary.RetentionChangedAt)
}

func (p *plainReplies) buildCall(r *Router, read *delegatedRead, hits *query.Hits) *readCall {
	call := r.newReadCall(read.DescribeCall(p.lastRoute))
	call.Shards = p.shards
	call.recordPlainReply(&p.summary, hits, p.finishedAt)
	return call
}

func (r *delegatedRead) getSlot(frame *queryFrame) *callSlot {
	return &r.slots[frame.route.Position-r.Routes[0].Position]
}

// receiveAnswer runs on a goroutine of the transport. answer is no AnswerEmpty.
func (r *delegatedRead) receiveAnswer(frame *queryFrame, answer *storageapi.FrameAnswer, now time.Time) {
	r.finishCall(frame, func(call *readCall) {
		if answer.Kind == storageapi.AnswerReply {
			call.recordOutcome(transport.CopyReply(answer.Reply), nil, now)
		} else {
			call.finishedAt, call.needsOwnCall = now, true
		}
	})
}

// receivePlainReply runs on a goroutine of the transport, and copies hits.
func (r *delegatedRead) receivePlainReply(frame *queryFrame, summary *storageapi.EmptyReply, hits *query.Hits, now time.Time) {
	if !r.storePlainReply(frame, summary, hits, now) {
		r.finishCall(frame, func(call *readCall) { call.recordPlainReply(summary, hits, now) })
	}
}

// storePlainReply returns false if the read has been adopted.
func (r *delegatedRead) storePlainReply(frame *queryFrame, summary *storageapi.EmptyReply, hits *query.Hits, now time.Time) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.state == delegationAdopted {
		return false
	}
	start := len(r.hitData)
	r.hitData = append(r.hitData, hits.Data...)
	*r.getSlot(frame) = callSlot{finishedAt: now, summary: *summary, hitCount: int32(hits.Count), hitsStart: int32(start), hitsEnd: int32(len(r.hitData))}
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
