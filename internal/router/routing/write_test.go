package routing

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/server/request"
)

type failures = []storageapi.WriteFailure

func newRefusal(index int) storageapi.WriteFailure {
	return storageapi.WriteFailure{Index: index, Code: api.CodeReplicasUnavailable}
}

func newUnknown(index int) storageapi.WriteFailure {
	return storageapi.WriteFailure{Index: index, Unknown: true, Code: api.CodeReplicasUnavailable}
}

// Ops 0 and 1 assign registers of one entity, op 2 increments it, and op 3 assigns another entity of its shard.
// Only op 1 is deduplicated, so a second copy of op 0 could outrank it.
var testBatch = request.Batch{After: 1, Ops: []request.Op{{}, {HasIdentity: true}, {Commutes: true}, {Fingerprint: shardCount}}}

func TestWriteFailover(t *testing.T) {
	expired := storageapi.WriteFailure{Index: 2, Code: api.CodeOpIDExpired}
	for name, testCase := range map[string]struct {
		replies          []failures // To successive calls; later calls succeed.
		expectedCalls    string
		expectedFailures failures
	}{
		"no fault":                 {nil, "a000[0 1 2 3]", nil},
		"refused ops fail over":    {[]failures{{newRefusal(0), newRefusal(1), newRefusal(3)}}, "a000[0 1 2 3]b000[0 1 3] fence a000[0 1 3]", nil},
		"unknown with a timestamp": {[]failures{{newUnknown(2), newUnknown(3)}}, "a000[0 1 2 3]b000[2 3] fence a000[2 3]", nil},
		"order after a success":    {[]failures{{newRefusal(0), newRefusal(3)}}, "a000[0 1 2 3]b000[3] fence a000[3]", failures{newRefusal(0)}},
		"order after an unknown":   {[]failures{{newUnknown(0), newRefusal(1)}}, "a000[0 1 2 3]", failures{newUnknown(0), newRefusal(1)}},
		"unknown is never revised": {[]failures{{newUnknown(2)}, {newRefusal(0)}, {newRefusal(0)}}, "a000[0 1 2 3]b000[2]c000[2]", failures{newUnknown(2)}},
		"a final refusal":          {[]failures{{expired}}, "a000[0 1 2 3]", failures{expired}},
	} {
		m := newModel(t, 1, threeNodes, nearRoundTrips)
		var write Write
		write.Begin(m.tracker, &testBatch, m.now)
		sent := ""
		for calls, _, isDone := write.Advance(m.now); !isDone; calls, _, isDone = write.Advance(m.now) {
			call, reply := calls[0], storageapi.WriteReply{Timestamp: write.After() + 1}
			if call.fence != nil {
				sent, reply.Timestamp = sent+" fence ", write.After()
			}
			sent += fmt.Sprint(call.Peer.ID, call.OpIndexes)
			if call.Index < len(testCase.replies) {
				reply.Failures = testCase.replies[call.Index]
			}
			write.HandleReply(call.Index, &reply, m.now)
			if write.After() != reply.Timestamp {
				t.Errorf("%s: After = %d, expected %d", name, write.After(), reply.Timestamp)
			}
		}
		if result := write.Finish(); sent != testCase.expectedCalls || !slices.Equal(result.Failures, testCase.expectedFailures) {
			t.Errorf("%s: calls %s and failures %v, expected %s and %v", name, sent, result.Failures, testCase.expectedCalls, testCase.expectedFailures)
		}
	}
}

// If the second origin took only the first op, its new copy would outrank the second op's only one.
func TestOrderedOpsWithoutIDsStayAfterUnknownOutcome(t *testing.T) {
	m := newModel(t, 1, threeNodes, nearRoundTrips)
	var write Write
	write.Begin(m.tracker, &request.Batch{Ops: []request.Op{{}, {}}}, m.now)
	write.Advance(m.now)
	expected := failures{newUnknown(0), newUnknown(1)}
	write.HandleReply(0, &storageapi.WriteReply{Timestamp: 1, Failures: expected}, m.now)
	if calls, _, isDone := write.Advance(m.now); !isDone || !slices.Equal(write.Finish().Failures, expected) {
		t.Errorf("calls %+v, expected none, and an unknown outcome for both ops", calls)
	}
}

