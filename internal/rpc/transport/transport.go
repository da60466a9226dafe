// Package transport carries calls and one-way messages between nodes over framed, multiplexed TCP.
//
// A node dials one connection for each (peer, class) on first use, and replies return on that connection.
// Sending never blocks: frames join a bounded queue, and those that accumulate between two writes share one.
// As with any TCP connection, a frame sent into a short partition can arrive after its call has timed
// out. docs/formats/wire.md describes the protocol.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/rpc/eventloop"
	"github.com/feeddb/feeddb/internal/rpc/fault"
)

// Class selects one of the connections to a peer, so that one kind of traffic never queues behind another.
type Class uint8

// The classes.
const (
	ClassQuery Class = iota
	ClassWrite
	ClassReplication
	ClassBulk
	ClassControl
	classCount
)

// QueryLaneCount is the number of connections of ClassQuery that a node can open to one peer.
const QueryLaneCount = 32

// SelectQueryLane returns a class to send on that has its own connection, so that a lost packet on
// one lane does not delay the others. Lane 0 is ClassQuery, which is also how the peer sees every lane.
func SelectQueryLane(lane uint8) Class {
	if lane == 0 {
		return ClassQuery
	}
	return classCount + Class(lane) - 1
}

func (c Class) String() string {
	return [classCount]string{"query", "write", "replication", "bulk", "control"}[c]
}

// Method selects a handler. The constants live with their protocol:
// 1-31 storageapi, 32-63 replication, 64-95 meta and membership, 96 and above others.
type Method = uint8

var (
	// ErrNotSent is wrapped by every error after which the peer's handler has not seen the message and never will.
	ErrNotSent = errors.New("not sent")
	// ErrTimeout is wrapped when a call's timeout expires.
	ErrTimeout = fmt.Errorf("no reply: %w", context.DeadlineExceeded)
	// ErrQueueFull is wrapped when a connection holds too many unsent bytes or unanswered calls.
	ErrQueueFull = errors.New("connection queue is full")
	// ErrClosed is wrapped after Close.
	ErrClosed = errors.New("transport is closed")
)

// RemoteError is the error that a handler passed to Request.ReplyError.
type RemoteError struct{ Message string }

func (e *RemoteError) Error() string { return e.Message }

// Options configures a Transport.
type Options struct {
	Self shardmap.Node
	// Cluster is the cluster's name. Nodes with different names refuse each other's connections.
	Cluster string
	// GetIdentity returns this node's current Identity, which is immutable. It is called for each frame.
	// If it is nil, the transport checks no Identity and sends none.
	GetIdentity func() *Identity
	// UnrestrictedMethods are served even to a caller whose op format is below Identity.MinOpFormat.
	UnrestrictedMethods []Method
	// ListenAddress defaults to Self.Address.
	ListenAddress string
	// Resolve returns a peer's address and region. It is called on every dial, on a goroutine of the transport.
	Resolve func(shardmap.NodeID) (shardmap.Node, bool)
	// Loop, if set, runs the dialed connections of queries and writes, and so the done functions of their calls.
	Loop *eventloop.Loop
	// StorageLoop, if set, runs the accepted connections of writes and all those of replication, and so their handlers.
	StorageLoop *eventloop.Loop
	// GetTLS, if set, returns the configuration for either end of a new connection, or nil for plain text.
	// A peer's certificate must hold its node id as a DNS name.
	GetTLS   func() *tls.Config
	Faults   *fault.Injector       // Optional.
	Logger   *slog.Logger          // Optional.
	Registry prometheus.Registerer // Optional.
}

// Transport is one node's endpoint. It is safe for concurrent use.
type Transport struct {
	options         Options
	listener        net.Listener
	metrics         *metrics
	largeReplyReads chan struct{} // Holds an element for each large reply to a query that is being read.
	heldReplies     heldReplies
	handlers        [256]atomic.Pointer[handler]
	peers           sync.Map // From shardmap.NodeID to *peer.
	inbound         sync.Map // A set of *inboundConnection.
	refusals        sync.Map // From shardmap.NodeID to the text of the last refusal that was logged.

	ctx        context.Context // The parent of every connection's context.
	cancel     context.CancelCauseFunc
	closeMutex sync.Mutex // Orders goroutines.Go before goroutines.Wait.
	goroutines sync.WaitGroup
}

// peer holds the newest outbound connection of each class and query lane.
type peer [classLargeQuery + 1]atomic.Pointer[outboundConnection]

// New binds the listen address. The transport can send at once, and accepts connections after Start.
func New(options Options) (*Transport, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.ListenAddress == "" {
		options.ListenAddress = options.Self.Address
	}
	if options.ListenAddress == "" {
		return nil, fmt.Errorf("node %s has no listen address", options.Self.ID)
	}
	listener, err := net.Listen("tcp", options.ListenAddress)
	if err != nil {
		return nil, fmt.Errorf("listen for other nodes: %w", err)
	}
	t := &Transport{options: options, listener: listener, metrics: newMetrics(options.Registry), largeReplyReads: make(chan struct{}, maxLargeReplyReads)}
	t.ctx, t.cancel = context.WithCancelCause(context.Background())
	t.Handle(methodFetch, t.heldReplies.handleFetch)
	t.startGoroutine(t.monitorConnections)
	return t, nil
}

