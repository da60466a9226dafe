package bench

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/lab/checker"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

// visibilityTimeout is the lag recorded for a write that does not become visible.
const visibilityTimeout = stalenessLimit + time.Second

// visibilityProbe is a write and a query whose hits show its effect.
type visibilityProbe struct {
	op        workload.Op
	query     workload.Query
	isVisible func(hits []checker.Hit) bool
}

// buildProbes returns an upload of item, a view of it, and a viewer hiding it.
func (t *trial) buildProbes(item uint32, random *workload.Random) []visibilityProbe {
	lookup := workload.NewLookupQuery([]uint32{item})
	viewerLookup := lookup
	viewerLookup.HasViewer, viewerLookup.Viewer = true, t.workload.DrawViewer(random, t.Partition)
	initialViews := t.workload.InitialCounters(item)[workload.OpView]
	return []visibilityProbe{
		{workload.Op{Kind: workload.OpUpload, Entity: item}, lookup,
			func(hits []checker.Hit) bool { return len(hits) == 1 }},
		{workload.NewIncrementOp(random, workload.OpView, item, time.Now()), lookup,
			func(hits []checker.Hit) bool {
				return len(hits) == 1 && hits[0].Counters[workload.OpView] > initialViews
			}},
		{workload.Op{Kind: workload.OpAddHidden, Entity: viewerLookup.Viewer, Element: item}, viewerLookup,
			func(hits []checker.Hit) bool { return len(hits) == 0 }},
	}
}

// probeVisibility writes through one endpoint until ctx is done, and records the time from each
// acknowledgement until the last region's answer shows the write.
func (t *trial) probeVisibility(ctx, resendCtx context.Context, endpoint int) {
	connections := map[int]Connection{}
	for _, regionEndpoint := range t.topology.listRegionEndpoints() {
		connections[regionEndpoint] = t.system.Connect(t.workload, regionEndpoint)
		defer connections[regionEndpoint].Close()
	}
	random := t.newRandom()
	for item, ok := t.history.AllocateUpload(); ok; item, ok = t.history.AllocateUpload() {
		for _, probe := range t.buildProbes(item, &random) {
			if !t.waitForProbeTime(ctx) {
				return
			}
			run, sent := t.current.Load(), &batch{ops: []workload.Op{probe.op}}
			run.prepareBatch(sent, &random, time.Now())
			t.history.RecordSent(sent.ops)
			if !t.writeBatch(newContextSleep(resendCtx), sharedRecorder, connections[endpoint], run, sent) {
				return
			}
			acknowledged := time.Now()
			var regions sync.WaitGroup
			for _, connection := range connections {
				regions.Go(func() { t.waitUntilVisible(resendCtx, connection, run, &probe) })
			}
			regions.Wait()
			run.updateMeasurements(sharedRecorder, func(m *measurements) { m.VisibilityLag.recordDuration(time.Since(acknowledged)) })
		}
	}
}

// waitForProbeTime returns false once ctx is done. A phase without writes has no probes, which would keep the digests from agreeing.
func (t *trial) waitForProbeTime(ctx context.Context) bool {
	for {
		// At most 10 probes a second, and at low rates few enough to add about 1% to the queries.
		probeRate := min(max(t.current.Load().queryRate/2000, 1), 10)
		if isActive := concurrency.Sleep(ctx, time.Duration(float64(time.Second)/probeRate)); !isActive || t.current.Load().opRate > 0 {
			return isActive
		}
	}
}

func (t *trial) waitUntilVisible(ctx context.Context, connection Connection, run *phaseRun, probe *visibilityProbe) {
	attempt := &queryAttempt{drawnQuery: drawnQuery{query: probe.query}}
	start, outcomeCounts := time.Now(), map[string]int{}
	defer func() {
		if lag := time.Since(start); lag > time.Second {
			run.updateMeasurements(sharedRecorder, func(m *measurements) {
				m.OtherErrors = appendExamples(m.OtherErrors, fmt.Sprintf("a probe of an op of kind %d ended after %v, and its queries were %v", probe.op.Kind, lag.Round(time.Millisecond), outcomeCounts))
			})
		}
	}()
	for time.Since(start) < visibilityTimeout {
		switch isAnswered := t.sendAndCheck(connection, attempt); {
		case !isAnswered:
			outcomeCounts["failed"]++
		case len(attempt.answer.MissingShards) > 0:
			outcomeCounts["incomplete"]++
		case probe.isVisible(attempt.answer.Hits):
			return
		case attempt.answer.Degraded:
			outcomeCounts["stale"]++
		default:
			outcomeCounts["without the op"]++
		}
		if attempt.answerErr != nil {
			run.updateMeasurements(sharedRecorder, func(m *measurements) {
				m.SideQueries.Wrong++
				m.WrongErrors = appendExamples(m.WrongErrors, attempt.answerErr.Error())
			})
		}
		if !concurrency.Sleep(ctx, max(10*time.Millisecond, time.Since(start)/10)) {
			return
		}
	}
}
