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

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/lab/workload"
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
	// hasStandardQueries is set by applyDefaults if drawQuery is nil.
	hasStandardQueries bool
	// hasImmediateBatches sends every batch as workload.Immediate with op ids only where drawOp assigns them, and no op alone.
	hasImmediateBatches bool
	// drawSideQuery supplies sideShare of the queries. They are checked, but are counted apart
	// and have no latency gate.
	drawSideQuery func(*workload.Random) workload.Query
	sideShare     float64
	// traceShare is the share of the other queries that ask for their calls. applyDefaults sets it.
	traceShare float64
	// failedShards, if set, gives by region the only shards that an answer may name as missing.
	failedShards map[string][]int
	// maxDialCount, if positive, bounds the connections that each workerPool opens at a time. The wait of further requests counts as latency.
	maxDialCount int
	// measure, if set, adds figures to the result before the gates read it. It runs in the order of the phases.
	measure func(*PhaseResult, *measurements)
	// gates apply in addition to the correctness gates.
	gates []gateFunc
}

const warmupPhaseName, steadyPhaseName = "warmup", "steady"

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
	recorders  []recorder // sharedRecorder, then one for each sendThread.
	// figures and series hold what action measured.
	figures map[string]float64
	series  map[string][]float64
}

// sharedRecorder is the recorder of the visibility probes, the omission checks and the traces.
const sharedRecorder = 0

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

func (p *phaseRun) updateMeasurements(recorderIndex int, update func(*measurements)) {
	recorder := &p.recorders[recorderIndex]
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	update(&recorder.measurements)
}

// trial is one continuous period of load.
type trial struct {
	*session
	current   atomic.Pointer[phaseRun]
	threads   []*sendThread
	schedules []*schedule
	reactions []*regionReactions // Indexed by endpoint.
	clients   []regionClient     // Indexed by endpoint.
	// sampleRequested asks the next answer to be sent to samples.
	sampleRequested atomic.Bool
	samples         chan timedSample
	traces          chan queryTrace
}

func (t *trial) applyDefaults(next *phase) {
	if next.batchSize == 0 {
		// Each region's application collects ops for up to 100 ms.
		opsPerRegion := next.opRate / float64(len(t.topology.listRegionEndpoints())) / 10
		next.batchSize = min(max(int(opsPerRegion), 1), workload.MaxBatchSize)
	}
	if next.drawQuery == nil {
		next.drawQuery, next.hasStandardQueries = t.drawStandardQuery, true
	}
	next.traceShare = t.chooseTraceShare(next.queryRate)
	if next.drawOp == nil {
		next.drawOp = t.workload.DrawOp
	}
}

func (t *trial) beginPhase(next phase) *phaseRun {
	run := &phaseRun{phase: next, previous: t.current.Load(), recorders: make([]recorder, 1+len(t.threads)), figures: map[string]float64{}}
	for index := range run.recorders {
		run.recorders[index].measurements = newMeasurements(len(t.topology.Endpoints))
	}
	run.start = time.Now()
	t.current.Store(run)
	return run
}

// prepareLoad opens the connections that the phases need. stopLoad waits for the requests in flight.
func (t *trial) prepareLoad(ctx context.Context, phases []phase) (startLoad func(start time.Time), stopLoad func()) {
	sendCtx, stopSending := context.WithCancel(ctx)
	resendCtx, stopResending := context.WithCancel(ctx)
	t.addThreads(t.newQueryTraffic(phases), t.newWriteTraffic(resendCtx), phases)
	addProcessors(len(t.threads))
	var running sync.WaitGroup
	for _, thread := range t.threads {
		running.Go(func() { thread.openConnections(ctx) })
	}
	running.Wait()
	startLoad = func(start time.Time) {
		for _, schedule := range t.schedules {
			schedule.start = start
		}
		for _, thread := range t.threads {
			running.Go(func() { thread.runSchedules(sendCtx) })
		}
		for _, endpoint := range t.topology.listRegionEndpoints() {
			running.Go(func() { t.probeVisibility(sendCtx, resendCtx, endpoint) })
		}
		running.Go(func() { t.checkSamples(sendCtx) })
		running.Go(func() { t.recordTraces(sendCtx) })
	}
	return startLoad, func() {
		stopSending()
		defer stopResending()
		defer time.AfterFunc(drainTimeout, stopResending).Stop()
		running.Wait()
		for _, thread := range t.threads {
			thread.Close()
		}
		addProcessors(-len(t.threads))
	}
}

var processorMutex sync.Mutex

// addProcessors changes GOMAXPROCS by count.
func addProcessors(count int) {
	processorMutex.Lock()
	defer processorMutex.Unlock()
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0) + count)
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
	s.logProgress("running %s at %.0f queries/s", scenario, rate)
	t := &trial{session: s, reactions: newReactions(&s.topology), clients: newRegionClients(&s.topology), samples: make(chan timedSample, 1), traces: make(chan queryTrace, 256)}
	durationsBefore := s.readNodeDurations(ctx)
	runs, readings, err := t.runPhases(ctx, fmt.Sprintf("%s-%.0f", scenario, rate), phases)
	if err != nil {
		return nil, err
	}
	result, durations := &TrialResult{Scenario: scenario, Rate: rate}, s.readNodeDurations(ctx)
	for index, run := range runs {
		merged, err := s.collectMeasurements(ctx, run, &readings[index], &readings[index+1])
		if err != nil {
			return nil, err
		}
		summary := s.buildPhaseResult(run, merged)
		if run.name == steadyPhaseName {
			summary.Times.addWriteSteps(summary, merged, durationsBefore, durations)
		}
		result.Phases = append(result.Phases, summary)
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
	for index := range phases {
		t.applyDefaults(&phases[index])
	}
	startLoad, stopLoad := t.prepareLoad(ctx, phases)
	defer stopLoad()
	if _, err := exchangeValues(ctx, t.session, true); err != nil {
		return nil, nil, err
	}
	for index, next := range phases {
		run := t.beginPhase(next)
		runs[index] = run
		if index == 0 {
			startLoad(run.start)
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

// collectMeasurements merges a phase's measurements over all recorders and load generators.
func (s *session) collectMeasurements(ctx context.Context, run *phaseRun, before, after *usageReading) (*measurements, error) {
	local := newMeasurements(len(s.topology.Endpoints))
	for index := range run.recorders {
		local.addFrom(&run.recorders[index].measurements)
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
		all[0].addFrom(other)
	}
	return all[0], nil
}
