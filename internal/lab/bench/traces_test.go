package bench

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/checker"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

func TestLateAnswerIsAttributed(t *testing.T) {
	const ms = time.Millisecond
	scheduled := time.Now()
	for expectedCause, times := range map[string]queryTimes{
		"late_in_router":        {router: 61 * ms, routerSocket: 10 * ms},
		"late_in_router_socket": {router: 61 * ms, routerSocket: 55 * ms},
		"late_in_network":       {router: 5 * ms, network: 56 * ms},
		"late_by_connecting":    {router: 5 * ms, connecting: 56 * ms},
		"late_by_read_delay":    {router: 5 * ms, readDelay: 56 * ms},
		"late_by_send_delay":    {router: 5 * ms, sendDelay: 56 * ms},
	} {
		attempt := queryAttempt{
			drawnQuery: drawnQuery{query: workload.Query{Deadline: workload.Deadline}}, answer: checker.Answer{TookMs: convertToMs(times.router)},
			sent: scheduled.Add(times.sendDelay), received: scheduled.Add(times.sum()),
			connecting: times.connecting, readDelay: times.readDelay, routerSocket: times.routerSocket,
		}
		if cause, divided := attempt.findLateCause(scheduled), attempt.divideLatency(scheduled); cause != expectedCause || divided != times {
			t.Errorf("times %+v: cause is %s with times %+v, expected %s", times, cause, divided, expectedCause)
		}
	}
}

// newScatter returns ten calls that are sent after 2 ms, of which call i takes i+1 ms, half of that on its node.
func newScatter() (calls []api.CallTrace) {
	for index := range 10 {
		tookMs := float64(index + 1)
		calls = append(calls, api.CallTrace{Node: fmt.Sprint("node-", index), Purpose: "primary", Outcome: "ok", Candidates: 100, SentMS: 2, TookMS: tookMs, NodeMS: tookMs / 2})
	}
	return append(calls, api.CallTrace{Purpose: api.PurposeTopTier})
}

func TestScatterIsDividedIntoSteps(t *testing.T) {
	m := newMeasurements(1)
	m.Traces.recordQuery("search", queryTimes{sendDelay: time.Millisecond, network: 3 * time.Millisecond, router: 13 * time.Millisecond, routerSocket: 500 * time.Microsecond}, newScatter())
	table := buildTimeTable(&m.Traces)
	for timed, expectedMs := range map[step]float64{
		stepGenerator: 1, stepNetwork: 3, stepRouterSocket: 0.5, stepBeforeCall: 1.5, stepCallTransit: 2.5, stepSearchOnNode: 2.5,
		stepHalfReplied: 5, stepMostReplied: 9, stepAllReplied: 10, stepAfterReplies: 1, stepTotal: 17,
	} {
		if medianMs := table.findSlowestStep(timed).P50; math.Abs(medianMs-expectedMs) > 0.02 {
			t.Errorf("step %q takes %v ms, expected %v", timed, medianMs, expectedMs)
		}
	}
}

func TestLastReplyHasACause(t *testing.T) {
	for expected, change := range map[LastReplies]func(*api.CallTrace){
		{Unanswered: 1}: func(call *api.CallTrace) { call.Outcome, call.TookMS = "unanswered", 0 },
		{InTransit: 1}:  func(call *api.CallTrace) { call.TookMS = 20 },
		{SlowOnNode: 1}: func(call *api.CallTrace) { call.TookMS, call.NodeMS = 20, 19 },
		{MoreWork: 1}:   func(call *api.CallTrace) { call.TookMS, call.NodeMS, call.Candidates = 20, 19, 5000 },
	} {
		m, calls := newMeasurements(1), newScatter()
		change(&calls[3])
		m.Traces.recordQuery("search", queryTimes{router: 45 * time.Millisecond}, calls)
		if replies := m.Traces.LastReplies; len(replies) != 1 || replies["node-3"] != expected {
			t.Errorf("last replies are %+v, expected %+v of node-3", replies, expected)
		}
	}
}

func TestNodeDurationsOmitRestartedNodes(t *testing.T) {
	newCounts := func(fast, slow float64) map[step]bucketCounts {
		return map[step]bucketCounts{stepCommit: {0.001: fast, 0.002: fast + slow, math.Inf(1): fast + slow}}
	}
	before := nodeDurations{"steady": newCounts(100, 0), "restarted": newCounts(500, 0)}
	after := nodeDurations{"steady": newCounts(100, 40), "restarted": newCounts(10, 0), "added": newCounts(10, 0)}
	if medianMs := after.sumSince(before, stepCommit).findQuantileMs(0.5); math.Abs(medianMs-1.5) > 1e-9 {
		t.Errorf("the median is %v ms, expected 1.5", medianMs)
	}
}
