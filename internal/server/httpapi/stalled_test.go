package httpapi

import (
	"io"
	"net/http"
	"testing"
	"time"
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
