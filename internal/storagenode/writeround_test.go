package storagenode

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/store"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

func TestPushWaitsOnlyForTheRoutersOfThePreviousRound(t *testing.T) {
	const maxRoundSkew = maxImmediateRoundSkew
	round := writeRound{maxInterval: storageapi.MaxImmediateRoundInterval, maxSkew: maxRoundSkew}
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

func TestReplyIsHeldForATimeAfterItsWriteWasApplied(t *testing.T) {
	c := startTestCluster(t, 4)
	var lastApplyStart, lastHeldFor atomic.Pointer[time.Time]
	c.stopNode(0)
	c.startNode(0, Options{
		StoreOptions: store.Options{BeforeApply: func([]stream.Entry) { lastApplyStart.Store(new(time.Now())) }},
		BeforeWriteReply: func(_ schema.CollectionSet, appliedAt time.Time, reply func()) {
			lastHeldFor.Store(&appliedAt)
			reply()
		},
	})
	c.waitUntilConverged()
	for entity := range 20 {
		ops := [][]byte{c.newIncrement(entity)}
		for attempt := range 2 {
			c.write(0, ops)
			if difference := lastHeldFor.Load().Sub(*lastApplyStart.Load()); difference <= 0 {
				t.Fatalf("attempt %d of write %d: appliedAt is %v after the start of Apply, expected over 0", attempt, entity, difference)
			}
		}
	}
}
