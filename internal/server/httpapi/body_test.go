package httpapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/rpc/eventloop"
	"github.com/feeddb/feeddb/internal/server/endpoint"
	"github.com/feeddb/feeddb/internal/server/security"
)

func (c rawClient) sendWriteHeader(bodyBytes int, extraHeaders string) {
	requireSuccess(fmt.Fprintf(c, "POST /v1/write HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n%s\r\n", bodyBytes, extraHeaders))
}

func (c rawClient) checkError(t *testing.T, expected api.Code) {
	t.Helper()
	response := requireSuccess(http.ReadResponse(c.reader, nil))
	if body := string(requireSuccess(io.ReadAll(response.Body))); response.StatusCode != expected.HTTPStatus() || !strings.Contains(body, string(expected)) {
		t.Errorf("status %d with body %q, expected %s", response.StatusCode, body, expected)
	}
}

func TestOversizedBodyIsRefusedBeforeItIsSent(t *testing.T) {
	client := startCluster(t).dialRouter()
	client.sendWriteHeader(api.MaxBodyBytes+1, "Expect: 100-continue\r\n")
	client.checkError(t, api.CodeBodyTooLarge)
}

const validToken = "Authorization: Bearer valid\r\n"

// newEchoRoute returns POST /echo, which answers with the size of the body.
func newEchoRoute(beforeResponse func(bodyBytes int64)) endpoint.Route {
	return endpoint.NewJSONRoute(http.MethodPost, "/echo", security.PermissionWrite, func(request *http.Request) (any, error) {
		bodyBytes, err := io.Copy(io.Discard, request.Body)
		beforeResponse(bodyBytes)
		return bodyBytes, err
	})
}

// startEchoServer starts a server with POST /echo and without a router.
func startEchoServer(t *testing.T, configure func(*Server)) *testCluster {
	loop := requireSuccess(eventloop.New(0))
	server := New(Options{
		Loop: loop, Logger: slog.New(slog.DiscardHandler), Ready: func() error { return nil },
		Authorize: func(header *fasthttp.RequestHeader, required security.Permission) *api.Error {
			if required != security.PermissionNone && string(header.Peek("Authorization")) != "Bearer valid" {
				return api.Errorf(api.CodeUnauthorized, "the request has no token")
			}
			return nil
		},
	})
	configure(server)
	server.AddRoutes(newEchoRoute(func(int64) {}))
	listener := requireSuccess(net.Listen("tcp", "127.0.0.1:0"))
	go server.Serve(listener)
	t.Cleanup(func() { requireSuccess(0, errors.Join(server.Shutdown(context.Background()), loop.Close())) })
	return &testCluster{T: t, server: server, url: "http://" + listener.Addr().String()}
}

func (c *testCluster) sendRaw(requestLine, rest string) rawClient {
	client := c.dialRouter()
	requireSuccess(0, client.SetDeadline(time.Now().Add(30*time.Second)))
	requireSuccess(io.WriteString(client, requestLine+" HTTP/1.1\r\nHost: localhost\r\n"+rest))
	return client
}

func formatFixedBody(declaredBytes, sentBytes int) string {
	return fmt.Sprintf("Content-Length: %d\r\n\r\n%s", declaredBytes, strings.Repeat(" ", sentBytes))
}

func formatChunkedBody(size int) string {
	return fmt.Sprintf("Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n", size, strings.Repeat(" ", size))
}

func (c rawClient) checkSuccess(t *testing.T, expectedBody any) {
	t.Helper()
	response := requireSuccess(http.ReadResponse(c.reader, nil))
	if body := string(requireSuccess(io.ReadAll(response.Body))); response.StatusCode != http.StatusOK || strings.TrimSpace(body) != fmt.Sprint(expectedBody) {
		t.Errorf("status %d with body %q, expected 200 with %v", response.StatusCode, body, expectedBody)
	}
}

func (c *testCluster) waitForReservedBytes(expected int) {
	c.Helper()
	assertion.WaitUntil(c, 30*time.Second, fmt.Sprint("reservedBytes is ", expected), func() bool {
		c.server.bodyBudget.mutex.Lock()
		defer c.server.bodyBudget.mutex.Unlock()
		return c.server.bodyBudget.reservedBytes == expected
	})
}

