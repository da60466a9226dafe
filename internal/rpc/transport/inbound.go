package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/descriptors"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

const (
	acceptRetryInterval = 100 * time.Millisecond
	// maxInlineRequestSize is the largest body whose handler runs on the connection's loop.
	maxInlineRequestSize = 64 << 10
)

// Request is a received call or one-way message.
type Request struct {
	From shardmap.NodeID
	// Body belongs to the handler until Reply or ReplyError, and in a one-way message until Recycle.
	Body []byte
	// Received is when the request would have arrived at the connection's usual transit time. Its age
	// therefore includes time in the sender's queue, in a partition, and in the socket while this node was paused.
	Received time.Time
	// ReaderDelay is how long the connection's reader has handled earlier requests without catching up.
	ReaderDelay time.Duration

	connection *inboundConnection // nil in a one-way message, and after the reply.
	callID     uint64
	buffer     []byte             // The original Body.
	reader     *inboundConnection // Set while the handler's goroutine is the connection's reader.
}

// ReleaseReader lets a new goroutine read the connection, so that the handler delays no other call.
// Only the handler may call it, before it returns.
func (r *Request) ReleaseReader() {
	if c := r.reader; c != nil {
		r.reader = nil
		c.isInHandler.Store(false)
		c.sender.endDeferral()
		c.transport.startGoroutine(func() {
			concurrency.GrowStack()
			c.runReader()
		})
	}
}

// Recycle ends the use of a one-way message, or of a call that has been answered, and of its Body. Memory that was used
// a moment ago is in the processor's caches, and new memory is not. Only the handler may call it, as its last use of r.
func (r *Request) Recycle() {
	Release(r.buffer)
	r.buffer = nil
	if r.reader != nil {
		r.reader.spareRequest = r
	}
}

// Reply answers the call with a copy of body, which may alias Body. Any goroutine may call it.
// It does nothing for a one-way message or a call that has been answered.
func (r *Request) Reply(body []byte) { r.ReplyAndNotify(body, nil) }

// ReplyAndNotify is Reply. For a body of over 256 KiB it calls onSent once that is written or discarded,
// unless the connection stalls or closes with the body in its queue.
func (r *Request) ReplyAndNotify(body []byte, onSent func()) {
	reply := frame{kind: kindReply, body: body, onSent: onSent}
	if err := checkBodySize(body); err != nil {
		reply.notifyDiscarded()
		r.ReplyError(fmt.Errorf("reply: %w", err))
		return
	}
	r.sendFrame(reply)
}

// ReplyError is Reply for a failure. The caller receives a *RemoteError with the text of err.
func (r *Request) ReplyError(err error) { r.sendReply(kindError, []byte(err.Error())) }

func (r *Request) sendReply(kind frameKind, body []byte) { r.sendFrame(frame{kind: kind, body: body}) }

func (r *Request) sendFrame(reply frame) {
	if r.connection == nil {
		reply.notifyDiscarded()
		return
	}
	reply.callID = r.callID
	r.connection.sendFrame(reply)
	Release(r.buffer)
	r.connection, r.Body, r.buffer = nil, nil, nil
}

// inboundConnection is the accepting end of one connection.
type inboundConnection struct {
	transport *Transport
	receiver
	// Used only by the reader.
	transit      transitEstimator
	hasBacklog   bool // More input was buffered behind the previous frame.
	backlogStart time.Time
	isIdentified bool
	spareRequest *Request

	// needsHeartbeat is set if a frame has arrived since the last one was sent.
	needsHeartbeat atomic.Bool
	isInHandler    atomic.Bool
}

func (t *Transport) acceptConnections() {
	gate := descriptors.Gate{Reserve: descriptors.ReserveForFiles, Logger: t.options.Logger}
	for {
		socket, err := t.listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			t.options.Logger.Warn("accept failed", "error", err)
			time.Sleep(acceptRetryInterval)
			continue
		}
		if !gate.AdmitConnection() {
			_ = socket.Close()
			continue
		}
		t.startGoroutine(func() { t.serveConnection(socket) })
	}
}

func (t *Transport) serveConnection(socket net.Conn) {
	ctx, cancel := context.WithCancelCause(t.ctx)
	defer cancel(nil)
	accepted, err := t.acceptSession(ctx, socket)
	if err != nil {
		if ctx.Err() == nil && !errors.Is(err, io.EOF) {
			t.options.Logger.Warn("inbound handshake failed", "remote_address", socket.RemoteAddr().String(), "error", err)
		}
		return
	}
	t.allowRedial(accepted.hello.from)
	connection := &inboundConnection{transport: t}
	connection.receiver = receiver{
		session: accepted, sender: t.newSender(accepted), ctx: ctx, cancel: cancel,
		receive: connection.receiveFrame, defersWrites: accepted.hello.class == ClassQuery,
	}
	t.inbound.Store(connection, nil)
	defer t.inbound.Delete(connection)
	connection.runSession()
}

// sendFrame closes the connection if the queue is full, so that the peer's calls fail instead of waiting.
func (c *inboundConnection) sendFrame(outgoing frame) {
	outgoing.copyLargeBody()
	if len(outgoing.body) > maxInlineBodySize && outgoing.callID&acceptsTicketFlag != 0 {
		outgoing = c.transport.heldReplies.replaceWithTicket(outgoing)
	}
	c.needsHeartbeat.Store(false)
	err := c.sender.enqueueFrame(outgoing)
	if err == nil {
		return
	}
	outgoing.notifyDiscarded()
	if c.sender.isLargeReply(&outgoing) {
		err = c.sender.enqueueFrame(frame{kind: kindError, callID: outgoing.callID, body: []byte(err.Error())})
	}
	if err != nil {
		c.cancel(err)
	}
}

func (c *inboundConnection) receiveFrame(received frame) error {
	hello := &c.hello
	now := time.Now()
	excessTransit := c.transit.recordFrame(received.sendTime, now.Sub(processStart))
	if err := c.admitFrame(received); err != nil {
		return err
	}
	if !c.hasBacklog {
		c.backlogStart = now
	}
	c.hasBacklog = c.reader.Buffered() > 0
	request := c.spareRequest
	if c.spareRequest = nil; request == nil {
		request = new(Request)
	}
	*request = Request{From: hello.from, Body: received.body, buffer: received.body, Received: now.Add(-excessTransit), ReaderDelay: now.Sub(c.backlogStart)}
	c.needsHeartbeat.Store(true)
	switch received.kind {
	case kindHeartbeat, kindHello:
		return nil
	case kindMessage:
	case kindCall:
		request.connection, request.callID = c, received.callID
	default:
		return newFrameKindError(received.kind)
	}
	if err := c.checkMethod(&received); err != nil {
		request.sendReply(kindRefusal, []byte(err.Error()))
		return nil
	}
	handler := c.transport.handlers[received.method].Load()
	if handler == nil {
		request.sendReply(kindRefusal, fmt.Appendf(nil, "method %d has no handler", received.method))
		return nil
	}
	if hello.class == ClassQuery && !handler.hasParts {
		if stall := c.transport.SampleStall(); stall > 0 {
			time.AfterFunc(stall, func() { handler.handle(request) })
			return nil
		}
	}
	c.isInHandler.Store(true)
	request.reader = c
	if len(request.Body) <= maxInlineRequestSize {
		handler.handle(request)
	} else {
		c.readerTask.RunBlocking(func() { handler.handle(request) })
	}
	if request.reader == nil {
		return errReaderReplaced
	}
	c.isInHandler.Store(false)
	return nil
}
