package storageapi

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
)

// MethodWriteFrame takes a WriteFrame and returns a WriteFrameReply. A node of 0.3.0 knows only MethodWrite.
const MethodWriteFrame = 21

// A region's busy routers all send their writes to a node in rounds, at multiples of an interval of the wall clock. The node then
// pushes and commits once for all of them. Clocks that differ cost only CPU and latency. These are the longest intervals.
const (
	MaxImmediateRoundInterval = 9 * time.Millisecond
	MaxEventualRoundInterval  = 80 * time.Millisecond
)

// WriteFrame carries the requests of one or more batches to their origin in one call.
// The origin admits, stamps and answers each request as if it had arrived alone.
type WriteFrame struct {
	// IsEventual is set if the reply need not wait until the region's top tiers and readers have the ops.
	IsEventual bool
	Requests   []WriteRequest
}

// WriteFrameHeaderSize is the length of the output of AppendWriteFrameHeader.
const WriteFrameHeaderSize = 1

// AppendWriteFrameHeader starts an encoded WriteFrame. Its encoded requests follow.
func AppendWriteFrameHeader(buffer []byte, isEventual bool) []byte {
	return codec.AppendBool(buffer, isEventual)
}

// AppendTo encodes the frame.
func (f *WriteFrame) AppendTo(buffer []byte) []byte {
	buffer = AppendWriteFrameHeader(buffer, f.IsEventual)
	for index := range f.Requests {
		buffer = f.Requests[index].AppendTo(buffer)
	}
	return buffer
}

// Decode replaces the frame with the encoded one.
func (f *WriteFrame) Decode(data []byte) error {
	reader := codec.NewReader(data)
	f.IsEventual, f.Requests = reader.Bounded(1) == 1, f.Requests[:0]
	for hasMore := true; hasMore; hasMore = reader.Err() == nil && reader.Len() > 0 {
		f.Requests = extendByOne(f.Requests)
		f.Requests[len(f.Requests)-1].read(reader)
	}
	return reader.Finish()
}

// DecodeSingleRequest replaces the frame with one that holds the body of a call of MethodWrite.
func (f *WriteFrame) DecodeSingleRequest(data []byte) error {
	f.IsEventual, f.Requests = false, extendByOne(f.Requests[:0])
	return f.Requests[0].Decode(data)
}

// WriteFrameReply holds the reply to each request of a WriteFrame, in order. With one request, it is encoded like its WriteReply.
type WriteFrameReply struct{ Replies []WriteReply }

// AppendTo encodes the reply.
func (r *WriteFrameReply) AppendTo(buffer []byte) []byte {
	for index := range r.Replies {
		buffer = r.Replies[index].AppendTo(buffer)
	}
	return buffer
}

// Decode replaces the reply with the encoded one. The new Replies share no memory with data or with copies of the previous ones.
func (r *WriteFrameReply) Decode(data []byte) error {
	reader := codec.NewReader(data)
	r.Replies = r.Replies[:0]
	for hasMore := true; hasMore; hasMore = reader.Err() == nil && reader.Len() > 0 {
		r.Replies = append(r.Replies, WriteReply{})
		r.Replies[len(r.Replies)-1].read(reader)
	}
	return reader.Finish()
}

// extendByOne keeps the content of the added element, so that its slices are reused.
func extendByOne[T any](elements []T) []T { return slices.Grow(elements, 1)[:len(elements)+1] }
