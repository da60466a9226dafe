package transport

import (
	"context"
	"errors"
	"sync"
)

// maxInlineBodySize is the largest body that is read on the event loop. Allocating a larger one can take milliseconds.
const maxInlineBodySize = 1 << 20

// maxLargeReplyReads keeps the memory for one query's large replies from growing with the number of nodes.
const maxLargeReplyReads = 4

// errReaderReplaced ends a goroutine's reading after another one has taken over the connection.
var errReaderReplaced = errors.New("the connection has another reader")

// receiver is the reading half of a connection.
type receiver struct {
	*session
	sender  *sender
	ctx     context.Context
	cancel  context.CancelCauseFunc
	receive func(frame) error
	// defersWrites makes the reader write the replies to all frames of one read together.
	defersWrites bool
	largeReads   chan struct{} // If set, a semaphore for the reads of bodies over maxInlineBodySize.
}

// runSession writes queued frames and passes received ones to receive, until the first error cancels ctx.
func (r *receiver) runSession() {
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() { r.stopSession(r.sender.writeBatches(r.ctx)) })
	r.runReader()
}

func (r *receiver) stopSession(err error) {
	// Across an injected partition, a node must not learn that the peer has closed its socket.
	r.link.WaitUntilReverseOpen(r.ctx.Done())
	r.cancel(err)
}

func (r *receiver) runReader() {
	var err error
	r.readerTask.Run(func() {
		for err == nil {
			err = r.receiveNext()
		}
	})
	if err != errReaderReplaced {
		r.stopSession(err)
	}
}

func (r *receiver) receiveNext() error {
	if r.defersWrites && !hasBufferedFrame(r.reader) {
		if err := r.sender.writeDeferred(r.ctx); err != nil {
			return err
		}
	}
	bodySize, err := peekBodySize(r.reader)
	if err != nil {
		return err
	}
	var received frame
	if bodySize <= maxInlineBodySize {
		received, err = readFrame(r.reader, MaxBodySize)
	} else {
		received, err = r.readLargeFrame()
	}
	if err != nil {
		return err
	}
	if r.defersWrites {
		r.sender.isDeferred.Store(true)
	}
	return r.receive(received)
}

func (r *receiver) readLargeFrame() (received frame, err error) {
	r.readerTask.RunBlocking(func() {
		if r.largeReads != nil {
			r.largeReads <- struct{}{}
			defer func() { <-r.largeReads }()
		}
		received, err = readFrame(r.reader, MaxBodySize)
	})
	return received, err
}
