package bench

import (
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/feeddb/feeddb/internal/concurrency"
	"github.com/feeddb/feeddb/internal/workload"
)

// phase is a period of constant offered load. A trial runs its phases with no gap in the load.
type phase struct {
	name string
	// The phase lasts for duration, and until action has returned.
	duration time.Duration
	action   func(ctx context.Context, run *phaseRun) error
	// queryRate and opRate are per second, over all load generators.
	queryRate, opRate float64
	// batchSize, drawQuery and drawOp replace the standard workload's if set.
	batchSize int
	drawQuery func(*workload.Random) workload.Query
	drawOp    func(*workload.Random, time.Time) workload.Op
	// drawSideQuery supplies sideShare of the queries. They are checked, but are counted apart
	// and have no latency gate.
	drawSideQuery func(*workload.Random) workload.Query
	sideShare     float64
	// expectedMissing, if set, gives the missing shards of every answer by region.
	expectedMissing map[string][]int
	// gates apply in addition to the correctness gates.
	gates []gateFunc
}

const warmupPhaseName = "warmup"

// getProfileDuration leaves a gap before the next phase, because a node records one CPU profile at a time.
func (p phase) getProfileDuration() time.Duration {
	switch {
	case p.name == warmupPhaseName:
		return 0
	case p.duration == 0:
		return 4 * time.Second // The length of the phase is not known in advance.
	default:
		return min(p.duration-time.Second, time.Minute)
	}
}

// phaseRun is a phase in progress. A request belongs to the phase in which it was scheduled.
type phaseRun struct {
	phase
	start, end time.Time
	previous   *phaseRun
	recorders  []recorder // Indexed by endpoint, to limit lock contention.
	// figures and series hold what action measured.
	figures map[string]float64
	series  map[string][]float64
}

type recorder struct {
	mutex sync.Mutex
	measurements
}

func (p *phaseRun) findPhaseAt(instant time.Time) *phaseRun {
	for p.previous != nil && instant.Before(p.start) {
		p = p.previous
	}
	return p
}

// recordElapsed records the time since the start of the phase as a figure.
func (p *phaseRun) recordElapsed(name string) { p.figures[name] = time.Since(p.start).Seconds() }

func (p *phaseRun) updateMeasurements(endpoint int, update func(*measurements)) {
	recorder := &p.recorders[endpoint]
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	update(&recorder.measurements)
}

// trial is one continuous period of load.
type trial struct {
	*session
	current    atomic.Pointer[phaseRun]
	queryPools []*workerPool
	writePools []*workerPool
	// sampleRequested asks the next answer to be sent to samples.
	sampleRequested atomic.Bool
	samples         chan timedSample
}

func (t *trial) beginPhase(next phase) *phaseRun {
	endpointCount := len(t.topology.Endpoints)
	if next.batchSize == 0 {
		// Each region's application collects ops for up to 100 ms.
		opsPerRegion := next.opRate / float64(len(t.topology.listRegionEndpoints())) / 10
		next.batchSize = min(max(int(opsPerRegion), 1), workload.MaxBatchSize)
	}
	if next.drawQuery == nil {
		next.drawQuery = t.drawStandardQuery
	}
	if next.drawOp == nil {
		next.drawOp = t.workload.DrawOp
	}
	run := &phaseRun{phase: next, previous: t.current.Load(), recorders: make([]recorder, endpointCount), figures: map[string]float64{}}
	for endpoint := range run.recorders {
		run.recorders[endpoint].measurements = newMeasurements(endpointCount)
	}
	run.start = time.Now()
	t.current.Store(run)
	return run
}

// The most connections to one endpoint. Past them requests wait, and the wait counts as latency.
const (
	maxQueryConnections = 2048
	maxWriteConnections = 1024
)

// startLoad starts sending. The returned function stops it, and waits for the requests in flight.
func (t *trial) startLoad(ctx context.Context) (stopLoad func()) {
	sendCtx, stopSending := context.WithCancel(ctx)
	resendCtx, stopResending := context.WithCancel(ctx)
	share := 1 / float64(len(t.topology.Endpoints)) / float64(t.Partition.Count)
	getQueryRate := func(run *phaseRun) float64 { return run.queryRate * share }
	getBatchRate := func(run *phaseRun) float64 { return run.opRate * share / float64(run.batchSize) }
	// Open enough connections in advance for every request to take the whole deadline.
	getInitialSize := func(rate float64) int { return 2 + int(rate*workload.Deadline.Seconds()) }
	var schedules []*schedule
	for endpoint := range t.topology.Endpoints {
		connect := func() Connection { return t.system.Connect(t.workload, endpoint) }
		queryPool := newWorkerPool(getInitialSize(getQueryRate(t.current.Load())), maxQueryConnections, connect,
			func(connection Connection, next *request) { t.runQuery(endpoint, connection, next) })
		writePool := newWorkerPool(getInitialSize(getBatchRate(t.current.Load())), maxWriteConnections, connect,
			func(connection Connection, next *request) { t.runBatch(resendCtx, endpoint, connection, next) })
		t.queryPools, t.writePools = append(t.queryPools, queryPool), append(t.writePools, writePool)
		schedules = append(schedules,
			&schedule{queryPool, t.newRandom(), t.current.Load, getQueryRate, func(next *request) { recordUnsentQuery(endpoint, next) }},
			&schedule{writePool, t.newRandom(), t.current.Load, getBatchRate, func(next *request) { recordUnsentBatch(endpoint, next) }})
	}
	var senders sync.WaitGroup
	for _, schedule := range schedules {
		senders.Go(func() { schedule.dispatchRequests(sendCtx) })
	}
	for _, endpoint := range t.topology.listRegionEndpoints() {
		senders.Go(func() { t.probeVisibility(sendCtx, resendCtx, endpoint) })
	}
	senders.Go(func() { t.checkSamples(sendCtx) })
	return func() {
		stopSending()
		defer stopResending()
		defer time.AfterFunc(drainTimeout, stopResending).Stop()
		senders.Wait()
		for _, pool := range append(t.queryPools, t.writePools...) {
			pool.Close()
		}
	}
}

