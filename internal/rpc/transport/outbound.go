package transport

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

const (
	maxPendingCalls = 1 << 16
	// maxTimeout stands for no timeout, and cannot overflow when added to readClock.
	maxTimeout = 100 * 365 * 24 * time.Hour
	// minExpiryInterval bounds how often the pending calls are scanned.
	minExpiryInterval = time.Millisecond
	redialInterval    = 50 * time.Millisecond
)

type pendingCall struct {
	method   Method
	deadline time.Duration // By readClock.
	done     func(reply []byte, err error)
	parts    PartReceiver // Set instead of done.
}

func (c *pendingCall) acceptsAnswer(kind frameKind) bool {
	return kind == kindError || kind == kindRefusal || kind.isPart() == (c.parts != nil)
}

func (c *pendingCall) fail(err error) {
	if c.parts != nil {
		c.parts.HandleFailure(err)
	} else {
		c.done(nil, err)
	}
}

// outboundConnection is the dialing end of one connection. It is dialing, then established, then closed,
// and is never reused.
type outboundConnection struct {
	transport *Transport
	to        shardmap.NodeID
	class     Class
	ctx       context.Context
	cancel    context.CancelCauseFunc
	peer      Identity // Set by the handshake.

	// replaceTime is 0 until the connection closes, then the readClock time from which it may be replaced.
	replaceTime atomic.Int64
	// loggedFailure is set while the peer's failure has been logged and no later dial has succeeded.
	loggedFailure atomic.Bool

	mutex        sync.Mutex
	sender       *sender // nil until the handshake has succeeded.
	backlog      []frame // Frames that wait for the handshake.
	backlogBytes int
	closedError  error // Returned for new frames once the connection is closed.
	// Invariant: whoever removes a call from pending runs its done function.
	pending    map[uint64]pendingCall
	lastCallID uint64
	// One timer serves all calls. Invariant: if pending is not empty, the timer fires at expiryTime,
	// at most minExpiryInterval after the earliest deadline. expiryTime is 0 while the timer is not set.
	expiryTimer *time.Timer
	expiryTime  time.Duration
	// silentTicks is 0 if a frame has arrived since the last one was sent. Otherwise it counts monitor ticks from 1.
	silentTicks int
}

func newOutboundConnection(t *Transport, to shardmap.NodeID, class Class) *outboundConnection {
	c := &outboundConnection{transport: t, to: to, class: class, pending: map[uint64]pendingCall{}}
	if class.isQuery() {
		c.class = ClassQuery
		if class != classLargeQuery {
			c.lastCallID = acceptsTicketFlag
		}
	}
	c.ctx, c.cancel = context.WithCancelCause(t.ctx)
	return c
}

func (c *outboundConnection) isReplaceable() bool {
	replaceTime := c.replaceTime.Load()
	return replaceTime != 0 && int64(readClock()) >= replaceTime
}

func (c *outboundConnection) allowRedial() {
	if c.replaceTime.Load() != 0 {
		c.replaceTime.Store(int64(readClock()))
	}
}

func (c *outboundConnection) run() {
	dialed, err := c.transport.dialSession(c.ctx, c.to, c.class)
	if err != nil {
		c.cancel(err)
		c.finish(redialInterval)
		return
	}
	if c.loggedFailure.Swap(false) {
		c.transport.options.Logger.Info("peer connection restored", "peer", c.to, "class", c.class.String())
	}
	sender := c.transport.newSender(dialed)
	c.peer = dialed.peer
	c.flushBacklog(sender, c.transport.newOpeningFrame())
	sender.metrics.connections.Inc()
	replies := &receiver{session: dialed, sender: sender, ctx: c.ctx, cancel: c.cancel, receive: c.receiveFrame}
	if dialed.hello.class == ClassQuery {
		replies.largeReads = c.transport.largeReplyReads
	}
	replies.runSession()
	sender.metrics.connections.Dec()
	c.finish(0)
}

// flushBacklog makes the connection established. Calls that have already failed with ErrNotSent are left out.
func (c *outboundConnection) flushBacklog(sender *sender, opening frame) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sender = sender
	_ = c.enqueueLocked(opening)
	for _, queued := range c.backlog {
		if _, isPending := c.pending[queued.callID]; isPending || queued.kind == kindMessage {
			if err := c.enqueueLocked(queued); err != nil {
				c.cancel(ErrQueueFull)
				break
			}
		}
	}
	c.backlog = nil
}

// finish makes the connection closed and fails its pending calls.
func (c *outboundConnection) finish(redialDelay time.Duration) {
	cause := context.Cause(c.ctx)
	if !errors.Is(cause, ErrClosed) {
		c.transport.metrics.classes[c.class].failures.Inc()
		if !c.loggedFailure.Swap(true) {
			c.transport.options.Logger.Warn("peer connection failed", "peer", c.to, "class", c.class.String(), "error", cause)
		}
	}
	c.mutex.Lock()
	c.closedError = newNotSentError(c.to, cause)
	c.replaceTime.Store(int64(readClock() + redialDelay))
	pending, err := c.pending, c.wrapCallErrorLocked(cause)
	c.pending, c.backlog, c.sender = nil, nil, nil
	if c.expiryTimer != nil {
		c.expiryTimer.Stop()
	}
	c.mutex.Unlock()
	for _, call := range pending {
		call.fail(err)
	}
}

