package httpapi

import (
	"io"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestKnownIssueSteadySlowReaderIsEvicted(t *testing.T) {
	const stallTimeout, answerBytes, chunkBytes, chunkCount = 250 * time.Millisecond, 24 << 20, 64 << 10, 24
	c := startCluster(t)
	for _, storage := range c.storage {
		storage.paddingBytes.Store(answerBytes)
	}
	client := c.dialRouter()
	defer client.Close()
	requireSuccess(io.WriteString(client, "GET /v1/collections/videos/entities/v1?deadline_ms=20000 HTTP/1.1\r\nHost: localhost\r\n\r\n"))
	var err error
	for index := 0; index < chunkCount && err == nil; index++ { // Reads 512 KiB in each stallTimeout.
		_, err = client.reader.Discard(chunkBytes)
		time.Sleep(stallTimeout / 8)
		c.server.evictStalledAnswers(stallTimeout)
	}
	if err == nil {
		_, err = client.reader.Discard(answerBytes - chunkCount*chunkBytes)
	}
	assertion.ExpectIntermittentFailure(t, err)
}