// Address returns the bound listen address.
func (t *Transport) Address() string { return t.listener.Addr().String() }

// ResolveNode calls Options.Resolve.
func (t *Transport) ResolveNode(id shardmap.NodeID) (shardmap.Node, bool) {
	return t.options.Resolve(id)
}

// Start begins to accept connections.
func (t *Transport) Start() { t.startGoroutine(t.acceptConnections) }

// Close closes every connection, fails the pending calls and waits for running handlers.
func (t *Transport) Close() error {
	t.closeMutex.Lock()
	t.cancel(ErrClosed)
	t.closeMutex.Unlock()
	err := t.listener.Close()
	t.goroutines.Wait()
	if errors.Is(err, net.ErrClosed) {
		return nil
	}
	return err
}

// startGoroutine runs task on a new goroutine, for which Close waits unless it has already begun.
func (t *Transport) startGoroutine(task func()) {
	t.closeMutex.Lock()
	defer t.closeMutex.Unlock()
	if t.ctx.Err() != nil {
		go task()
		return
	}
	t.goroutines.Go(task)
}

// Handle registers the handler of method. It runs on the connection's reader, in the order of arrival,
// and must not block, except on ClassBulk, where blocking applies backpressure. On ClassQuery it may compute
// a short reply: those to the calls of one read share a write. It calls ReleaseReader before longer work.
func (t *Transport) Handle(method Method, handle func(*Request)) {
	t.handlers[method].Store(&handler{handle: handle})
}

type handler struct {
	handle   func(*Request)
	hasParts bool
}

// Send queues a copy of body as a one-way message. Messages of one class arrive in order while the
// connection lasts; any may be lost. Every error wraps ErrNotSent.
func (t *Transport) Send(to shardmap.NodeID, class Class, method Method, body []byte) error {
	return t.getConnection(to, class).sendMessage(method, body)
}

// Go starts a call with a copy of body. done runs exactly once, never on the caller's stack, and must not
// block. It owns reply, and may pass it to Release. A timeout that is not positive has already expired.
func (t *Transport) Go(to shardmap.NodeID, class Class, method Method, body []byte, timeout time.Duration, done func(reply []byte, err error)) {
	t.GoAt(time.Now(), to, class, method, body, timeout, done)
}

// GoAt is Go for a call that the caller decided to send at sentAt. The age of the peer's
// Request.Received counts from then, so it includes a pause of this process after the decision.
func (t *Transport) GoAt(sentAt time.Time, to shardmap.NodeID, class Class, method Method, body []byte, timeout time.Duration, done func(reply []byte, err error)) {
	if _, err := t.getConnection(to, class.selectConnection(body)).startCall(sentAt.Sub(processStart), body, timeout, pendingCall{method: method, done: done}); err != nil {
		go done(nil, err)
	}
}

// Call sends body and waits for the reply or for the end of ctx.
func (t *Transport) Call(ctx context.Context, to shardmap.NodeID, class Class, method Method, body []byte) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, newNotSentError(to, err)
	}
	var reply []byte
	finished := make(chan error, 1)
	connection := t.getConnection(to, class.selectConnection(body))
	callID, err := connection.startCall(readClock(), body, maxTimeout, pendingCall{method: method, done: func(received []byte, err error) {
		reply = received
		finished <- err
	}})
	if err != nil {
		return nil, err
	}
	select {
	case err = <-finished:
	case <-ctx.Done():
		connection.cancelCall(callID, ctx.Err())
		err = <-finished
	}
	return reply, err
}

// getConnection returns the connection to use, and starts a dial if one is due. A connection whose dial
// has failed is returned for redialInterval, so that calls to a dead peer fail without a system call.
func (t *Transport) getConnection(to shardmap.NodeID, class Class) *outboundConnection {
	entry, found := t.peers.Load(to)
	if !found {
		entry, _ = t.peers.LoadOrStore(to, new(peer))
	}
	slot := &entry.(*peer)[class]
	current := slot.Load()
	if current != nil && !current.isReplaceable() {
		return current
	}
	replacement := newOutboundConnection(t, to, class)
	if !slot.CompareAndSwap(current, replacement) {
		replacement.cancel(nil)
		return slot.Load()
	}
	if current != nil {
		replacement.loggedFailure.Store(current.loggedFailure.Load())
	}
	t.startGoroutine(replacement.run)
	return replacement
}

// allowRedial ends the wait after failed dials to a peer that has shown itself to be up.
func (t *Transport) allowRedial(id shardmap.NodeID) {
	if entry, found := t.peers.Load(id); found {
		entry.(*peer).visitConnections((*outboundConnection).allowRedial)
	}
}

func (p *peer) visitConnections(visit func(*outboundConnection)) {
	for class := range p {
		if connection := p[class].Load(); connection != nil {
			visit(connection)
		}
	}
}

func newNotSentError(to shardmap.NodeID, cause error) error {
	return fmt.Errorf("%w to %s: %w", ErrNotSent, to, cause)
}

var processStart = time.Now()

// readClock returns the monotonic time since the process started.
func readClock() time.Duration { return time.Since(processStart) }
