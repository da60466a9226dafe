package routing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/server/request"
)

// testOwner holds a batch of three increments on one shard, whose token and expiry derive from a number.
type testOwner struct {
	Write
	now         time.Time
	isAbandoned bool
}

func (o *testOwner) IsAbandoned(time.Time) bool          { return o.isAbandoned }
func (o *testOwner) DeliverOutcome(outcome WriteOutcome) { o.HandleOutcome(&outcome, o.now) }

// newBusyModel returns a model whose router holds eventual batches that start at the returned time.
func newBusyModel(t *testing.T) (*model, time.Time) {
	m := newModel(t, 1, []int{32, 3, 3}, nearRoundTrips)
	return m, runBatches(t, m, time.Millisecond, true, true)
}

func holdBatch(m *model, queue *WriteQueue, now time.Time, number int, setsCounter, mayShare bool) *testOwner {
	batch := &request.Batch{IsEventual: true, After: hlc.Timestamp(number), ExpiresAt: int64(100 + number), SetsCounter: setsCounter}
	for index := range 3 {
		batch.Ops = append(batch.Ops, request.Op{Payload: fmt.Append(nil, number, index), Commutes: true})
	}
	owner := &testOwner{now: now}
	owner.Begin(m.tracker, batch, now)
	owner.JoinRounds(true)
	calls, _, _ := owner.Advance(now)
	queue.HoldCall(&owner.Write, &calls[0], owner, mayShare)
	return owner
}

func TestRequestsOfAFrameStayIndependent(t *testing.T) {
	m, now := newBusyModel(t)
	var queue WriteQueue
	var owners []*testOwner
	for number := range 4 {
		owners = append(owners, holdBatch(m, &queue, now, number, false, true))
	}
	early, wakeAt := queue.TakeDueFrames(nil, now)
	frames, nextWakeAt := queue.TakeDueFrames(nil, wakeAt.Add(time.Second))
	if len(early) != 0 || len(frames) != 1 || !nextWakeAt.IsZero() || !frames[0].SendAt.Equal(wakeAt) {
		t.Fatalf("%d frames before the round and %d after it, expected 0 and 1 that is dated at the round", len(early), len(frames))
	}
	owners[1].isAbandoned = true
	frames[0].RemoveAbandonedRequests(wakeAt)
	var decoded storageapi.WriteFrame
	assertion.RequireNoError(t, decoded.Decode(frames[0].Body))
	actual := fmt.Sprint(decoded.IsEventual)
	for _, sent := range decoded.Requests {
		actual += fmt.Sprintf(" %d:%d%s", sent.After, sent.ExpiresAt, sent.Ops)
	}
	if expected := "true 0:100[0 0 0 1 0 2] 2:102[2 0 2 1 2 2] 3:103[3 0 3 1 3 2]"; actual != expected {
		t.Errorf("the frame holds %s, expected %s", actual, expected)
	}
	expired := failures{{Index: 1, Code: api.CodeOpIDExpired}}
	reply := storageapi.WriteFrameReply{Replies: []storageapi.WriteReply{{Timestamp: 10}, {Timestamp: 12, Failures: expired}, {Timestamp: 13}}}
	frames[0].Finish(reply.AppendTo(nil))
	for number, expectedFailures := range map[int]failures{0: nil, 2: expired, 3: nil} {
		_, _, isDone := owners[number].Advance(wakeAt)
		if result := owners[number].Finish(); !isDone || result.Timestamp != hlc.Timestamp(10+number) || !slices.Equal(result.Failures, expectedFailures) {
			t.Errorf("batch %d has the result %+v, expected the timestamp %d and the failures %v", number, result, 10+number, expectedFailures)
		}
	}
	calls, _, _ := owners[1].Advance(wakeAt)
	owners[1].CancelCalls(calls)
	if actual := owners[1].Finish().Failures; len(actual) != 3 || actual[0] != (storageapi.WriteFailure{Code: api.CodeTimeout}) {
		t.Errorf("the abandoned batch has the failures %v, expected 3 refusals with timeout", actual)
	}
}

func TestReplyWithAnotherRequestCountAcknowledgesNothing(t *testing.T) {
	m, now := newBusyModel(t)
	var queue WriteQueue
	first, _ := holdBatch(m, &queue, now, 1, false, true), holdBatch(m, &queue, now, 2, false, true)
	frames, _ := queue.TakeDueFrames(nil, now.Add(time.Second))
	frames[0].Finish((&storageapi.WriteReply{Timestamp: 5}).AppendTo(nil))
	if calls, _, isDone := first.Advance(now); isDone || len(calls) != 1 {
		t.Errorf("isDone = %v with %d calls, expected a failover", isDone, len(calls))
	}
}

func TestRequestsThatCannotShareAFrame(t *testing.T) {
	m, now := newBusyModel(t)
	var queue WriteQueue
	holdBatch(m, &queue, now, 0, false, false)
	holdBatch(m, &queue, now, 1, true, true)
	holdBatch(m, &queue, now, 2, false, true)
	holdBatch(m, &queue, now, 3, true, true)
	holdBatch(m, &queue, now, 4, false, true)
	frames, _ := queue.TakeDueFrames(nil, now.Add(time.Second))
	var requestCounts []int
	for _, frame := range frames {
		requestCounts = append(requestCounts, len(frame.requests))
	}
	if expected := []int{1, 1, 2, 1}; !slices.Equal(requestCounts, expected) {
		t.Errorf("the frames have %v requests, expected %v", requestCounts, expected)
	}
}

func TestSingleImmediateWriteDoesNotWaitAmongEventualOnes(t *testing.T) {
	m, now := newBusyModel(t)
	for range 500 { // 1,000 a second.
		now = now.Add(time.Millisecond)
		listSendTimes(t, m, now, true, true)
		var write Write
		write.Begin(m.tracker, &request.Batch{Ops: []request.Op{{}}}, now)
		write.JoinRounds(true)
		if calls, _, _ := write.Advance(now); calls[0].IsInRound {
			t.Fatalf("the call waits %v, expected 0", calls[0].SendAt.Sub(now))
		}
	}
}