// wrapCallErrorLocked returns the error of calls that are removed from pending in the same critical section.
func (c *outboundConnection) wrapCallErrorLocked(cause error) error {
	if c.sender == nil {
		return newNotSentError(c.to, cause)
	}
	return fmt.Errorf("call to %s: %w", c.to, cause)
}

func (c *outboundConnection) enqueueLocked(outgoing frame) error {
	if c.closedError != nil {
		return c.closedError
	}
	err := checkBodySize(outgoing.body)
	switch {
	case err != nil:
	case c.sender != nil:
		c.silentTicks = max(c.silentTicks, 1)
		err = c.sender.enqueueFrame(outgoing)
	case c.backlogBytes >= maxQueuedBytes:
		return c.recordOverflow()
	default:
		queued := frame{kind: outgoing.kind, method: outgoing.method, callID: outgoing.callID, sendTime: outgoing.sendTime, body: codec.AppendRaw(nil, outgoing.body)}
		c.backlog = append(c.backlog, queued)
		c.backlogBytes += outgoing.size()
	}
	if err != nil {
		return newNotSentError(c.to, err)
	}
	return nil
}

func (c *outboundConnection) recordOverflow() error {
	c.transport.metrics.classes[c.class].overflows.Inc()
	return newNotSentError(c.to, ErrQueueFull)
}

func (c *outboundConnection) sendMessage(method Method, body []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.enqueueLocked(frame{kind: kindMessage, method: method, sendTime: readClock(), body: body})
}

// startCall queues a call. After an error, which always wraps ErrNotSent, pending gets no outcome.
func (c *outboundConnection) startCall(now time.Duration, body []byte, timeout time.Duration, pending pendingCall) (uint64, error) {
	if timeout <= 0 {
		return 0, newNotSentError(c.to, ErrTimeout)
	}
	timeout = min(timeout, maxTimeout)
	call := frame{kind: kindCall, method: pending.method, sendTime: now, body: body}
	call.copyLargeBody()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.pending) >= maxPendingCalls {
		return 0, c.recordOverflow()
	}
	c.lastCallID++
	call.callID = c.lastCallID
	if err := c.enqueueLocked(call); err != nil {
		return 0, err
	}
	pending.deadline = now + timeout
	c.pending[c.lastCallID] = pending
	if c.expiryTime == 0 || now+timeout < c.expiryTime {
		c.scheduleExpiryLocked(now, timeout)
	}
	return c.lastCallID, nil
}

func (c *outboundConnection) scheduleExpiryLocked(now, delay time.Duration) {
	c.expiryTime = now + delay
	if c.expiryTimer == nil {
		c.expiryTimer = time.AfterFunc(delay, c.expireCalls)
	} else {
		c.expiryTimer.Reset(delay)
	}
}

func (c *outboundConnection) expireCalls() {
	var expired []pendingCall
	var err error
	c.mutex.Lock()
	now, nextDelay := readClock(), maxTimeout
	for callID, call := range c.pending {
		if call.deadline <= now {
			expired = append(expired, call)
			delete(c.pending, callID)
		} else {
			nextDelay = min(nextDelay, call.deadline-now)
		}
	}
	c.expiryTime = 0
	if len(c.pending) > 0 {
		c.scheduleExpiryLocked(now, max(nextDelay, minExpiryInterval))
	}
	if len(expired) > 0 {
		err = c.wrapCallErrorLocked(ErrTimeout)
	}
	c.mutex.Unlock()
	for _, call := range expired {
		call.fail(err)
	}
}

// cancelCall fails a call with cause, unless it has already completed.
func (c *outboundConnection) cancelCall(callID uint64, cause error) {
	c.mutex.Lock()
	call, isPending := c.pending[callID]
	delete(c.pending, callID)
	err := c.wrapCallErrorLocked(cause)
	c.mutex.Unlock()
	if isPending {
		call.fail(err)
	}
}

func (c *outboundConnection) receiveFrame(received frame) error {
	if received.kind < kindReply || received.kind == kindHeartbeat && received.callID != 0 {
		return newFrameKindError(received.kind)
	}
	if err := c.transport.checkCluster(c.to, &c.peer); err != nil {
		return err
	}
	c.mutex.Lock()
	c.silentTicks = 0
	call, isPending := c.pending[received.callID]
	if isPending && !call.acceptsAnswer(received.kind) {
		c.mutex.Unlock()
		return newFrameKindError(received.kind)
	}
	if received.kind != kindPart {
		delete(c.pending, received.callID)
	}
	if len(c.pending) == 0 && c.expiryTime != 0 { // Firing for nothing would wake a thread.
		c.expiryTimer.Stop()
		c.expiryTime = 0
	}
	c.mutex.Unlock()
	switch {
	case received.kind.isPart():
		call.receivePart(&received)
	case received.kind == kindTicket:
		c.fetchReply(received.body, call)
	case !isPending:
		Release(received.body)
	case received.kind == kindReply:
		if err := c.checkReply(call.method); err != nil {
			Release(received.body)
			call.fail(err)
		} else {
			call.done(received.body, nil)
		}
	case received.kind == kindError:
		call.fail(&RemoteError{Message: string(received.body)})
	default:
		call.fail(newNotSentError(c.to, errors.New(string(received.body))))
	}
	return nil
}
