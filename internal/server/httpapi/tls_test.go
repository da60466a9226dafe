package httpapi

import (
	"bufio"
	"context"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/rpc/eventloop"
	"github.com/prometheus/client_golang/prometheus"
)

// splittingConnection sends each write in two parts, so that the server reads incomplete TLS records.
type splittingConnection struct{ net.Conn }

func (c splittingConnection) Write(data []byte) (int, error) {
	if _, err := c.Conn.Write(data[:len(data)/2]); err != nil {
		return 0, err
	}
	time.Sleep(2 * time.Millisecond)
	count, err := c.Conn.Write(data[len(data)/2:])
	return len(data)/2 + count, err
}

// dialTLSServer starts a Server without a router, and connects to it.
func dialTLSServer(t *testing.T, loop *eventloop.Loop) *tls.Conn {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	server := New(Options{Loop: loop, TLS: certificateSource.TLS, Registry: prometheus.NewRegistry(), Logger: slog.New(slog.DiscardHandler)})
	listener := requireSuccess(net.Listen("tcp", "127.0.0.1:0"))
	go server.Serve(listener)
	socket := requireSuccess(net.Dial("tcp", listener.Addr().String()))
	t.Cleanup(func() {
		socket.Close()
		requireSuccess(0, server.Shutdown(context.Background()))
		loop.Close()
	})
	requireSuccess(0, socket.SetDeadline(time.Now().Add(30*time.Second)))
	config := certificateSource.Client().Transport.(*http.Transport).TLSClientConfig
	return tls.Client(splittingConnection{socket}, &tls.Config{RootCAs: config.RootCAs, ServerName: "127.0.0.1"})
}

func TestSplitTLSRecordsAreAnsweredUntilHalfClose(t *testing.T) {
	for name, loop := range map[string]*eventloop.Loop{"event loop": requireSuccess(eventloop.New(0)), "goroutines": nil} {
		t.Run(name, func(t *testing.T) {
			client := dialTLSServer(t, loop)
			reader, requestCounts := bufio.NewReader(client), []int{1, 2, 200, 1, 100}
			for index, requestCount := range requestCounts {
				requireSuccess(io.WriteString(client, strings.Repeat("GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n", requestCount)))
				if index == len(requestCounts)-1 {
					requireSuccess(0, client.CloseWrite())
				}
				for number := range requestCount {
					response, err := http.ReadResponse(reader, nil)
					if err != nil || response.StatusCode != http.StatusOK {
						t.Fatalf("response %d of %d = %+v with error %v, expected status 200", number, requestCount, response, err)
					}
					requireSuccess(io.Copy(io.Discard, response.Body))
				}
			}
			if _, err := reader.ReadByte(); err != io.EOF {
				t.Errorf("read error after the last response = %v, expected EOF", err)
			}
		})
	}
}
