package routing

import (
	"slices"
	"sync"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// maxFrameBytes is the size from which a frame takes no further request.
const maxFrameBytes = 256 << 10

// WriteOwner is the driver's representative of one Write. Any goroutine may call its methods.
type WriteOwner interface {
	// IsAbandoned reports whether the client may have given up on the batch by now, so that a held call must not be sent.
	IsAbandoned(now time.Time) bool
	// DeliverOutcome passes outcome to Write.HandleOutcome. It must not block.
	DeliverOutcome(outcome WriteOutcome)
}

// WriteOutcome ends one WriteCall.
type WriteOutcome struct {
	CallIndex int
	Reply     storageapi.WriteReply
	// Failure, if its Code is set, replaces Reply and applies to every op of the call.
	Failure storageapi.WriteFailure
}

// HasFailure reports whether some op of the call was not acknowledged.
func (o *WriteOutcome) HasFailure() bool { return o.Failure.Code != "" || len(o.Reply.Failures) > 0 }

// The failures of a frame that has no valid reply.
var (
	FailureNotSent = storageapi.WriteFailure{Code: api.CodeReplicasUnavailable}
	FailureUnknown = storageapi.WriteFailure{Unknown: true, Code: api.CodeOutcomeUnknown}
)

// WriteFrame is one call to an origin, with a request for each of one or more batches. It owns copies of their ops.
// The driver sends Body, and then calls either Finish or Fail. It is not safe for concurrent use.
type WriteFrame struct {
	Peer *Peer
	// SendAt is the time from which the origin counts storageapi.MaxWriteDelay. It precedes the last check of each request's client,
	// and is no later than the WriteCall.SendAt of any of them. So a request that its Write has given up is refused, even if the router was paused.
	SendAt      time.Time
	Body        []byte // An encoded storageapi.WriteFrame or, if FenceMethod is not 0, the request of that method.
	FenceMethod uint8

	requests []framedRequest
	reply    storageapi.WriteFrameReply
}

type framedRequest struct {
	owner     WriteOwner
	callIndex int
	size      int // Of its part of Body.
}

var writeFrames = sync.Pool{New: func() any { return new(WriteFrame) }}

// NewWriteFrame returns a frame that holds only call.
func NewWriteFrame(write *Write, call *WriteCall, owner WriteOwner) *WriteFrame {
	f := writeFrames.Get().(*WriteFrame)
	f.Peer, f.SendAt, f.FenceMethod = call.Peer, call.SendAt, 0
	if call.fence != nil {
		f.Peer, f.FenceMethod, f.Body = call.fence.encodeCall(call.Peer, f.Body[:0])
		f.requests = append(f.requests, framedRequest{owner, call.Index, len(f.Body)})
		return f
	}
	f.Body = storageapi.AppendWriteFrameHeader(f.Body[:0], write.batch.IsEventual)
	f.addRequest(write, call, owner)
	return f
}

func (f *WriteFrame) addRequest(write *Write, call *WriteCall, owner WriteOwner) {
	start := len(f.Body)
	f.Body, f.SendAt = write.buildRequest(call).AppendTo(f.Body), selectEarlier(f.SendAt, call.SendAt)
	f.requests = append(f.requests, framedRequest{owner, call.Index, len(f.Body) - start})
}

// RemoveAbandonedRequests fails the requests whose clients may have given up while the frame was held.
// It reports whether any request remains. If none does, the frame has ended.
func (f *WriteFrame) RemoveAbandonedRequests(now time.Time) (hasRequests bool) {
	offset := storageapi.WriteFrameHeaderSize
	f.requests = slices.DeleteFunc(f.requests, func(request framedRequest) bool {
		if !request.owner.IsAbandoned(now) {
			offset += request.size
			return false
		}
		f.Body = slices.Delete(f.Body, offset, offset+request.size)
		request.owner.DeliverOutcome(WriteOutcome{CallIndex: request.callIndex, Failure: storageapi.WriteFailure{Code: api.CodeTimeout}})
		return true
	})
	if len(f.requests) == 0 {
		f.release()
		return false
	}
	return true
}

// Finish delivers each request's part of an encoded storageapi.WriteFrameReply, which it does not keep.
func (f *WriteFrame) Finish(reply []byte) {
	if f.reply.Decode(reply) != nil || len(f.reply.Replies) != len(f.requests) {
		f.Fail(FailureUnknown)
		return
	}
	for index, request := range f.requests {
		request.owner.DeliverOutcome(WriteOutcome{CallIndex: request.callIndex, Reply: f.reply.Replies[index]})
	}
	f.release()
}

// Fail delivers failure for every op of the frame.
func (f *WriteFrame) Fail(failure storageapi.WriteFailure) {
	for _, request := range f.requests {
		request.owner.DeliverOutcome(WriteOutcome{CallIndex: request.callIndex, Failure: failure})
	}
	f.release()
}

func (f *WriteFrame) release() {
	clear(f.requests)
	f.requests = f.requests[:0]
	writeFrames.Put(f)
}

// WriteQueue holds the frames that wait for their rounds. The zero value is empty. It is not safe for concurrent use.
type WriteQueue struct {
	frames []heldFrame // In the order of their creation.
	// openFrames holds the element of frames that takes further requests, for each round that has one.
	openFrames map[roundKey]*WriteFrame
}

type roundKey struct {
	peer       *Peer
	unixNano   int64
	isEventual bool
}

type heldFrame struct {
	*WriteFrame
	key roundKey
}

// HoldCall adds a call with IsInRound to the frame of its round. Unless mayShare is set, the call gets a frame of its own.
func (q *WriteQueue) HoldCall(write *Write, call *WriteCall, owner WriteOwner, mayShare bool) {
	// A frame has one reply, so a request that may wait long at the origin would delay the others.
	mayShare = mayShare && !write.mayWaitAtOrigin()
	key := roundKey{call.Peer, call.SendAt.UnixNano(), write.batch.IsEventual}
	if frame := q.openFrames[key]; mayShare && frame != nil && len(frame.Body) < maxFrameBytes {
		frame.addRequest(write, call, owner)
		return
	}
	frame := NewWriteFrame(write, call, owner)
	q.frames = append(q.frames, heldFrame{frame, key})
	if q.openFrames == nil {
		q.openFrames = map[roundKey]*WriteFrame{}
	}
	if mayShare {
		q.openFrames[key] = frame
	}
}

// TakeDueFrames removes the frames whose rounds have begun and appends them to due. The driver calls
// RemoveAbandonedRequests on each. wakeAt is the earliest SendAt of the others, or zero if there are none.
func (q *WriteQueue) TakeDueFrames(due []*WriteFrame, now time.Time) (_ []*WriteFrame, wakeAt time.Time) {
	q.frames = slices.DeleteFunc(q.frames, func(frame heldFrame) bool {
		if frame.SendAt.After(now) {
			if wakeAt.IsZero() || frame.SendAt.Before(wakeAt) {
				wakeAt = frame.SendAt
			}
			return false
		}
		due = append(due, frame.WriteFrame)
		delete(q.openFrames, frame.key)
		return true
	})
	return due, wakeAt
}
