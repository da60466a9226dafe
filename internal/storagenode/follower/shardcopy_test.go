package follower

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/replication/stream"
)

// A fence that times out makes the source stale although its last proof is recent.
func TestReaderIsStaleWhileItsSourceIs(t *testing.T) {
	var state shardCopy
	requestedAt := time.Minute
	for _, sourceLag := range []time.Duration{time.Second, stream.StaleAfter + time.Millisecond, time.Second, stream.UnknownLag, 0} {
		requestedAt += proofInterval
		if !state.admitProof(shardProof{lag: sourceLag}, requestedAt) {
			t.Fatalf("the proof with lag %v is refused", sourceLag)
		}
		if lag := requestedAt - state.currentAsOf; lag != sourceLag {
			t.Errorf("the reader's lag is %v, expected its source's %v", lag, sourceLag)
		}
	}
}
