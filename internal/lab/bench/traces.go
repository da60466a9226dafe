package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

// A sample of the scheduled queries asks for "explain". The send threads pass those answers to one goroutine, which
// divides the time of each into steps, and notes which node sent the last reply of a query that called many.

// step is a part of a request's time.
type step string

// The steps of a query, and then those that only a write has.
const (
	stepGenerator    step = "in the load generator"
	stepNetwork      step = "to the router and back"
	stepRouterSocket step = "in the router's socket"
	stepBeforeCall   step = "until the first call"
	stepCallTransit  step = "a call in transit"
	stepLookupOnNode step = "a viewer lookup on its node"
	stepSearchOnNode step = "a search on its node"
	stepHalfReplied  step = "until half of the replies"
	stepMostReplied  step = "until 90% of the replies"
	stepAllReplied   step = "until the last reply"
	stepAfterReplies step = "after the last reply"
	stepWithoutCalls step = "in the router, with no call"
	stepTotal        step = "in all"
	stepOnOrigin     step = "a node's part, until its reply"
	stepCommit       step = "its log commit"
	stepApply        step = "its apply"
)

var querySteps = []step{
	stepGenerator, stepNetwork, stepRouterSocket, stepBeforeCall, stepCallTransit, stepLookupOnNode, stepSearchOnNode,
	stepHalfReplied, stepMostReplied, stepAllReplied, stepAfterReplies, stepWithoutCalls, stepTotal,
}

// minScatterCalls is the number of searching calls from which the order of their replies is recorded.
const minScatterCalls = 3

// LastReplies counts the queries for which one node sent the last reply, by its cause.
type LastReplies struct {
	Unanswered int64 `json:"unanswered"`
	// MoreWork and SlowOnNode spent most of the call on the node, MoreWork with over twice the median call's candidates.
	MoreWork   int64 `json:"more_work"`
	SlowOnNode int64 `json:"slow_on_node"`
	InTransit  int64 `json:"in_transit"`
}

func (r LastReplies) add(other LastReplies) LastReplies {
	return LastReplies{r.Unanswered + other.Unanswered, r.MoreWork + other.MoreWork, r.SlowOnNode + other.SlowOnNode, r.InTransit + other.InTransit}
}

func (r LastReplies) sum() int64 { return r.Unanswered + r.MoreWork + r.SlowOnNode + r.InTransit }

// stepTimes holds the durations of one kind of request.
type stepTimes map[step]*histogram

func (t stepTimes) getHistogram(timed step) *histogram {
	if t[timed] == nil {
		t[timed] = new(histogram)
	}
	return t[timed]
}

func (t stepTimes) recordMs(timed step, milliseconds float64) {
	t.getHistogram(timed).recordDuration(convertFromMs(milliseconds))
}

// traceMeasurements holds what the traced requests of a phase showed.
type traceMeasurements struct {
	Steps       map[string]stepTimes   // By kind of request.
	LastReplies map[string]LastReplies // By node.
	// OneCallCount counts those of the QueryCount traced queries that made exactly one call.
	QueryCount, OneCallCount int64
}

func (m *traceMeasurements) getSteps(kind string) stepTimes {
	if m.Steps[kind] == nil {
		m.Steps[kind] = stepTimes{}
	}
	return m.Steps[kind]
}

func (m *traceMeasurements) addFrom(other *traceMeasurements) {
	m.QueryCount, m.OneCallCount = m.QueryCount+other.QueryCount, m.OneCallCount+other.OneCallCount
	for kind, times := range other.Steps {
		for timed, durations := range times {
			m.getSteps(kind).getHistogram(timed).addFrom(durations)
		}
	}
	for node, replies := range other.LastReplies {
		m.LastReplies[node] = m.LastReplies[node].add(replies)
	}
}

// queryTrace is the answer to a traced query.
type queryTrace struct {
	phase   *phaseRun
	kind    string
	times   queryTimes
	explain []byte
}

// queryKinds are the kinds of query whose times are reported apart.
var queryKinds = []string{"feed", "search", "other query"}

func getQueryKind(query *workload.Query) string {
	return queryKinds[min(query.Kind, workload.QuerySearch+1)]
}

// chooseTraceShare keeps the cost of tracing below 1% of the servers' CPU. A dense run measures nodes and not routers, and has few queries.
func (s *session) chooseTraceShare(queryRate float64) float64 {
	if s.Dense {
		return min(divide(500, queryRate), 1)
	}
	return min(divide(100, queryRate), 0.02)
}

// offerTrace drops the trace if recordTraces is behind.
func (t *trial) offerTrace(run *phaseRun, attempt *queryAttempt, times queryTimes) {
	select {
	case t.traces <- queryTrace{run, getQueryKind(&attempt.query), times, slices.Clone(attempt.answer.Explain)}:
	default:
	}
}

