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

const (
	// visibilityTimeout is the lag recorded for a write that does not become visible.
	visibilityTimeout = stalenessLimit + time.Second
	minProbeInterval  = 10 * time.Millisecond
	maxProbedRouters  = 4 // Of each region.
)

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
	connectionsByRegion, writer := map[string][]Connection{}, t.system.Connect(t.workload, endpoint)
	defer writer.Close()
	for index, router := range t.topology.Endpoints {
		if len(connectionsByRegion[router.Region]) < maxProbedRouters {
			connection := t.system.Connect(t.workload, index)
			defer connection.Close()
			connectionsByRegion[router.Region] = append(connectionsByRegion[router.Region], connection)
		}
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
			if !t.writeBatch(newContextSleep(resendCtx), sharedRecorder, writer, run, sent) {
				return
			}
			acknowledged := time.Now()
			var regions sync.WaitGroup
			for _, connections := range connectionsByRegion {
				regions.Go(func() { t.waitUntilVisible(resendCtx, connections, run, &probe) })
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

// waitUntilVisible returns once one of a region's routers has given a complete answer with the write. A refused or incomplete
// answer says nothing about the write, so the next router is asked soon, as a client would. That time still counts.
func (t *trial) waitUntilVisible(ctx context.Context, connections []Connection, run *phaseRun, probe *visibilityProbe) {
	attempt, start := &queryAttempt{drawnQuery: drawnQuery{query: probe.query}}, time.Now()
	var unansweredCount, outdatedCount int
	for time.Since(start) < visibilityTimeout {
		interval := minProbeInterval
		if !t.sendAndCheck(connections[unansweredCount%len(connections)], attempt) || len(attempt.answer.MissingShards) > 0 {
			unansweredCount++
		} else if probe.isVisible(attempt.answer.Hits) {
			break
		} else {
			outdatedCount, interval = outdatedCount+1, max(interval, time.Since(start)/10)
		}
		if attempt.answerErr != nil {
			run.updateMeasurements(sharedRecorder, func(m *measurements) {
				m.SideQueries.Wrong++
				m.WrongErrors = appendExamples(m.WrongErrors, attempt.answerErr.Error())
			})
		}
		if !concurrency.Sleep(ctx, interval) {
			return
		}
	}
	if lag := time.Since(start); lag > time.Second {
		description := fmt.Sprintf("a visibility probe took %v: %d answers lacked the write, and %d were refused or incomplete", lag.Round(time.Millisecond), outdatedCount, unansweredCount)
		run.updateMeasurements(sharedRecorder, func(m *measurements) { m.VisibilityErrors = appendExamples(m.VisibilityErrors, description) })
	}
}
