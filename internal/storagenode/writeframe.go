package storagenode

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/rpc/transport"
)

// pendingFrame holds the buffers of one call of storageapi.MethodWriteFrame or storageapi.MethodWrite.
// Its writes are independent of each other, and it is answered once all of them have finished.
type pendingFrame struct {
	storageapi.WriteFrame
	node   *Node
	call   *transport.Request
	writes []*pendingWrite // Indexed like Requests. Further elements are spare.
	// unfinishedCount counts the unfinished writes, plus 1 until the handler has started all of them.
	unfinishedCount atomic.Int32
	encoded         []byte
}

var pendingFramePool = sync.Pool{New: func() any { return new(pendingFrame) }}

// newWriteHandler returns the handler of a method whose body decode reads.
func (n *Node) newWriteHandler(decode func(*storageapi.WriteFrame, []byte) error) func(*transport.Request) {
	return func(call *transport.Request) {
		frame := pendingFramePool.Get().(*pendingFrame)
		if err := decode(&frame.WriteFrame, call.Body); err != nil {
			call.ReplyError(err)
			return
		}
		frame.node, frame.call = n, call
		frame.unfinishedCount.Store(int32(len(frame.Requests)) + 1)
		for len(frame.writes) < len(frame.Requests) {
			frame.writes = append(frame.writes, &pendingWrite{frame: frame})
		}
		for index := range frame.Requests {
			n.startWrite(frame.writes[index], &frame.Requests[index])
		}
		n.advanceFrame(frame)
	}
}

// advanceFrame decrements unfinishedCount, and replies once that is 0.
func (n *Node) advanceFrame(frame *pendingFrame) {
	if frame.unfinishedCount.Add(-1) > 0 {
		return
	}
	if frame.IsEventual || n.options.BeforeWriteReply == nil {
		frame.reply()
		return
	}
	var applied application
	for _, pending := range frame.writes[:len(frame.Requests)] {
		applied.collections = applied.collections.Union(pending.collections)
		if pending.appliedAt.After(applied.finishedAt) {
			applied.finishedAt = pending.appliedAt
		}
	}
	n.options.BeforeWriteReply(applied.collections, applied.finishedAt, frame.reply)
}

func (f *pendingFrame) reply() {
	f.encoded = f.encoded[:0]
	for _, pending := range f.writes[:len(f.Requests)] {
		pending.write.Reply.ViewerCopy = f.node.checkViewerCopy(pending)
		f.encoded = pending.write.Reply.AppendTo(f.encoded)
	}
	if len(f.Requests) == 1 && f.writes[0].err != nil { // An error would fail the other requests too.
		f.call.ReplyError(f.writes[0].err)
	} else {
		f.call.Reply(f.encoded)
	}
	f.call = nil
	pendingFramePool.Put(f)
}

// application describes the immediate writes of one live batch. It is guarded by Node.mutex.
type application struct {
	collections schema.CollectionSet
	finishedAt  time.Time // When the store had applied the batch, or zero.
}
