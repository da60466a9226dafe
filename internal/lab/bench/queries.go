package bench

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/lab/checker"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

// deadlineSlack is how long after its deadline an answer is promised at the latest.
const deadlineSlack = 10 * time.Millisecond

// drawnQuery is a query, and its part in the workload.
type drawnQuery struct {
	query                  workload.Query
	isSide, isStandardFeed bool
	// ownWrite is an acknowledged write of the viewer that the answer must show, or nil.
	ownWrite *ownWrite
}

// queryAttempt is one query and its outcome. Attempts are pooled for the answer's buffers.
type queryAttempt struct {
	drawnQuery
	isHedge            bool
	answer             checker.Answer
	sent, received     time.Time
	sendErr, answerErr error
	outageEnd          time.Time     // See httpConnection.getOutageEnd.
	readDelay          time.Duration // See httpConnection.getReadDelay.
	connecting         time.Duration // See httpConnection.connecting.
	routerSocket       time.Duration // See httpConnection.getSocketWait.
}

var queryAttempts = sync.Pool{New: func() any { return new(queryAttempt) }}

// sendAndCheck runs attempt.query, and reports whether it got a correct answer.
func (s *session) sendAndCheck(connection Connection, attempt *queryAttempt) bool {
	attempt.answer.Reset()
	attempt.sent, attempt.answerErr = time.Now(), nil
	attempt.sendErr = connection.SendQuery(&attempt.query)
	attempt.received = time.Now()
	if attempt.sendErr != nil {
		return false
	}
	err := connection.DecodeAnswer(&attempt.query, &attempt.answer)
	if err == nil {
		err = s.history.CheckAnswer(&attempt.query, &attempt.answer, true)
		if err != nil && s.settler.hasSettledSince(attempt.sent) {
			err = s.history.CheckAnswer(&attempt.query, &attempt.answer, false)
		}
	}
	attempt.answerErr = s.annotateError(err, &attempt.query)
	return err == nil
}

// annotateError adds the query to the description of a wrong answer.
func (s *session) annotateError(err error, query *workload.Query) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w; query: %.1000s", err, s.workload.AppendQueryJSON(nil, query))
}

// estimateQueryCost returns the load generator's CPU time in its busiest phase, per query of the
// highest rate. That time is mostly spent on hits.
func estimateQueryCost(phases []phase) time.Duration {
	const feedCost = 55 * time.Microsecond
	var peakRate, peakFeedRate float64
	for _, next := range phases {
		feedsPerQuery := max(1, next.drawQuery(new(workload.Random)).Limit/workload.FeedLimit)
		peakRate, peakFeedRate = max(peakRate, next.queryRate), max(peakFeedRate, next.queryRate*float64(feedsPerQuery))
	}
	return time.Duration(float64(feedCost) * max(1, divide(peakFeedRate, peakRate)))
}

func (t *trial) newQueryTraffic(phases []phase) traffic {
	return traffic{
		getRate:     func(p *phase) float64 { return p.queryRate },
		requestCost: estimateQueryCost(phases), maxLatency: workload.Deadline + deadlineSlack, maxConnections: 3072,
		sendRequest: t.runQuery, recordUnsent: (*measurements).recordUnsentQuery,
	}
}

func (t *trial) drawQuery(w *worker) (drawn drawnQuery) {
	next := &w.request
	if drawn.isSide = next.random.Float64() <= next.phase.sideShare; drawn.isSide {
		drawn.query = next.phase.drawSideQuery(&next.random)
		return drawn
	}
	drawn.query = next.phase.drawQuery(&next.random)
	drawn.query.IsTraced = next.random.Float64() <= next.phase.traceShare
	if drawn.isStandardFeed = next.phase.hasStandardQueries && drawn.query.Kind == workload.QueryFeed; drawn.isStandardFeed {
		t.followOwnWrite(w.endpoint, &drawn)
	}
	return drawn
}

func (t *trial) runQuery(w *worker) {
	next := &w.request
	attempt := queryAttempts.Get().(*queryAttempt)
	defer queryAttempts.Put(attempt)
	if attempt.isHedge = next.hedged != nil; attempt.isHedge {
		attempt.drawnQuery = next.hedged.drawn
	} else {
		attempt.drawnQuery = t.drawQuery(w)
		t.planHedge(w, attempt)
	}
	isCorrect := t.sendAndCheck(w.connection, attempt)
	t.recordReadLatency(w.endpoint, attempt)
	if connection, ok := w.connection.(*httpConnection); ok {
		attempt.outageEnd, attempt.readDelay = connection.getOutageEnd(), connection.getReadDelay(attempt.received)
		attempt.connecting, attempt.routerSocket = connection.connecting, 0
		if attempt.query.IsTraced || attempt.received.Sub(next.scheduled) > attempt.query.Deadline {
			attempt.routerSocket = connection.getSocketWait()
		}
	}
	if len(attempt.answer.Explain) > 0 && !attempt.isHedge {
		t.offerTrace(next.phase, attempt, attempt.divideLatency(next.scheduled))
	}
	switch {
	case next.hedged == nil || next.hedged.isOutcome(attempt):
		t.recordOutcome(w, attempt, isCorrect)
	case attempt.answerErr != nil: // An application would discard it, but no answer may be wrong.
		next.phase.updateMeasurements(w.sender.recorderIndex, func(m *measurements) {
			m.Queries.Wrong++
			m.WrongErrors = appendExamples(m.WrongErrors, t.topology.Endpoints[w.endpoint].Name+": "+attempt.answerErr.Error())
		})
	}
}

