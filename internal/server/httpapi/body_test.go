package httpapi

import (
	"bufio"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/feeddb/feeddb/api"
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

func TestLargeBodyWithoutTokenIsRefusedBeforeItIsRead(t *testing.T) {
	server := New(Options{Logger: slog.New(slog.DiscardHandler), Authorize: func(*fasthttp.RequestHeader, Access) *api.Error {
		return api.Errorf(api.CodeUnauthorized, "the request has no token")
	}})
	listener := requireSuccess(net.Listen("tcp", "127.0.0.1:0"))
	go server.Serve(listener)
	defer server.Shutdown(t.Context())
	for _, rest := range []string{"Content-Length: 999000\r\n\r\n", "Content-Length: 999000\r\nExpect: 100-continue\r\n\r\n", "Transfer-Encoding: chunked\r\n\r\nf0000\r\n"} {
		socket := requireSuccess(net.Dial("tcp", listener.Addr().String()))
		requireSuccess(io.WriteString(socket, "POST /v1/write HTTP/1.1\r\nHost: localhost\r\n"+rest))
		rawClient{socket, bufio.NewReader(socket)}.checkError(t, api.CodeUnauthorized)
		socket.Close()
	}
}

func TestReusedHeaderLosesEarlierAuthorizationError(t *testing.T) {
	refusal := api.Errorf(api.CodeUnauthorized, "the request has no token")
	server := &Server{Options: Options{Authorize: func(*fasthttp.RequestHeader, Access) *api.Error { return refusal }}}
	var ctx fasthttp.RequestCtx
	ctx.Init2(&connection{server: server}, nil, false)
	ctx.Request.Header.SetContentLength(api.MaxBodyBytes)
	server.limitBody(&ctx.Request.Header)
	refusal = nil
	server.limitBody(&ctx.Request.Header)
	if status := server.handleExpectation(&ctx); status != http.StatusContinue {
		t.Errorf("status = %d, expected 100", status)
	}
}

func TestIncompleteBodiesHaveMemoryLimit(t *testing.T) {
	const senderCount, largeSize = maxReservedBytes / api.MaxBodyBytes, 999_000
	c := startCluster(t)
	waitForReservedBytes := func(expected int64) {
		t.Helper()
		for start := time.Now(); c.server.reservedBytes.Load() != expected; time.Sleep(time.Millisecond) {
			if time.Since(start) > 30*time.Second {
				t.Fatalf("reservedBytes = %d, expected %d", c.server.reservedBytes.Load(), expected)
			}
		}
	}
	var senders []rawClient
	for index := range senderCount {
		senders = append(senders, c.dialRouter())
		senders[index].sendWriteHeader(api.MaxBodyBytes*3/4, "")
	}
	waitForReservedBytes(maxReservedBytes)

	fixed, chunked, client := c.dialRouter(), c.dialRouter(), c.dialRouter()
	fixed.sendWriteHeader(largeSize, "")
	fixed.checkError(t, api.CodeOverloaded)
	chunks := strings.Repeat("400\r\n"+strings.Repeat(" ", 0x400)+"\r\n", 100)
	requireSuccess(io.WriteString(chunked, "POST /v1/write HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n"+chunks))
	chunked.checkError(t, api.CodeOverloaded)
	checkQuery := func(size int) {
		t.Helper()
		requireSuccess(io.WriteString(client, formatQuery(1, size)))
		if hitCount := client.countHits(); hitCount != 1 {
			t.Errorf("a query of %d bytes has %d hits, expected 1", size, hitCount)
		}
	}
	checkQuery(maxInlineRequestBytes)

	for _, sender := range senders {
		sender.Close()
	}
	waitForReservedBytes(0)
	checkQuery(largeSize)
	waitForReservedBytes(0)
}
