package httpapi

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http/httptest"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/feeddb/feeddb/internal/rpc/eventloop"
	"github.com/prometheus/client_golang/prometheus"
)

type hostSocket struct {
	eventloop.Conn
	hostNumber    byte
	roundTripTime time.Duration
}

func (s hostSocket) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, s.hostNumber)} }

func (s hostSocket) GetRoundTripTime() (time.Duration, bool) { return s.roundTripTime, true }

func TestHandshakeWindowBoundsTheWait(t *testing.T) {
	const eventDelay = 7 * time.Millisecond
	for _, testCase := range []struct {
		name            string
		earlier, next   hostSocket
		incompleteCount int
		event           func(release, remove func())
		expectedWait    time.Duration
	}{
		{name: "another host", next: hostSocket{hostNumber: 1}, incompleteCount: 100},
		{name: "a distant host", earlier: hostSocket{roundTripTime: 70 * time.Millisecond}, incompleteCount: 70},
		{name: "a completed handshake", incompleteCount: 1, event: func(release, _ func()) { release() }, expectedWait: eventDelay},
		{name: "a closed connection", incompleteCount: 1, event: func(_, remove func()) { remove() }, expectedWait: eventDelay},
		{name: "a stalled handshake", incompleteCount: 1, expectedWait: handshakeSlotTimeout},
		{name: "many stalled handshakes", incompleteCount: 100, expectedWait: handshakeWaitTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			windows := handshakeWindows{byHost: map[string]*handshakeWindow{}}
			for range testCase.incompleteCount {
				window, remove := windows.addConnection(testCase.earlier)
				go func() {
					release, removeOnce := window.acquireSlot(), sync.OnceFunc(remove)
					time.Sleep(eventDelay)
					if testCase.event != nil {
						testCase.event(release, removeOnce)
					}
					time.Sleep(time.Minute)
					release()
					removeOnce()
				}()
			}
			synctest.Wait()
			start := time.Now()
			window, remove := windows.addConnection(testCase.next)
			window.acquireSlot()()
			if wait := time.Since(start); wait != testCase.expectedWait {
				t.Errorf("%s: waited %s, expected %s", testCase.name, wait, testCase.expectedWait)
			}
			remove()
			time.Sleep(time.Hour)
			synctest.Wait()
			if len(windows.byHost) > 0 {
				t.Errorf("%s: %d windows remain without a connection", testCase.name, len(windows.byHost))
			}
		})
	}
}

// unreadSocket is the socket of a client that is too busy to read. It reports the server's reply, and then blocks until resume is closed.
type unreadSocket struct {
	net.Conn
	replies chan<- struct{}
	resume  <-chan struct{}
}

func (s unreadSocket) Read(buffer []byte) (int, error) {
	_, _ = s.Conn.Read(buffer)
	s.replies <- struct{}{}
	<-s.resume
	return 0, net.ErrClosed
}

func TestBusyHostGetsOneHandshakeAtATime(t *testing.T) {
	const clientCount = 32
	loop := requireSuccess(eventloop.New(0))
	if loop == nil {
		t.Skip("the round-trip time is unknown without an event loop")
	}
	defer loop.Close()
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	server := New(Options{Loop: loop, TLS: certificateSource.TLS, Registry: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler)})
	listener := requireSuccess(net.Listen("tcp", "127.0.0.1:0"))
	go server.Serve(listener)
	defer server.Shutdown(context.Background())
	replies, start := make(chan struct{}), time.Now()
	for range clientCount {
		socket := requireSuccess(net.Dial("tcp", listener.Addr().String()))
		defer socket.Close()
		go tls.Client(unreadSocket{socket, replies, t.Context().Done()}, &tls.Config{ServerName: "127.0.0.1"}).Handshake()
	}
	for range clientCount {
		<-replies
	}
	server.hostWindows.mutex.Lock()
	defer server.hostWindows.mutex.Unlock()
	// The window is 1, unless this machine stalled during the first TCP handshake.
	size := cap(server.hostWindows.byHost["127.0.0.1"].slots)
	expected := min(time.Duration((clientCount-1)/size)*handshakeSlotTimeout, handshakeWaitTimeout)
	if elapsed := time.Since(start); elapsed < expected || size > 1+int(elapsed.Milliseconds()) {
		t.Errorf("%d incomplete handshakes were answered in %s with a window of %d, expected at least %s", clientCount, elapsed, size, expected)
	}
}

func TestDistantClientsOfAProxyCompleteHandshakesWithinTheirTimeout(t *testing.T) {
	const roundTripTime, clientTimeout = 75 * time.Millisecond, time.Second
	synctest.Test(t, func(t *testing.T) {
		windows := handshakeWindows{byHost: map[string]*handshakeWindow{}}
		var clients sync.WaitGroup
		for index := range 100 {
			window, _ := windows.addConnection(hostSocket{})
			clients.Go(func() {
				start := time.Now()
				defer window.acquireSlot()()
				time.Sleep(roundTripTime)
				if elapsed := time.Since(start) + 2*roundTripTime; elapsed > clientTimeout { // With TCP's handshake and the request.
					t.Errorf("client %d is answered after %s, expected at most %s", index, elapsed, clientTimeout)
				}
			})
			time.Sleep(20 * time.Millisecond)
		}
		clients.Wait()
	})
}
