package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/server/request"
)

// advanceUntilCall returns the next calls of write, or none if it ends or timeout passes first.
func (m *model) advanceUntilCall(write *Write, timeout time.Duration) (calls []WriteCall, isDone bool) {
	for end := m.now.Add(timeout); ; m.runFor(TickInterval) {
		if calls, _, isDone = write.Advance(m.now); len(calls) > 0 || isDone || !m.now.Before(end) {
			return calls, isDone
		}
	}
}

func TestOnlySafeEventualCallsAreHedged(t *testing.T) {
	identified := []request.Op{{HasIdentity: true}, {HasIdentity: true, Commutes: true}}
	for name, testCase := range map[string]struct {
		batch         request.Batch
		expectedHedge bool
	}{
		"eventual":            {request.Batch{IsEventual: true, Ops: identified}, true},
		"immediate":           {request.Batch{Ops: identified}, false},
		"a counter set":       {request.Batch{IsEventual: true, SetsCounter: true, Ops: identified}, false},
		"an op without an id": {request.Batch{IsEventual: true, Ops: append(slices.Clone(identified), request.Op{})}, false},
	} {
		m := newModel(t, 1, threeNodes, nearRoundTrips)
		var write Write
		write.Begin(m.tracker, &testCase.batch, m.now)
		write.Advance(m.now)
		calls, _ := m.advanceUntilCall(&write, 150*ms)
		if isHedged := len(calls) == 1 && calls[0].Peer.ID == "b000" && len(calls[0].OpIndexes) == 2; isHedged != testCase.expectedHedge {
			t.Errorf("%s: calls %+v, expectedHedge is %t", name, calls, testCase.expectedHedge)
		}
	}
}

func TestHedgedOpIsRefusedOnlyByBothOrigins(t *testing.T) {
	for name, testCase := range map[string]struct{ hedge, original, expected failures }{
		"the hedge succeeds":    {nil, failures{newRefusal(0)}, nil},
		"the original succeeds": {failures{newRefusal(0), newRefusal(1)}, nil, nil},
		"both refuse":           {failures{newRefusal(1)}, failures{newRefusal(0), newRefusal(1)}, failures{newRefusal(1)}},
		"one may have logged":   {failures{newRefusal(1)}, failures{newUnknown(0), newUnknown(1)}, failures{newUnknown(1)}},
		"each takes one op":     {failures{newRefusal(1)}, failures{newRefusal(0)}, failures{newUnknown(1)}},
	} {
		m := newModel(t, 1, threeNodes, nearRoundTrips)
		var write Write
		write.Begin(m.tracker, &request.Batch{IsEventual: true, Ops: []request.Op{{HasIdentity: true}, {HasIdentity: true}}}, m.now)
		write.Advance(m.now)
		m.advanceUntilCall(&write, 150*ms)
		write.HandleReply(1, &storageapi.WriteReply{Timestamp: 1, Failures: testCase.hedge}, m.now)
		if _, _, isDone := write.Advance(m.now); isDone != (testCase.hedge == nil) {
			t.Errorf("%s: isDone = %t after the hedge's reply", name, isDone)
		}
		write.HandleReply(0, &storageapi.WriteReply{Timestamp: 1, Failures: testCase.original}, m.now)
		if _, _, isDone := write.Advance(m.now); !isDone || !slices.Equal(write.Finish().Failures, testCase.expected) {
			t.Errorf("%s: isDone %t and failures %v, expected %v", name, isDone, write.Finish().Failures, testCase.expected)
		}
	}
}

func TestWriteHedgesStayWithinBudget(t *testing.T) {
	const batchCount = 2000
	m := newModel(t, 1, threeNodes, nearRoundTrips)
	writes, hedgeCount := make([]Write, batchCount), 0
	for index := range writes {
		writes[index].Begin(m.tracker, &request.Batch{IsEventual: true, Ops: []request.Op{{HasIdentity: true}}}, m.now)
		writes[index].Advance(m.now)
	}
	m.runFor(150 * ms)
	for index := range writes {
		calls, _, _ := writes[index].Advance(m.now)
		hedgeCount += len(calls)
	}
	if hedgeCount == 0 || hedgeCount > batchCount/20 {
		t.Errorf("%d of %d overdue calls are hedged, expected some and at most 5%%", hedgeCount, batchCount)
	}
}

func TestStalledWriteCallsComeFirstInTheBudget(t *testing.T) {
	m := newModel(t, 1, threeNodes, nearRoundTrips)
	var write Write
	write.Begin(m.tracker, &request.Batch{IsEventual: true, Ops: []request.Op{{HasIdentity: true}}}, m.now)
	write.Advance(m.now)
	start := m.now
	m.tracker.writeHedging.tokens = 1 // Other overdue calls have used the rest.
	calls, _ := m.advanceUntilCall(&write, time.Second)
	if elapsed := m.now.Sub(start); len(calls) != 1 || elapsed < writeStallDelay || elapsed > writeStallDelay+2*TickInterval {
		t.Errorf("calls %+v after %v, expected a hedge after %v", calls, elapsed, writeStallDelay)
	}
}

func TestDivertedImmediateWriteWaitsForItsFence(t *testing.T) {
	for name, testCase := range map[string]struct {
		inject           func(home *modelNode, now time.Time)
		minTime, maxTime time.Duration
		expected         failures
	}{
		"dead":                     {func(home *modelNode, _ time.Time) { home.isKilled = true }, 0, 0, nil},
		"paused":                   {func(home *modelNode, now time.Time) { home.silentUntil = now.Add(time.Hour) }, storageapi.ServingLease, time.Second, nil},
		"running, without a reply": {func(*modelNode, time.Time) {}, DurabilityTimeout, 6 * time.Second, failures{{Unknown: true, Code: FailureUnknown.Code}}},
	} {
		m := newModel(t, 1, threeNodes, nearRoundTrips)
		var write Write
		write.Begin(m.tracker, &request.Batch{Ops: []request.Op{{}}}, m.now)
		write.Advance(m.now)
		write.HandleFailure(0, newRefusal(0), m.now)
		write.Advance(m.now)
		write.HandleReply(1, &storageapi.WriteReply{Timestamp: 1}, m.now)
		calls, _, _ := write.Advance(m.now)
		if len(calls) != 1 || calls[0].Peer.ID != "a000" || calls[0].fence.Origin != "b000" {
			t.Fatalf("%s: calls %+v, expected a fence for b000 to a000", name, calls)
		}
		start, home := m.now, m.nodes["a000"]
		if testCase.inject(home, start); home.isKilled {
			m.tracker.ObserveDisconnect(calls[0].Peer, m.now)
			write.HandleFailure(2, FailureNotSent, m.now)
			if calls, _, _ = write.Advance(m.now); len(calls) != 1 || calls[0].fence.witness.ID != "b000" {
				t.Fatalf("%s: calls %+v, expected the fence again through b000", name, calls)
			}
			write.HandleReply(3, &storageapi.WriteReply{Failures: failures{storageapi.FailureTargetDown}}, m.now)
		}
		_, isDone := m.advanceUntilCall(&write, time.Minute)
		if elapsed := m.now.Sub(start); !isDone || elapsed < testCase.minTime || elapsed > testCase.maxTime || !slices.Equal(write.Finish().Failures, testCase.expected) {
			t.Errorf("%s: failures %v after %v, expected %v after %v to %v", name, write.Finish().Failures, elapsed, testCase.expected, testCase.minTime, testCase.maxTime)
		}
	}
}
