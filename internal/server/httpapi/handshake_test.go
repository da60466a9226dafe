package httpapi

import (
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http/httptest"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/prometheus/client_golang/prometheus"
)

// Clients whose answers are late disconnect and dial again, so handshakes for closed connections would sustain the overload.
func TestHandshakesOfClosedConnectionsAreNotComputed(t *testing.T) {
	const clientCount = 100
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	var computedCount, refusedCount atomic.Int64
	config := &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		computedCount.Add(1)
		return &certificateSource.TLS.Certificates[0], nil
	}}
	server := New(Options{TLS: config, Registry: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler)})
	listener := requireSuccess(net.Listen("tcp", "127.0.0.1:0"))
	go server.Serve(listener)
	defer server.Shutdown(context.Background())
	func() { // On return, the clients disconnect, and then the slots are released.
		for range max(runtime.GOMAXPROCS(0)/2, 1) {
			defer server.handshakes.AcquireSlot()()
		}
		for range clientCount {
			socket := requireSuccess(net.Dial("tcp", listener.Addr().String()))
			defer socket.Close()
			go func() {
				if tls.Client(socket, &tls.Config{ServerName: "127.0.0.1"}).Handshake() != nil {
					refusedCount.Add(1)
				}
			}()
		}
		assertion.WaitUntil(t, 5*time.Minute, "each handshake is queued or refused", func() bool {
			return concurrency.CountThrottledTasks()+refusedCount.Load() >= clientCount
		})
		if count := computedCount.Load(); count > 0 {
			t.Fatalf("%d handshakes ran while every slot was held", count)
		}
	}()
	assertion.WaitUntil(t, 5*time.Minute, "no handshake is queued", func() bool { return concurrency.CountThrottledTasks() == 0 })
	if count := computedCount.Load(); count > clientCount/2 {
		t.Errorf("the server computed %d handshakes for %d closed connections", count, clientCount)
	}
}

// Each client sends one byte and then nothing. A slot that stayed held would deadlock the test.
func TestSlowClientsHoldNoHandshakeSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle := concurrency.NewThrottledQueue()
		for range runtime.GOMAXPROCS(0) + 1 {
			client, server := net.Pipe()
			t.Cleanup(func() { client.Close() })
			socket := &handshakeSocket{Conn: server, throttle: throttle, isClosedByPeer: func() bool { return false }}
			go client.Write([]byte{0})
			if _, err := socket.Read(make([]byte, 1)); err != nil {
				t.Fatal(err)
			}
			go socket.Read(make([]byte, 1))
		}
	})
}