func TestBodiesOfEverySizeArriveWhole(t *testing.T) {
	c := startEchoServer(t, func(*Server) {})
	for _, size := range []int{1, prefetchedBytes, prefetchedBytes + 1, unreservedBytes, unreservedBytes + 1, 2 * unreservedBytes, api.MaxBodyBytes} {
		c.sendRaw("POST /echo", validToken+formatFixedBody(size, size)).checkSuccess(t, size)
		c.sendRaw("POST /echo", validToken+formatChunkedBody(size)).checkSuccess(t, size)
	}
	c.sendRaw("POST /echo", validToken+formatFixedBody(api.MaxBodyBytes+1, 0)).checkError(t, api.CodeBodyTooLarge)
	c.sendRaw("POST /echo", validToken+formatChunkedBody(api.MaxBodyBytes+1)).checkError(t, api.CodeBodyTooLarge)
	for _, incomplete := range []string{formatFixedBody(100, 50), formatFixedBody(100_000, 99_999), strings.TrimSuffix(formatChunkedBody(100), "0\r\n\r\n")} {
		client := c.sendRaw("POST /echo", validToken+incomplete)
		requireSuccess(0, client.Conn.(*net.TCPConn).CloseWrite())
		client.checkError(t, api.CodeInvalidRequest)
	}
	c.waitForReservedBytes(0)
}

func TestRequestWithoutTokenIsRefusedBeforeItIsParkedOrRead(t *testing.T) {
	var waitingCount atomic.Int64
	waitingCount.Store(maxWaitingWrites)
	defer waitingCount.Store(0)
	c := startEchoServer(t, func(s *Server) {
		s.parkedWrites = &parkedWrites{loop: s.Loop, countWaiting: func() int { return int(waitingCount.Load()) }}
	})
	c.sendRaw("POST /v1/write", validToken+"Cookie: "+strings.Repeat("a", prefixBytes)+"\r\n"+formatFixedBody(2, 2))
	c.sendRaw("POST /v1/write", validToken+"Content-Length: 1003\r\n\r\n{\n"+strings.Repeat(" ", 1000)+"}")
	c.sendRaw("POST /v1/write", validToken+formatFixedBody(2, 2)).checkError(t, api.CodeNotFound) // A small write is not parked.
	assertion.WaitUntil(t, 30*time.Second, "both authorized writes are parked", func() bool {
		c.server.parkedWrites.mutex.Lock()
		defer c.server.parkedWrites.mutex.Unlock()
		return len(c.server.parkedWrites.queue) == 2
	})
	for _, rest := range []string{formatFixedBody(2, 2), formatFixedBody(999_000, 0), "Expect: 100-continue\r\n" + formatFixedBody(999_000, 0), "Transfer-Encoding: chunked\r\n\r\nf0000\r\n"} {
		c.sendRaw("POST /v1/write", rest).checkError(t, api.CodeUnauthorized)
		c.sendRaw("POST /v1/write", "Authorization: Bearer other\r\n"+rest).checkError(t, api.CodeUnauthorized)
	}
}

func TestDeclaredSizeReservesNoMemory(t *testing.T) {
	const uploadCount, size = 100, 9_000_000
	c := startEchoServer(t, func(*Server) {})
	for range uploadCount {
		c.sendRaw("POST /echo", validToken+formatFixedBody(size, 10))
		c.sendRaw("POST /echo", validToken+formatFixedBody(size, unreservedBytes))
	}
	c.waitForReservedBytes(uploadCount * 2 * unreservedBytes)
	c.sendRaw("POST /echo", validToken+formatFixedBody(size, size)).checkSuccess(t, size)
}

func TestStalledUploadYieldsItsMemory(t *testing.T) {
	const size = 999_000
	c := startEchoServer(t, func(s *Server) { s.bodyBudget.limitBytes = size })
	stalled := c.sendRaw("POST /echo", validToken+formatFixedBody(size, size-1))
	c.waitForReservedBytes(size)
	time.Sleep(2 * stallTimeout)
	c.sendRaw("POST /echo", validToken+formatFixedBody(size, size)).checkSuccess(t, size)
	stalled.checkError(t, api.CodeRequestTimeout)
	c.waitForReservedBytes(0)
}

func TestBodiesHaveMemoryLimit(t *testing.T) {
	const size = 999_000
	unblocked := make(chan struct{})
	c := startEchoServer(t, func(s *Server) {
		s.bodyBudget.limitBytes = size
		s.AddRoutes(newEchoRoute(func(bodyBytes int64) {
			if bodyBytes == size {
				<-unblocked
			}
		}))
	})
	blocked := c.sendRaw("POST /echo", validToken+formatFixedBody(size, size))
	c.waitForReservedBytes(size)
	c.sendRaw("POST /echo", validToken+formatFixedBody(100_000, 100_000)).checkError(t, api.CodeOverloaded)
	c.sendRaw("POST /echo", validToken+formatChunkedBody(100_000)).checkError(t, api.CodeOverloaded)
	c.sendRaw("POST /echo", validToken+formatFixedBody(unreservedBytes, unreservedBytes)).checkSuccess(t, unreservedBytes)
	close(unblocked)
	blocked.checkSuccess(t, size)
	c.waitForReservedBytes(0)
}

