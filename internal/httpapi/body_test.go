package httpapi

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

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
	for index := range senderCount + 1 {
		if senders = append(senders, c.dialRouter()); index < senderCount {
			senders[index].sendWriteHeader(api.MaxBodyBytes, "")
		} else {
			senders[index].sendWriteHeader((senderCount+1)*unreservedBytes, "")
		}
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