// suspendGarbageCollection keeps the collector from delaying requests. The load allocates little,
// and the collector still runs if the heap grows by 2 GiB.
func suspendGarbageCollection() (resume func()) {
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	percent, limit := debug.SetGCPercent(-1), debug.SetMemoryLimit(int64(memory.Sys-memory.HeapReleased)+2<<30)
	return func() {
		debug.SetGCPercent(percent)
		debug.SetMemoryLimit(limit)
	}
}

// runTrial offers the load of each phase in turn.
func (s *session) runTrial(ctx context.Context, scenario string, rate float64, phases []phase) (*TrialResult, error) {
	defer suspendGarbageCollection()()
	if _, err := exchangeValues(ctx, s, true); err != nil {
		return nil, err
	}
	s.logProgress("running %s at %.0f queries/s", scenario, rate)
	t := &trial{session: s, samples: make(chan timedSample, 1)}
	runs, readings, err := t.runPhases(ctx, fmt.Sprintf("%s-%.0f", scenario, rate), phases)
	if err != nil {
		return nil, err
	}
	result := &TrialResult{Scenario: scenario, Rate: rate}
	for index, run := range runs {
		merged, err := s.collectMeasurements(ctx, run, &readings[index], &readings[index+1])
		if err != nil {
			return nil, err
		}
		result.Phases = append(result.Phases, s.buildPhaseResult(run, merged))
	}
	s.report.Trials = append(s.report.Trials, result)
	writeTrial(s.Output, result)
	return result, nil
}

// runPhases returns the completed phases, and the usage at each boundary of a phase.
func (t *trial) runPhases(ctx context.Context, trialName string, phases []phase) ([]*phaseRun, []usageReading, error) {
	runs, readings := make([]*phaseRun, len(phases)), make([]usageReading, len(phases)+1)
	var observers errgroup.Group
	defer observers.Wait()
	for index, next := range phases {
		run := t.beginPhase(next)
		if runs[index] = run; index == 0 {
			defer t.startLoad(ctx)()
		}
		observers.Go(func() error {
			readings[index] = t.readUsage(ctx)
			return nil
		})
		if profiler, ok := t.system.(Profiler); ok && t.ProfileDirectory != "" && next.getProfileDuration() >= 2*time.Second {
			observers.Go(func() error {
				return profiler.SaveProfiles(ctx, filepath.Join(t.ProfileDirectory, trialName+"-"+next.name), next.getProfileDuration())
			})
		}
		if next.action != nil {
			if err := next.action(ctx, run); err != nil {
				return nil, nil, fmt.Errorf("phase %s: %w", next.name, err)
			}
		}
		if !concurrency.Sleep(ctx, next.duration-time.Since(run.start)) {
			return nil, nil, ctx.Err()
		}
		run.end = time.Now()
	}
	// A phase with no load ends the schedule.
	t.beginPhase(phase{})
	readings[len(phases)] = t.readUsage(ctx)
	if err := observers.Wait(); err != nil {
		t.logProgress("some profiles were not saved: %v", err)
	}
	return runs, readings, nil
}

// collectMeasurements merges a phase's measurements over all endpoints and load generators.
func (s *session) collectMeasurements(ctx context.Context, run *phaseRun, before, after *usageReading) (*measurements, error) {
	local := newMeasurements(len(run.recorders))
	for endpoint := range run.recorders {
		local.mergeFrom(&run.recorders[endpoint].measurements)
	}
	local.Seconds = run.end.Sub(run.start).Seconds()
	local.Nodes, local.GeneratorCores = subtractUsage(before, after)
	local.Machine = subtractMachineUsage(before, after)
	s.pauses.recordPauses(&local.IdlePauses, run.start, run.end)
	all, err := exchangeValues(ctx, s, &local)
	if err != nil {
		return nil, err
	}
	for _, other := range all[1:] {
		all[0].mergeFrom(other)
	}
	return all[0], nil
}
