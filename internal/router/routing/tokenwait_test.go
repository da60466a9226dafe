package routing

import (
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/server/request"
)

func TestWriteWaitsInItsRegionForItsToken(t *testing.T) {
	for lead, expectedFailureCount := range map[time.Duration]int{5 * time.Second: 0, time.Minute: 1} {
		m := newModel(t, 1, threeNodes, nearRoundTrips)
		var write Write
		start := m.now
		write.Begin(m.tracker, &request.Batch{After: 100, Ops: []request.Op{{}}}, start)
		for calls, _, isDone := write.Advance(m.now); !isDone; calls, _, isDone = write.Advance(m.now) {
			for _, call := range calls {
				reply := storageapi.WriteReply{Timestamp: 101}
				if m.now.Sub(start) < lead {
					reply = storageapi.WriteReply{Timestamp: 1, Failures: failures{{Code: api.CodeNotReady}}}
				}
				if call.Peer.ID != "a000" || write.After() != 100 {
					t.Fatalf("call to %s with After = %d, expected a000 and 100", call.Peer.ID, write.After())
				}
				write.HandleReply(call.Index, &reply, m.now)
			}
			m.runFor(pollInterval)
		}
		if result := write.Finish(); len(result.Failures) != expectedFailureCount || result.Timestamp < 100 {
			t.Errorf("lead %v: result %+v, expected %d failures and a timestamp from 100", lead, result, expectedFailureCount)
		}
	}
}

func TestInvalidTokenIsNotReturned(t *testing.T) {
	m := newModel(t, 1, threeNodes, nearRoundTrips)
	var write Write
	write.Begin(m.tracker, &request.Batch{After: 100, Ops: []request.Op{{}}}, m.now)
	write.Advance(m.now)
	write.HandleReply(0, &storageapi.WriteReply{Timestamp: 1, Failures: failures{{Code: api.CodeInvalidToken}}}, m.now)
	if timestamp := write.Finish().Timestamp; timestamp != 1 {
		t.Errorf("Timestamp = %d, expected the origin's, 1", timestamp)
	}
}

func TestEarlyOpKeepsTheOrderOfItsEntity(t *testing.T) {
	m := newModel(t, 1, threeNodes, nearRoundTrips)
	var write Write
	write.Begin(m.tracker, &request.Batch{Ops: []request.Op{{IsEarly: true, Commutes: true}, {}, {IsEarly: true}, {}, {Fingerprint: shardCount}}}, m.now)
	if calls, _, _ := write.Advance(m.now); len(calls) != 1 || !slices.Equal(calls[0].OpIndexes, []int{1, 4}) {
		t.Errorf("calls = %+v, expected one with ops 1 and 4", calls)
	}
}
