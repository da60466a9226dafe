package httpapi

import (
	"net"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/rpc/eventloop"
)

// A TCP proxy or a NAT is one host for many clients. These timeouts bound the delay that its slow clients cause for the others.
const (
	handshakeSlotTimeout = 50 * time.Millisecond
	handshakeWaitTimeout = time.Second
)

// handshakeWindow is flow control for the TLS handshakes of one client host.
//
// A handshake costs a client as much as ten requests. A client that is busy with handshakes reads its responses late,
// finds no idle connection, and dials again. With few handshakes to complete at a time, it reads its responses instead.
type handshakeWindow struct {
	slots           chan struct{} // Has an element for each handshake that the host has yet to complete.
	closures        chan struct{} // Admits a waiting handshake that replaces a closed connection.
	connectionCount int           // Guarded by handshakeWindows.mutex.
}

// acquireSlot waits until the host may start a handshake. The caller must call release when that has ended.
func (w *handshakeWindow) acquireSlot() (release func()) {
	select {
	case <-w.closures:
		return func() {}
	case <-time.After(handshakeWaitTimeout):
		return func() {}
	case w.slots <- struct{}{}:
	}
	timer := time.AfterFunc(handshakeSlotTimeout, func() { <-w.slots })
	return func() {
		if timer.Stop() {
			<-w.slots
		}
	}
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
