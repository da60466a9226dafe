package httpapi

import (
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/rpc/eventloop"
)

// A TCP proxy or a NAT is one host for many clients. These timeouts bound the delay that its slow clients cause for the others.
const (
	handshakeSlotTimeout = 50 * time.Millisecond
	// handshakeWaitTimeout is half of the clients' timeout of a read. It is doubled if each slot has had
	// minProgressCount handshakes meanwhile, which takes a client whose round trip is under 10 ms.
	handshakeWaitTimeout = 500 * time.Millisecond
	minProgressCount     = 50
)

// handshakeWindow is flow control for the TLS handshakes of one client host.
//
// A handshake costs a client as much as ten requests. A client that is busy with handshakes reads its responses late,
// finds no idle connection, and dials again. With few handshakes to complete at a time, it reads its responses instead.
type handshakeWindow struct {
	slots           chan struct{} // Has an element for each handshake that the host has yet to complete.
	closures        chan struct{} // Admits a waiting handshake that replaces a closed connection.
	startedCount    atomic.Int64  // The handshakes that have had a slot.
	connectionCount int           // Guarded by handshakeWindows.mutex.
}

// acquireSlot waits until the host may start a handshake. The caller must call release when that has ended.
func (w *handshakeWindow) acquireSlot() (release func()) {
	if !w.waitForSlot() {
		return func() {}
	}
	timer := time.AfterFunc(handshakeSlotTimeout, func() { <-w.slots })
	return func() {
		if timer.Stop() {
			<-w.slots
		}
	}
}

// waitForSlot reports whether the handshake has a slot. Otherwise it starts without one.
func (w *handshakeWindow) waitForSlot() bool {
	minCount, isSlow := w.startedCount.Load()+int64(minProgressCount*cap(w.slots)), make(chan struct{})
	defer time.AfterFunc(handshakeWaitTimeout, func() {
		if w.startedCount.Load() < minCount {
			close(isSlow)
		}
	}).Stop()
	select {
	case w.slots <- struct{}{}:
		w.startedCount.Add(1)
		return true
	case <-w.closures:
	case <-isSlow:
	case <-time.After(2 * handshakeWaitTimeout):
	}
	return false
}

// handshakeWindows holds the window of each host that has a connection. It is safe for concurrent use.
type handshakeWindows struct {
	mutex  sync.Mutex
	byHost map[string]*handshakeWindow
}

// addConnection returns the window of the host at the other end of socket. The caller must call remove when the connection is closed.
func (h *handshakeWindows) addConnection(socket eventloop.Conn) (window *handshakeWindow, remove func()) {
	host, _, _ := net.SplitHostPort(socket.RemoteAddr().String()) // A TCP address always has a port.
	h.mutex.Lock()
	defer h.mutex.Unlock()
	window = h.byHost[host]
	if window == nil {
		window = &handshakeWindow{slots: make(chan struct{}, computeWindowSize(socket)), closures: make(chan struct{})}
		h.byHost[host] = window
	}
	window.connectionCount++
	return window, func() {
		concurrency.TrySend(window.closures)
		h.mutex.Lock()
		defer h.mutex.Unlock()
		window.connectionCount--
		if window.connectionCount == 0 {
			delete(h.byHost, host)
		}
	}
}

// computeWindowSize allows one handshake for the host to compute, and one for each millisecond that they spend in the network.
func computeWindowSize(socket eventloop.Conn) int {
	roundTripTime, isKnown := socket.GetRoundTripTime()
	if !isKnown {
		return maxActiveRequests
	}
	return 1 + int(roundTripTime.Milliseconds())
}
