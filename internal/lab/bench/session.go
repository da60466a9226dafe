package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/base/descriptors"
	"github.com/feeddb/feeddb/internal/base/offheap"
	"github.com/feeddb/feeddb/internal/lab/checker"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

const (
	// uploadCapacity lasts 75 minutes at 300,000 ops/s. Later uploads are replaced by other ops.
	uploadCapacity       = 1 << 23
	bruteForceQueryCount = 600
)

// Options configures Run.
type Options struct {
	Seed             uint64
	ItemCount        int
	CollectionSuffix string
	// Rates are in queries per second over all load generators. Without any, Run searches for
	// the highest rate at which the standard workload passes.
	Rates []float64
	// Scenarios are run at each rate. The default is the standard workload.
	Scenarios []string
	// Sweep reduces each query scenario to its queries alone at the full rate, and adds Report.Sweep.
	Sweep bool
	// Dense treats each region's storage node as one of the DenseNodeCount of a full-size region. See scenario_dense.go.
	Dense bool
	// HasRealText and MaxViewerCount are those of workload.Config.
	HasRealText    bool
	MaxViewerCount int
	// FeedsOnly replaces searches with feeds, for comparison with a system that has no text search.
	FeedsOnly bool
	// Duration is the length of a trial's measured phase, which follows Warmup.
	Duration, Warmup time.Duration
	// Partition identifies this load generator. The zero value is the only one.
	Partition workload.Partition
	// ReservedCores are cores of this machine that no server uses.
	ReservedCores []int
	// ProfileDirectory, if set, receives the servers' profiles of each phase.
	ProfileDirectory string
	// PauseMonitorCommand, if set, is a program and its arguments that calls PrintPauses.
	PauseMonitorCommand []string
	// Executable is the feeddb command, which some scenarios run beside the load.
	Executable string
	// Output receives the results as text, and Progress the current activity.
	Output, Progress io.Writer
}

// Validate reports the first option that Run would refuse. isLocal is true for a system from NewLocalCluster.
func (o *Options) Validate(isLocal bool) error {
	if _, err := workload.New(workload.Config{ItemCount: o.ItemCount}); err != nil {
		return err
	}
	const maxRate, maxGeneratorCount = 1e8, 16
	if index := slices.IndexFunc(o.Rates, func(rate float64) bool { return !(rate >= 1 && rate <= maxRate) }); index >= 0 {
		return fmt.Errorf("rate %v is outside [1, %.0f]", o.Rates[index], maxRate)
	}
	if o.MaxViewerCount != 0 && o.MaxViewerCount < maxGeneratorCount {
		return fmt.Errorf("viewer count %d is below %d", o.MaxViewerCount, maxGeneratorCount)
	}
	if o.Duration <= 0 || o.Warmup < 0 {
		return fmt.Errorf("duration %v must be positive and warmup %v must not be negative", o.Duration, o.Warmup)
	}
	if o.Partition.Count > maxGeneratorCount || o.Partition.Index >= max(o.Partition.Count, 1) {
		return fmt.Errorf("generator index %d must be below the generator count %d, which is at most %d", o.Partition.Index, o.Partition.Count, maxGeneratorCount)
	}
	return o.validateScenarios(isLocal)
}

// session is one data set in one system. Its history spans all trials.
type session struct {
	Options
	system   System
	cluster  *Cluster // Nil unless system is a feeddb cluster.
	topology Topology
	workload *workload.Workload
	history  *checker.History
	settler  settler
	pauses   pauseMonitor
	report   Report
	start    time.Time
	// profiles holds the rank profiles that scenarios have added, by name.
	profiles map[string]*workload.Profile
	// hasRetention is true once a scenario has given the item collection a retention.
	hasRetention bool
	// finalQueries are compared with brute force after the last trial.
	finalQueries []workload.Query
	// decisiveGates are the gates of the trials that decide Report.Passed.
	decisiveGates []Gate
	randomCount   atomic.Uint64
	exchangeCount int
}

// Run loads the data set into system, runs the trials and verifies the final state. A failed gate
// is not an error: see Report.Passed.
func Run(ctx context.Context, system System, options Options) (*Report, error) {
	cluster, _ := system.(*Cluster)
	if err := options.Validate(cluster != nil && cluster.local != nil); err != nil {
		return nil, err
	}
	descriptors.GrowTable(1 << 16)
	s, err := openSession(ctx, system, options)
	if err != nil {
		return nil, err
	}
	s.cluster = cluster
	defer s.startMonitors(ctx)()
	if err := s.loadDataSet(ctx); err != nil {
		return nil, err
	}
	switch {
	case len(s.Rates) == 0:
		err = s.searchHighestRate(ctx)
	case s.Sweep:
		err = s.runSweep(ctx)
	default:
		err = s.runScenarios(ctx)
	}
	if err != nil {
		return nil, err
	}
	s.report.Verification, err = s.verifyFinalState(ctx)
	if err != nil {
		return nil, err
	}
	s.concludeReport()
	return &s.report, nil
}