func (t *trial) recordOutcome(w *worker, attempt *queryAttempt, isCorrect bool) {
	next, endpoint := &w.request, w.endpoint
	if isCorrect && attempt.isStandardFeed {
		t.reactToFeed(w, attempt)
	}
	if isCorrect && t.sampleRequested.Load() && t.sampleRequested.Swap(false) {
		t.samples <- timedSample{t.history.NewSample(&attempt.query, &attempt.answer), attempt.sent, next.phase}
	}
	counts := attempt.classifyOutcome(next.scheduled)
	next.phase.updateMeasurements(w.sender.recorderIndex, func(m *measurements) {
		if attempt.answerErr != nil {
			m.WrongErrors = appendExamples(m.WrongErrors, t.topology.Endpoints[endpoint].Name+": "+attempt.answerErr.Error())
		}
		if attempt.sendErr != nil && len(m.OtherErrors) < maxErrorExamples {
			m.OtherErrors = appendExamples(m.OtherErrors, "query: "+attempt.sendErr.Error())
		}
		if failed := next.phase.failedShards; failed != nil {
			m.recordOutageAnswer(attempt, &counts, failed[t.topology.Endpoints[endpoint].Region])
		}
		if attempt.isSide {
			m.SideQueries.addFrom(&counts)
		} else {
			m.recordQuery(t.topology.Endpoints[endpoint].Name, next, attempt, &counts)
		}
	})
}

// recordOutageAnswer takes the shards that have no replica within the deadline of the answer's region.
func (m *measurements) recordOutageAnswer(attempt *queryAttempt, counts *QueryCounts, failedShards []int) {
	if slices.ContainsFunc(attempt.answer.MissingShards, func(id int) bool { return !slices.Contains(failedShards, id) }) {
		m.Causes[unexpectedShardsCause]++
	}
	if attempt.isSide || attempt.query.Kind != workload.QueryFeed {
		return
	}
	if m.Feeds.addFrom(counts); len(failedShards) > 0 {
		m.FaultyRegionFeeds.addFrom(counts)
	}
}

func countIf(condition bool) int64 {
	if condition {
		return 1
	}
	return 0
}

func (a *queryAttempt) classifyOutcome(scheduled time.Time) QueryCounts {
	latency, answered := a.received.Sub(scheduled), a.sendErr == nil && a.answerErr == nil
	counts := QueryCounts{
		Offered:    1,
		Degraded:   countIf(a.answer.Degraded),
		Incomplete: countIf(len(a.answer.MissingShards) > 0),
		Slow:       countIf(latency > a.query.Deadline),
		Late:       countIf(latency > a.query.Deadline+deadlineSlack),
		Failed:     countIf(a.sendErr != nil),
		Wrong:      countIf(a.answerErr != nil),
		Blank:      countIf(answered && a.query.ExpectsHits() && len(a.answer.Hits) == 0),
	}
	counts.Good = countIf(counts == QueryCounts{Offered: 1})
	return counts
}

func (m *measurements) recordQuery(endpointName string, next *request, attempt *queryAttempt, counts *QueryCounts) {
	offset, latency, sendDelay := next.scheduled.Sub(next.phase.start), attempt.received.Sub(next.scheduled), attempt.sent.Sub(next.scheduled)
	m.Queries.addFrom(counts)
	if !attempt.isHedge {
		m.SendDelay.recordDuration(sendDelay)
	}
	if attempt.sendErr == nil || counts.Slow > 0 {
		// A quick refusal would lower the percentiles.
		m.QueryLatency.recordDuration(latency)
	}
	point := m.getTimelinePoint(offset)
	point.Offered++
	point.Good += counts.Good
	point.MaxQueryMs = max(point.MaxQueryMs, convertToMs(latency))
	for _, reason := range attempt.answer.Reasons {
		m.Causes[reason]++
	}
	if counts.Late > 0 {
		m.Causes[attempt.findLateCause(next.scheduled)]++
		m.addLateAnswer(LateAnswer{endpointName, convertToMs(offset), convertToMs(latency), convertToMs(sendDelay), convertToMs(attempt.readDelay), attempt.answer.TookMs, convertToMs(attempt.routerSocket)})
	}
}

// findLateCause names the innermost interval that exceeds the promised time. Each contains the previous one.
func (a *queryAttempt) findLateCause(scheduled time.Time) string {
	times := a.divideLatency(scheduled)
	switch limit := a.query.Deadline + deadlineSlack; {
	case a.outageEnd.Sub(scheduled) > limit, a.received.Sub(a.outageEnd) <= limit:
		return routerOutageCause
	case a.isHedge:
		return "late_at_two_routers"
	case times.router > limit && times.routerSocket > a.query.Deadline:
		return "late_in_router_socket"
	case times.router > limit:
		return "late_in_router"
	case times.router+times.network > limit:
		return "late_in_network"
	case times.router+times.network+times.connecting > limit:
		return "late_by_connecting"
	case times.sum()-times.sendDelay > limit:
		return "late_by_read_delay"
	default:
		return "late_by_send_delay"
	}
}

func (m *measurements) recordUnsentQuery(dropped request) {
	m.Queries.addFrom(&QueryCounts{Offered: 1, Unsent: 1})
	m.getTimelinePoint(dropped.scheduled.Sub(dropped.phase.start)).Offered++
}
