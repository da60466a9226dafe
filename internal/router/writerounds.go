package router

import (
	"errors"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/feeddb/feeddb/internal/rpc/eventloop"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// writeCallTimeout exceeds routing.DurabilityTimeout, so that the origin's reply, which gives each op's outcome, arrives first.
const writeCallTimeout = routing.DurabilityTimeout + time.Second

// maxRetainedFrameBytes bounds the buffer that a frame keeps once the transport has copied it.
const maxRetainedFrameBytes = 1 << 20

// writeRounds sends the held calls of all batches from one task, so that the task of a batch wakes only for its outcomes.
type writeRounds struct {
	mutex sync.Mutex
	queue routing.WriteQueue
	// Invariant: if queue is not empty, task is not nil and runs by wakeAt, which is at most the SendAt of every frame.
	task   *eventloop.Task
	wakeAt time.Time

	heldCalls, sentFrames prometheus.Counter
}

func newWriteRounds(registry prometheus.Registerer) *writeRounds {
	factory := promauto.With(registry)
	return &writeRounds{
		heldCalls:  factory.NewCounter(prometheus.CounterOpts{Name: "feeddb_router_held_write_calls_total", Help: "Parts of batches that waited for a node's round of writes."}),
		sentFrames: factory.NewCounter(prometheus.CounterOpts{Name: "feeddb_router_held_write_frames_total", Help: "Frames into which those parts were combined."}),
	}
}

// acceptsWriteFrames is false during an upgrade from 0.3.0, whose nodes take one immediate request in each call.
func (r *Router) acceptsWriteFrames() bool { return r.Meta.Current().Catalog.HasOpFormat4() }

// holdCalls queues calls, all of which have IsInRound.
func (r *Router) holdCalls(write *routing.Write, calls []routing.WriteCall, owner routing.WriteOwner) {
	rounds, mayShare := r.writeRounds, r.acceptsWriteFrames()
	rounds.heldCalls.Add(float64(len(calls)))
	rounds.mutex.Lock()
	defer rounds.mutex.Unlock()
	wakeAt := rounds.wakeAt
	for index := range calls {
		rounds.queue.HoldCall(write, &calls[index], owner, mayShare)
		if sendAt := calls[index].SendAt; wakeAt.IsZero() || sendAt.Before(wakeAt) {
			wakeAt = sendAt
		}
	}
	if rounds.task == nil {
		rounds.task = r.Loop.NewTask()
		rounds.task.Start(r.sendDueFrames)
	} else if !wakeAt.Equal(rounds.wakeAt) {
		rounds.task.Wake()
	}
	rounds.wakeAt = wakeAt
}

// sendDueFrames is the step of writeRounds.task, which ends once the queue is empty.
func (r *Router) sendDueFrames() (wakeAt time.Time, isDone bool) {
	rounds, now := r.writeRounds, time.Now()
	rounds.mutex.Lock()
	frames, wakeAt := rounds.queue.TakeDueFrames(make([]*routing.WriteFrame, 0, 32), now)
	if rounds.wakeAt = wakeAt; wakeAt.IsZero() {
		rounds.task = nil
	}
	rounds.mutex.Unlock()
	for _, frame := range frames {
		if frame.RemoveAbandonedRequests(now) {
			rounds.sentFrames.Inc()
			r.sendFrame(frame)
		}
	}
	return wakeAt, wakeAt.IsZero()
}

func (r *Router) sendFrame(frame *routing.WriteFrame) {
	method, body := transport.Method(storageapi.MethodWriteFrame), frame.Body
	if cap(body) > maxRetainedFrameBytes {
		frame.Body = nil
	}
	if frame.FenceMethod != 0 {
		method = transport.Method(frame.FenceMethod)
	} else if !r.acceptsWriteFrames() { // It was false when the frame was built too, so the frame has one request.
		method, body = storageapi.MethodWrite, body[storageapi.WriteFrameHeaderSize:]
	}
	r.Transport.GoAt(frame.SendAt, frame.Peer.ID, transport.ClassWrite, method, body, writeCallTimeout, func(reply []byte, err error) {
		defer transport.Release(reply)
		if mayBeUnknownMethod := frame.FenceMethod != 0 && !r.acceptsWriteFrames(); isDisconnect(err) && !mayBeUnknownMethod {
			r.tracker.ObserveDisconnect(frame.Peer, time.Now())
		}
		switch {
		case errors.Is(err, transport.ErrNotSent):
			frame.Fail(routing.FailureNotSent)
		case err != nil:
			frame.Fail(routing.FailureUnknown)
		default:
			frame.Finish(reply)
		}
	})
}
