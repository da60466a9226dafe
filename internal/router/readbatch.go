package router

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// readBatch holds the reads that have delegated their calls to one batch. routing/frames.go explains the protocol.
// It has no task of its own: its first read wakes at sendAt and sends it, unless another read that is awake does so before.
type readBatch struct {
	sendAt time.Time

	mutex   sync.Mutex // Held while the batch is being sent.
	isSent  atomic.Bool
	members *batchMembers // Nil once the batch is sent.
}

// batchMembers is the reusable memory of a batch.
type batchMembers struct {
	reads       []*delegatedRead
	delegations []*routing.Delegation // Indexed like reads.
	body        []byte
}

var idleBatchMembers = sync.Pool{New: func() any { return new(batchMembers) }}

// joinBatch adds a read to the batch of its BatchTime. It returns nil if that has been sent or superseded.
func (r *Router) joinBatch(read *delegatedRead) (batch *readBatch, isFirst bool) {
	for batch = r.openBatch.Load(); batch == nil || batch.sendAt.Before(read.BatchTime); batch = r.openBatch.Load() {
		r.openBatch.CompareAndSwap(batch, &readBatch{sendAt: read.BatchTime})
	}
	batch.mutex.Lock()
	defer batch.mutex.Unlock()
	if batch.isSent.Load() || !batch.sendAt.Equal(read.BatchTime) {
		return nil, false
	}
	if isFirst = batch.members == nil; isFirst {
		batch.members = idleBatchMembers.Get().(*batchMembers)
	}
	batch.members.reads, batch.members.delegations = append(batch.members.reads, read), append(batch.members.delegations, &read.Delegation)
	return batch, isFirst
}

// sendBatch returns once the batch is sent, by this call or another.
func (r *Router) sendBatch(batch *readBatch) {
	if batch.isSent.Load() {
		return
	}
	batch.mutex.Lock()
	defer batch.mutex.Unlock()
	if batch.isSent.Load() {
		return
	}
	members, now := batch.members, time.Now()
	frames, deadline := r.buildFrames(members.reads, r.tracker.PlanRoutes(members.delegations, now))
	for index := range frames {
		if frame := &frames[index]; len(frame.reads) > 0 {
			members.body = frame.appendBody(members.body[:0], now.Sub(batch.sendAt))
			r.Transport.GoInParts(now, frame.route.Peer.ID, transport.SelectQueryLane(frame.route.Lane), storageapi.MethodQueryFrame, members.body, deadline.Sub(now)+routing.MaxReplyDelay, frame)
		}
	}
	batch.members = nil
	batch.isSent.Store(true) // From here on, a read that is awake may end.
	clear(members.reads)
	members.reads, members.delegations = members.reads[:0], members.delegations[:0]
	idleBatchMembers.Put(members)
}

// buildFrames returns a frame for each route, and the latest deadline of their reads.
func (r *Router) buildFrames(reads []*delegatedRead, routes []routing.Route) (frames []queryFrame, deadline time.Time) {
	callCount := 0
	for index := range routes {
		callCount += routes[index].CallCount
	}
	frames = make([]queryFrame, len(routes))
	memory := make([]*delegatedRead, callCount)
	for index := range routes {
		frame, count := &frames[index], routes[index].CallCount
		frame.router, frame.route, frame.reads, memory = r, &routes[index], memory[:0:count], memory[count:]
	}
	for _, read := range reads {
		read.beginCalls()
		for index := range read.Routes {
			frame := &frames[read.Routes[index].Position]
			frame.reads = append(frame.reads, read)
		}
		if read.Deadline.After(deadline) {
			deadline = read.Deadline
		}
	}
	return frames, deadline
}