func TestWritesWaitForHandover(t *testing.T) {
	batch := request.Batch{Ops: []request.Op{{HasIdentity: true}, {HasIdentity: true}}}
	notReady := failures{{Index: 0, Code: api.CodeNotReady}, {Index: 1, Code: api.CodeNotReady}}
	for handoverTime, expectedFailureCount := range map[time.Duration]int{handoverWindow / 2: 0, 2 * handoverWindow: 2} {
		m := newModel(t, 1, threeNodes, nearRoundTrips)
		var write Write
		start := m.now
		write.Begin(m.tracker, &batch, start)
		for calls, _, isDone := write.Advance(m.now); !isDone; calls, _, isDone = write.Advance(m.now) {
			for _, call := range calls {
				reply := storageapi.WriteReply{Timestamp: 1}
				if call.Index == 0 {
					reply.Failures = failures{newUnknown(0), newUnknown(1)}
				} else if m.now.Sub(start) < handoverTime {
					reply.Failures = notReady
				}
				write.HandleReply(call.Index, &reply, m.now)
			}
			m.runFor(10 * time.Millisecond)
		}
		actual := write.Finish().Failures
		if len(actual) != expectedFailureCount || slices.ContainsFunc(actual, func(failure storageapi.WriteFailure) bool { return !failure.Unknown }) {
			t.Errorf("handover after %v: failures %v, expected %d with an unknown outcome", handoverTime, actual, expectedFailureCount)
		}
	}
}

func TestWritesLeavePausedOriginWithinOneSecond(t *testing.T) {
	increments := request.Batch{Ops: []request.Op{{Commutes: true}}}
	for _, batch := range []*request.Batch{&increments, &testBatch} {
		m := newModel(t, 1, []int{64, 64, 64}, nearRoundTrips) // Routine probes are 5 s apart.
		m.nodes["a000"].silentUntil = m.now.Add(time.Hour)
		var write Write
		start := m.now
		write.Begin(m.tracker, batch, start)
		write.Advance(start)
		var calls []WriteCall
		for isDone := false; len(calls) == 0 && !isDone && m.now.Sub(start) < time.Second; {
			m.runFor(pollInterval)
			calls, _, isDone = write.Advance(m.now)
		}
		if elapsed := m.now.Sub(start); elapsed <= storageapi.MaxWriteDelay || elapsed > 650*ms {
			t.Errorf("%d ops: the origin was given up after %v, expected MaxWriteDelay to 650 ms", len(batch.Ops), elapsed)
		}
		if batch == &testBatch { // It has ordered ops, so only the client may send it again.
			actual := write.Finish().Failures
			if len(calls) > 0 || len(actual) != len(batch.Ops) || slices.ContainsFunc(actual, func(failure storageapi.WriteFailure) bool { return !failure.Unknown }) {
				t.Errorf("calls %+v and failures %v, expected no call and an unknown outcome for every op", calls, actual)
			}
			write.Begin(m.tracker, batch, m.now)
			calls, _, _ = write.Advance(m.now)
		}
		if len(calls) != 1 || calls[0].Peer.ID != "b000" || len(calls[0].OpIndexes) != len(batch.Ops) {
			t.Errorf("%d ops: calls = %+v, expected one with all ops to b000", len(batch.Ops), calls)
		}
	}
}

// listSendTimes returns when each node is called for a batch with one op in each shard.
func listSendTimes(t *testing.T, m *model, now time.Time, overlaps, isEventual bool) map[shardmap.NodeID]time.Time {
	batch := request.Batch{IsEventual: isEventual}
	for id := range uint64(shardCount) {
		batch.Ops = append(batch.Ops, request.Op{Fingerprint: id})
	}
	var write Write
	write.Begin(m.tracker, &batch, now)
	write.JoinRounds(overlaps)
	sendTimes, opCount := map[shardmap.NodeID]time.Time{}, 0
	for calls, wakeAt, isDone := write.Advance(now); !isDone; calls, wakeAt, isDone = write.Advance(now) {
		for _, call := range calls {
			sendTimes[call.Peer.ID], opCount = call.SendAt, opCount+len(call.OpIndexes)
			write.HandleReply(call.Index, &storageapi.WriteReply{Timestamp: 1}, now)
		}
		now = wakeAt
	}
	if result := write.Finish(); opCount != shardCount || len(result.Failures) > 0 {
		t.Errorf("sent %d ops with failures %v, expected %d and none", opCount, result.Failures, shardCount)
	}
	return sendTimes
}