func TestIncompleteBodiesCountTowardTheRouterMemoryLimit(t *testing.T) {
	const size = 999_000
	c := startCluster(t)
	budget := &c.server.bodyBudget
	incomplete := c.sendRaw("POST /v1/write", formatFixedBody(size, 8*unreservedBytes))
	c.waitForReservedBytes(size)
	budget.mutex.Lock()
	budget.limitBytes -= maxReservedBytes - size // The limit is reached only if its default is maxReservedBytes.
	for upload := range budget.incomplete {
		upload.progressAt.Add(int64(time.Hour)) // The upload does not count as stalled.
	}
	budget.mutex.Unlock()
	c.sendRaw("POST /v1/write", formatFixedBody(100_000, 100_000)).checkError(t, api.CodeOverloaded)
	c.sendRaw("POST /v1/write", formatChunkedBody(100_000)).checkError(t, api.CodeOverloaded)
	client := c.dialRouter()
	checkQuery := func(querySize int) {
		t.Helper()
		requireSuccess(io.WriteString(client, formatQuery(1, querySize)))
		if hitCount := client.countHits(); hitCount != 1 {
			t.Errorf("a query of %d bytes has %d hits, expected 1", querySize, hitCount)
		}
	}
	checkQuery(maxInlineRequestBytes)
	incomplete.Close()
	c.waitForReservedBytes(0)
	checkQuery(size)
	c.waitForReservedBytes(0)
}

func TestRefusalDoesNotAffectLaterRequests(t *testing.T) {
	const size = 100_000
	c := startEchoServer(t, func(*Server) {})
	for range 10 { // fasthttp reuses the headers of closed connections.
		headers := "Expect: 100-continue\r\n" + formatFixedBody(size, 0)
		refused := c.sendRaw("POST /echo", headers)
		refused.checkError(t, api.CodeUnauthorized)
		refused.Close()
		client := c.sendRaw("POST /echo", validToken+headers)
		if status := requireSuccess(http.ReadResponse(client.reader, nil)).StatusCode; status != http.StatusContinue {
			t.Fatalf("status = %d, expected 100", status)
		}
		requireSuccess(client.Write(make([]byte, size)))
		client.checkSuccess(t, size)
	}
}

func TestStalledRequestGetsTimeout(t *testing.T) {
	c := startEchoServer(t, func(s *Server) { s.server.ReadTimeout = time.Second })
	var clients []rawClient
	for _, rest := range []string{"", formatFixedBody(100, 50), formatFixedBody(100_000, 99_999), formatChunkedBody(100)[:80]} {
		clients = append(clients, c.sendRaw("POST /echo", validToken+rest))
	}
	for _, client := range clients {
		client.checkError(t, api.CodeRequestTimeout)
	}
}

func TestCompressedBodyIsRefused(t *testing.T) {
	c := startEchoServer(t, func(*Server) {})
	c.sendRaw("POST /echo", validToken+"Content-Encoding: gzip\r\n"+formatFixedBody(20, 20)).checkError(t, api.CodeUnsupportedEncoding)
	c.sendRaw("POST /echo", validToken+"content-encoding: br\r\n"+formatChunkedBody(20)).checkError(t, api.CodeUnsupportedEncoding)
	c.sendRaw("POST /echo", validToken+"Content-Encoding: identity\r\n"+formatFixedBody(20, 20)).checkSuccess(t, 20)
}

func TestHealthChecksAcceptOptions(t *testing.T) {
	c := startEchoServer(t, func(*Server) {})
	for _, path := range []string{"/healthz", "/readyz"} {
		c.sendRaw("OPTIONS "+path, refusalHeader+": internal: sent by a client\r\n\r\n").checkSuccess(t, `{"status":"ok"}`)
	}
	c.server.BeginDrain()
	c.sendRaw("OPTIONS /readyz", "\r\n").checkError(t, api.CodeNotReady)
}

func TestPublicPathBuffersNoBodyBeyondTheLimits(t *testing.T) {
	c := startEchoServer(t, func(s *Server) { s.bodyBudget.limitBytes = 4 * unreservedBytes })
	for _, path := range []string{"/healthz", "/readyz"} {
		c.sendRaw("GET "+path, formatChunkedBody(bufferBytes+1)).checkError(t, api.CodeUnauthorized)
		for _, body := range []string{formatChunkedBody(5 * unreservedBytes), formatFixedBody(5*unreservedBytes, 5*unreservedBytes)} {
			c.sendRaw("GET "+path, validToken+body).checkError(t, api.CodeOverloaded)
		}
		c.sendRaw("GET "+path, formatFixedBody(bufferBytes, bufferBytes)).checkSuccess(t, `{"status":"ok"}`)
	}
}
