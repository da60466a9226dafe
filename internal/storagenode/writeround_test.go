package storagenode

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

func TestPushWaitsOnlyForTheRoutersOfThePreviousRound(t *testing.T) {
	var round writeRound
	for _, step := range []struct {
		router        shardmap.NodeID
		arrivalMs     int
		expectedDelay time.Duration
	}{
		{"x", 1, 0}, {"y", 2, 0},
		{"y", 10, maxRoundSkew}, {"y", 10, maxRoundSkew}, {"x", 11, 0},
		{"x", 19, maxRoundSkew},
		{"x", 28, 0},
	} {
		if delay := round.recordArrival(step.router, time.Duration(step.arrivalMs)*time.Millisecond); delay != step.expectedDelay {
			t.Errorf("%s at %d ms: pushDelay = %v, expected %v", step.router, step.arrivalMs, delay, step.expectedDelay)
		}
	}
}