func TestRoutersShareRoundsOfWrites(t *testing.T) {
	checkSharedRounds(t, storageapi.MaxImmediateRoundInterval, false)
	checkSharedRounds(t, storageapi.MaxEventualRoundInterval, true)
}

func checkSharedRounds(t *testing.T, interval time.Duration, isEventual bool) {
	nodeCounts := []int{32, 3, 3}
	firstTimes := map[shardmap.NodeID]time.Time{}
	for _, spacing := range []time.Duration{700 * time.Microsecond, 1300 * time.Microsecond} {
		m := newModel(t, 1, nodeCounts, nearRoundTrips)
		now := runBatches(t, m, spacing, true, isEventual)
		for range 40 {
			now = now.Add(spacing)
			for id, sentAt := range listSendTimes(t, m, now, true, isEventual) {
				firstTimes[id] = cmp.Or(firstTimes[id], sentAt)
				if offset := sentAt.Sub(firstTimes[id]); offset%interval != 0 || sentAt.Sub(now) > interval {
					t.Fatalf("%s is called after %v, and %v after its first call; expected at most %v, and a multiple of it", id, sentAt.Sub(now), offset, interval)
				}
			}
		}
	}
}

func TestImmediateRoundsStartBelowTwoCalls(t *testing.T) {
	m := newModel(t, 1, []int{32, 3, 3}, nearRoundTrips)
	const spacing = storageapi.MaxImmediateRoundInterval * 2 / 3
	now := runBatches(t, m, spacing, true, false).Add(spacing)
	for id, sentAt := range listSendTimes(t, m, now, true, false) {
		if !sentAt.After(now) {
			t.Fatalf("the call to %s does not wait for a round of 1.5 calls", id)
		}
	}
}

// runBatches returns the start of the last batch.
func runBatches(t *testing.T, m *model, spacing time.Duration, overlaps, isEventual bool) time.Time {
	now := m.now
	for range 200 {
		now = now.Add(spacing)
		listSendTimes(t, m, now, overlaps, isEventual)
	}
	return now
}

func TestWritesThatWouldShareNoRoundDoNotWait(t *testing.T) {
	for name, testCase := range map[string]struct {
		spacing, idleTime    time.Duration
		overlaps, isEventual bool
	}{
		"a sequential client":          {time.Millisecond, time.Millisecond, false, false},
		"a low rate":                   {20 * time.Millisecond, 20 * time.Millisecond, true, false},
		"a lone write after a burst":   {time.Millisecond, time.Second, true, false},
		"a sequential eventual client": {time.Millisecond, time.Millisecond, false, true},
		"a low eventual rate":          {50 * time.Millisecond, 50 * time.Millisecond, true, true},
	} {
		m := newModel(t, 1, []int{32, 3, 3}, nearRoundTrips)
		now := runBatches(t, m, testCase.spacing, testCase.overlaps, testCase.isEventual).Add(testCase.idleTime)
		for id, sentAt := range listSendTimes(t, m, now, false, testCase.isEventual) {
			if !sentAt.Equal(now) {
				t.Fatalf("%s: the call to %s waits %v, expected 0", name, id, sentAt.Sub(now))
			}
		}
	}
}