func (t *trial) recordTraces(ctx context.Context) {
	var calls []api.CallTrace
	for {
		select {
		case <-ctx.Done():
			return
		case trace := <-t.traces:
			if calls = nil; json.Unmarshal(trace.explain, &calls) == nil {
				trace.phase.updateMeasurements(sharedRecorder, func(m *measurements) { m.Traces.recordQuery(trace.kind, trace.times, calls) })
			}
		}
	}
}

func isUnanswered(call api.CallTrace) bool { return call.Outcome == "unanswered" }

func (m *traceMeasurements) recordQuery(kind string, times queryTimes, calls []api.CallTrace) {
	steps, tookMs := m.getSteps(kind), convertToMs(times.router)
	steps.getHistogram(stepGenerator).recordDuration(times.sendDelay + times.connecting + times.readDelay)
	steps.getHistogram(stepNetwork).recordDuration(times.network)
	steps.getHistogram(stepRouterSocket).recordDuration(times.routerSocket)
	steps.getHistogram(stepTotal).recordDuration(times.sum())
	calls = slices.DeleteFunc(calls, func(call api.CallTrace) bool { return call.Purpose == api.PurposeTopTier })
	m.QueryCount, m.OneCallCount = m.QueryCount+1, m.OneCallCount+countIf(len(calls) == 1)
	if len(calls) == 0 {
		steps.getHistogram(stepWithoutCalls).recordDuration(times.router - times.routerSocket)
		return
	}
	lastReplyMs := 0.0
	for index := range calls {
		call := &calls[index]
		if isUnanswered(*call) {
			call.TookMS = tookMs - call.SentMS // A lower bound.
			continue
		}
		lastReplyMs = max(lastReplyMs, call.SentMS+call.TookMS)
		steps.recordMs(stepCallTransit, call.TookMS-call.NodeMS)
		if isOnlyLookup(*call) {
			steps.recordMs(stepLookupOnNode, call.NodeMS)
		} else {
			steps.recordMs(stepSearchOnNode, call.NodeMS)
		}
	}
	steps.recordMs(stepBeforeCall, calls[0].SentMS-convertToMs(times.routerSocket))
	if !slices.ContainsFunc(calls, isUnanswered) {
		steps.recordMs(stepAfterReplies, tookMs-lastReplyMs)
	}
	m.recordScatter(steps, slices.DeleteFunc(calls, func(call api.CallTrace) bool { return isOnlyLookup(call) || call.Purpose != "primary" }))
}

func isOnlyLookup(call api.CallTrace) bool { return call.ViewerLookup && call.Candidates == 0 }

// recordScatter reorders calls, which are a query's first searching call to each node.
func (m *traceMeasurements) recordScatter(steps stepTimes, calls []api.CallTrace) {
	if len(calls) < minScatterCalls {
		return
	}
	slices.SortFunc(calls, func(a, b api.CallTrace) int { return cmp.Compare(a.Candidates, b.Candidates) })
	medianCandidates := calls[len(calls)/2].Candidates
	firstSentMs := slices.MinFunc(calls, func(a, b api.CallTrace) int { return cmp.Compare(a.SentMS, b.SentMS) }).SentMS
	slices.SortFunc(calls, func(a, b api.CallTrace) int { return cmp.Compare(a.SentMS+a.TookMS, b.SentMS+b.TookMS) })
	for timed, percent := range map[step]int{stepHalfReplied: 50, stepMostReplied: 90, stepAllReplied: 100} {
		call := calls[(len(calls)*percent+99)/100-1]
		steps.recordMs(timed, call.SentMS+call.TookMS-firstSentMs)
	}
	last, cause := calls[len(calls)-1], LastReplies{}
	switch {
	case isUnanswered(last):
		cause.Unanswered = 1
	case 2*last.NodeMS < last.TookMS:
		cause.InTransit = 1
	case last.Candidates > 2*max(medianCandidates, workload.FeedLimit):
		cause.MoreWork = 1
	default:
		cause.SlowOnNode = 1
	}
	m.LastReplies[last.Node] = m.LastReplies[last.Node].add(cause)
}

// queryTimes divides the latency of a query.
type queryTimes struct {
	// The generator sent the query after sendDelay and connecting, and left the answer unread for readDelay.
	sendDelay, connecting, readDelay time.Duration
	// router is "took_ms", which includes routerSocket.
	router, routerSocket time.Duration
	// network is the remainder. It includes the kernels' work, and the router's from "took_ms" until its write.
	network time.Duration
}

func (t queryTimes) sum() time.Duration {
	return t.sendDelay + t.connecting + t.network + t.router + t.readDelay
}

func (a *queryAttempt) divideLatency(scheduled time.Time) queryTimes {
	times := queryTimes{
		sendDelay: a.sent.Sub(scheduled), connecting: a.connecting, readDelay: a.readDelay,
		router: max(convertFromMs(a.answer.TookMs), a.routerSocket), routerSocket: a.routerSocket,
	}
	times.network = a.received.Sub(scheduled) - times.sum()
	return times
}