func openSession(ctx context.Context, system System, options Options) (s *session, err error) {
	options.Partition.Count = max(options.Partition.Count, 1)
	s = &session{Options: options, system: system, start: time.Now(), profiles: map[string]*workload.Profile{}}
	s.topology, err = system.Describe(ctx)
	if err != nil {
		return nil, err
	}
	fmt.Fprintf(s.Output, "seed %d, %d items, %d shards, %d endpoints\n", s.Seed, s.ItemCount, s.topology.ShardCount, len(s.topology.Endpoints))
	config, err := s.agreeOnConfig(ctx)
	if err != nil {
		return nil, err
	}
	s.workload, err = workload.New(config)
	if err != nil {
		return nil, err
	}
	s.history = checker.NewHistory(s.workload, checker.Options{ShardCount: s.topology.ShardCount, Partition: s.Partition, UploadCapacity: uploadCapacity})
	offheap.AdviseHugePages(s.history.GetItemMemory())
	s.settler.history = s.history
	s.report = Report{Seed: s.Seed, ItemCount: s.ItemCount, GeneratorCount: int(s.Partition.Count), Topology: s.topology}
	s.addFinalQueries(bruteForceQueryCount, s.drawStandardQuery)
	return s, nil
}

// agreeOnConfig returns the first load generator's configuration, if all have the same options.
func (s *session) agreeOnConfig(ctx context.Context) (workload.Config, error) {
	type proposal struct {
		Config  workload.Config
		Options string
	}
	own := proposal{
		workload.Config{
			Seed: s.Seed, ItemCount: s.ItemCount, Epoch: time.Now(), CollectionSuffix: s.CollectionSuffix, ExtraFields: s.collectExtraFields(),
			HasRealViewers: s.hasRealViewers(), HasRealText: s.HasRealText, MaxViewerCount: s.MaxViewerCount,
		},
		fmt.Sprintf("items %d, viewers %d, real text %t, rates %v, scenarios %v, sweep %t, duration %v, warmup %v",
			s.ItemCount, s.MaxViewerCount, s.HasRealText, s.Rates, s.Scenarios, s.Sweep, s.Duration, s.Warmup),
	}
	all, err := exchangeValues(ctx, s, own)
	if err != nil {
		return workload.Config{}, err
	}
	for index, other := range all {
		if other.Options != own.Options {
			return workload.Config{}, fmt.Errorf("generator %d has %s, but this one has %s", index, other.Options, own.Options)
		}
	}
	return all[0].Config, nil
}

func (s *session) startMonitors(ctx context.Context) (stopMonitors func()) {
	ctx, cancel := context.WithCancel(ctx)
	var monitors sync.WaitGroup
	monitors.Go(func() { s.settler.settleContinuously(ctx) })
	if len(s.PauseMonitorCommand) > 0 {
		monitors.Go(func() {
			if err := s.pauses.collectPauses(ctx, s.PauseMonitorCommand); ctx.Err() == nil {
				s.logProgress("the pause monitor exited, so later pauses are not reported: %v", err)
			}
		})
	}
	return func() {
		cancel()
		monitors.Wait()
	}
}

// offerHeadline makes a standard trial the headline, unless a passing one outranks it.
func (s *session) offerHeadline(result *TrialResult) {
	current := s.report.Headline
	hasNoPassingResult := current == nil || len(listFailedGates(current.Gates)) > 0
	if hasNoPassingResult || result.hasPassed() && result.Rate >= current.QueryRate {
		s.report.Headline = result.Phases[len(result.Phases)-1]
	}
}

func (s *session) concludeReport() {
	gates := slices.Concat(s.decisiveGates, s.report.Verification.Gates)
	for _, trial := range s.report.Trials {
		gates = append(gates, slices.DeleteFunc(trial.listGates(), func(gate Gate) bool { return !gate.Correctness })...)
	}
	failedGates := listFailedGates(gates)
	s.report.Correct, s.report.Passed = isCorrect(gates), len(failedGates) == 0
	writeConclusion(s.Output, &s.report, failedGates)
}

func (s *session) logProgress(format string, arguments ...any) {
	fmt.Fprintf(s.Progress, "[%4.0f s] %s\n", time.Since(s.start).Seconds(), fmt.Sprintf(format, arguments...))
}

// newRandom returns a sequence that no other goroutine or load generator uses.
func (s *session) newRandom() workload.Random {
	return s.workload.NewRandom(s.randomCount.Add(1)<<16 | uint64(s.Partition.Index))
}

func (s *session) drawStandardQuery(random *workload.Random) workload.Query {
	if s.FeedsOnly {
		return s.workload.NewFeedQuery(s.workload.DrawViewer(random, s.Partition))
	}
	return s.workload.DrawQuery(random, s.Partition)
}

func (s *session) addFinalQueries(count int, drawQuery func(*workload.Random) workload.Query) {
	random := s.newRandom()
	for range count {
		s.finalQueries = append(s.finalQueries, drawQuery(&random))
	}
}

// exchangeValues returns the value of every load generator, and so is also a barrier. All
// generators must make the same sequence of calls.
func exchangeValues[Value any](ctx context.Context, s *session, value Value) ([]Value, error) {
	if s.Partition.Count == 1 {
		return []Value{value}, nil
	}
	exchanger, ok := s.system.(Exchanger)
	if !ok {
		return nil, fmt.Errorf("generator count is %d, but the system supports only one", s.Partition.Count)
	}
	encoded, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	s.exchangeCount++
	all, err := exchanger.Exchange(ctx, fmt.Sprintf("%d-%d", s.Seed, s.exchangeCount), s.Partition, encoded)
	if err != nil {
		return nil, fmt.Errorf("wait for the other load generators: %w", err)
	}
	values := make([]Value, len(all))
	for index := range all {
		if err := json.Unmarshal(all[index], &values[index]); err != nil {
			return nil, fmt.Errorf("decode the value of generator %d: %w", index, err)
		}
	}
	return values, nil
}