func TestExpiredBatchDoesNotFailOver(t *testing.T) {
	m := newModel(t, 1, threeNodes, nearRoundTrips)
	for expiry, expectedCallCount := range map[time.Time]int{m.now: 0, m.now.Add(ms): 1} {
		var write Write
		write.Begin(m.tracker, &request.Batch{ExpiresAt: expiry.UnixMilli(), Ops: []request.Op{{Commutes: true}}}, m.now)
		write.Advance(m.now)
		write.HandleReply(0, &storageapi.WriteReply{Timestamp: hlc.FromTime(m.now), Failures: failures{{Code: api.CodeTimeout}}}, m.now)
		if calls, _, _ := write.Advance(m.now); len(calls) != expectedCallCount {
			t.Errorf("an expiry %v after the origin's timestamp gives %d failovers, expected %d", expiry.Sub(m.now), len(calls), expectedCallCount)
		}
	}
}

func TestFenceAtCutOffNodeGoesThroughWitness(t *testing.T) {
	m := newModel(t, 1, threeNodes, nearRoundTrips)
	m.nodes["a000"].silentUntil, m.nodes["a000"].isCutOff = m.now.Add(time.Hour), true
	m.runFor(2 * time.Second)
	var write Write
	write.Begin(m.tracker, &request.Batch{Ops: []request.Op{{}}}, m.now)
	write.Advance(m.now)
	write.HandleReply(0, &storageapi.WriteReply{Timestamp: 1}, m.now)
	calls, _, _ := write.Advance(m.now)
	if frame := NewWriteFrame(&write, &calls[0], nil); frame.FenceMethod != storageapi.MethodForward || frame.Peer.ID != "b000" {
		t.Fatalf("the fence has method %d and goes to %s, expected a forwarded one through b000", frame.FenceMethod, frame.Peer.ID)
	}
	if _, isDone := m.advanceUntilCall(&write, 2*time.Second); isDone {
		t.Errorf("the write has ended with %+v, although a000 is running without it", write.Finish())
	}
}

func TestRefusedFenceOfAnUpgradeIsRepeatedForALease(t *testing.T) {
	m := newModel(t, 1, threeNodes, nearRoundTrips)
	var write Write
	start := m.now
	write.Begin(m.tracker, &request.Batch{Ops: []request.Op{{}}}, start)
	write.AllowOldNodes()
	write.Advance(m.now)
	write.HandleFailure(0, FailureNotSent, m.now)
	write.Advance(m.now)
	write.HandleReply(1, &storageapi.WriteReply{Timestamp: 1}, m.now)
	for calls, _ := m.advanceUntilCall(&write, time.Second); len(calls) > 0; calls, _ = m.advanceUntilCall(&write, time.Second) {
		if call := calls[0]; call.Peer.ID != "a000" || call.fence == nil || call.fence.witness != nil {
			t.Fatalf("call %+v, expected a direct fence to a000", call)
		}
		write.HandleFailure(calls[0].Index, FailureNotSent, m.now)
	}
	elapsed, failures := m.now.Sub(start), write.Finish().Failures
	if elapsed <= storageapi.ServingLease || elapsed > time.Second || len(failures) > 0 {
		t.Errorf("the write has ended after %v with the failures %v, expected none, just after %v", elapsed, failures, storageapi.ServingLease)
	}
}

func TestWriteWaitsForTheMapOfItsOriginAndFencesTheNextReplica(t *testing.T) {
	m := newModel(t, 1, threeNodes, nearRoundTrips)
	var write Write
	write.Begin(m.tracker, &request.Batch{Ops: []request.Op{{}}}, m.now)
	write.Advance(m.now)
	write.HandleReply(0, &storageapi.WriteReply{Timestamp: 1, LayoutEpoch: 1}, m.now)
	calls, _, isDone := write.Advance(m.now)
	if source, _ := write.FindNewerMapSource(); isDone || len(calls) > 0 || source != "a000" {
		t.Fatalf("isDone=%t with calls %+v and the map source %q, expected a wait for the map of a000", isDone, calls, source)
	}
	m.layout.Epoch, m.layout.Shards[0].Next = 1, &shardmap.Transition{Full: []shardmap.NodeID{"a001", "b000", "c000"}}
	m.tracker.SetMap(m.layout)
	if calls, _, _ = write.Advance(m.now); len(calls) != 1 || calls[0].Peer.ID != "a001" || calls[0].fence.Origin != "a000" {
		t.Errorf("calls %+v, expected a fence for a000 to a001", calls)
	}
}
