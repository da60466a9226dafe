package httpapi

import (
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestIncompleteRequestsBeyondTheLimitAreEvicted(t *testing.T) {
	const maxCount, excessCount = 4, 3
	for _, text := range []string{"GET /healthz HTTP/1.1\r\nHost: loc", "POST /v1/query HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100\r\n\r\n{"} {
		c := startCluster(t)
		c.server.maxIncompleteRequests.Store(maxCount)
		statuses := make(chan int, maxCount+excessCount)
		for range cap(statuses) {
			client := c.dialRouter()
			defer client.Close()
			requireSuccess(io.WriteString(client, text))
			go func() {
				if response, err := http.ReadResponse(client.reader, nil); err == nil {
					statuses <- response.StatusCode
				}
			}()
		}
		for range excessCount {
			select {
			case status := <-statuses:
				if status != http.StatusRequestTimeout {
					t.Errorf("%q: status = %d, expected 408", text, status)
				}
			case <-time.After(ioTimeout / 3):
				t.Fatalf("%q: fewer than %d requests were evicted", text, excessCount)
			}
		}
		client := c.dialRouter()
		requireSuccess(io.WriteString(client, formatQuery(2, 2*prefixBytes)))
		if hitCount := client.countHits(); hitCount != 2 {
			t.Errorf("a complete request has %d hits, expected 2", hitCount)
		}
	}
}

func TestDisconnectReleasesAnUnreadAnswer(t *testing.T) {
	c := startCluster(t)
	for _, storage := range c.storage {
		storage.paddingBytes.Store(24 << 20) // Exceeds the socket buffers.
	}
	countAnswers := func() (count int) {
		for range c.server.answers.Range {
			count++
		}
		return count
	}
	client := c.dialRouter()
	requireSuccess(io.WriteString(client, "GET /v1/collections/videos/entities/v1?deadline_ms=20000 HTTP/1.1\r\nHost: localhost\r\n\r\n"))
	if status := requireSuccess(client.reader.ReadString('\n')); countAnswers() != 1 {
		t.Fatalf("%d answers hold memory after the status line %q, expected 1", countAnswers(), status)
	}
	assertion.RequireNoError(t, client.Close())
	assertion.WaitUntil(t, ioTimeout*3/4, "Server.answers is empty before the write timeout", func() bool { return countAnswers() == 0 })
}

func TestSteadySlowReaderIsNotEvicted(t *testing.T) {
	const readInterval, answerBytes, chunkBytes, chunkCount = 250 * time.Millisecond, 24 << 20, 512 << 10, 3
	c := startCluster(t)
	for _, storage := range c.storage {
		storage.paddingBytes.Store(answerBytes)
	}
	client := c.dialRouter()
	defer client.Close()
	requireSuccess(io.WriteString(client, "GET /v1/collections/videos/entities/v1?deadline_ms=20000 HTTP/1.1\r\nHost: localhost\r\n\r\n"))
	requireSuccess(client.reader.Peek(1))
	for range chunkCount {
		time.Sleep(readInterval) // The socket buffers fill.
		readAt := time.Since(processStart)
		requireSuccess(client.reader.Discard(chunkBytes))
		assertion.WaitUntil(t, ioTimeout/4, "progressAt advances after a read of chunkBytes", func() bool {
			for answer := range c.server.answers.Range {
				return time.Duration(answer.(*answerMemory).progressAt.Load()) > readAt
			}
			return false
		})
		c.server.evictStalledAnswers(answerStallTimeout)
	}
	requireSuccess(client.reader.Discard(answerBytes - chunkCount*chunkBytes))
}
