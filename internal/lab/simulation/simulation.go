// Package simulation runs a cluster's production replication, recovery, log, merge, membership,
// write-routing and read-accounting code in one goroutine, on a simulated clock, network and disk. A seed determines
// the whole run. Safety is checked after every step, and convergence after the faults end.
//
// Not simulated: Raft (one controller stands for the voters), the Pebble store and the index
// (crdt.State stands for them), the transport, and the goroutines of the drivers.
package simulation

import (
	"container/heap"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	startupDuration = time.Second
	// convergenceTimeout is the promised time from a heal until all replicas agree.
	convergenceTimeout = 30 * time.Second
	// firstExtendedSeed is the lowest seed with the extended workload. Lower seeds, such as the regression seeds, keep theirs.
	firstExtendedSeed = 1_000_000_000
	// firstCounterSetSeed is the lowest seed that also sets counters. Routed seeds do not.
	firstCounterSetSeed = 2_000_000_000
	// From firstWeightsSeed to firstRoutedSeed, ops also change a weights field.
	firstWeightsSeed = 3_000_000_000
	// firstRoutedSeed is the lowest seed whose clients write through routers.
	firstRoutedSeed = 1_000_000_000_000
	// firstViewerCopySeed is the lowest routed seed whose nodes also keep viewer copies.
	firstViewerCopySeed = 2_000_000_000_000
	// firstRouterCutSeed is the lowest of those in which routers also lose their own links to single nodes.
	firstRouterCutSeed = 3_000_000_000_000
)

var wallClockStart = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// Result summarizes one run.
type Result struct {
	// Fingerprint hashes every message and its time. Equal seeds give equal fingerprints.
	Fingerprint uint64
	// Counts says how often each kind of event occurred.
	Counts map[string]int
}

// violation is the panic value by which a checker ends a run.
type violation struct{ error }

type event struct {
	at    time.Duration
	order uint64
	run   func()
}

type eventHeap []event

func (h *eventHeap) Len() int      { return len(*h) }
func (h *eventHeap) Swap(a, b int) { (*h)[a], (*h)[b] = (*h)[b], (*h)[a] }
func (h *eventHeap) Less(a, b int) bool {
	first, second := &(*h)[a], &(*h)[b]
	return first.at < second.at || first.at == second.at && first.order < second.order
}
func (h *eventHeap) Push(value any) { *h = append(*h, value.(event)) }
func (h *eventHeap) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

// world is the state of one run.
type world struct {
	random     *rand.Rand
	trace      io.Writer
	afterEvent func() // May be nil.
	now        time.Duration
	events     eventHeap
	eventCount uint64
	digest     *xxhash.Digest
	counts     map[string]int

	scenario   scenario
	nodes      []*node
	lastLossAt [maxEndpoints][maxEndpoints]time.Duration // Of a packet between a router and a node.
	routers    []*router                                 // One for each region, or nil.
	network    network
	controller controller
	history    history
	retention  retentionHistory
	isHealed   bool
	// hasReconfigured is set once a node has restarted or the shard map has changed.
	hasReconfigured bool
	// extraWriteTimeout is added to writeTimeout, which is shorter than a router's.
	extraWriteTimeout time.Duration
	// hasExtendedWorkload adds resends with other batch boundaries.
	hasExtendedWorkload bool
	hasCounterSets      bool
	hasWeights          bool
	hasViewerCopies     bool
	hasRouterCuts       bool
	// recovering is the node whose disk lost data that it has not regained. The guarantees cover one at a time.
	recovering *node
	// hasReactivatedPair is set once an old disk has made both members of a retired pair consider it active.
	hasReactivatedPair bool
	// forfeited holds the acknowledged ops whose loss an operator has accepted.
	forfeited map[*op]bool
	// activated holds the full replicas that some shard map has let routers read.
	activated map[membership]bool
}

// Run simulates the seed and returns the first violation. It describes the run on trace, unless that is nil.
func Run(seed uint64, trace io.Writer) (Result, error) {
	if seed >= firstRoutedSeed {
		return runWorld(seed, trace, (*world).runWithRouters)
	}
	if seed%outageSeedInterval == 0 {
		return runWorld(seed, trace, (*world).runOutage)
	}
	return runWorld(seed, trace, func(w *world) {
		w.createCluster()
		w.runUntil(startupDuration)
		w.startWorkload()
		w.startFaults()
		w.runUntil(startupDuration + w.scenario.duration)
		w.heal()
		w.awaitConvergence()
	})
}

func runWorld(seed uint64, trace io.Writer, script func(*world)) (result Result, err error) {
	w := &world{random: rand.New(rand.NewPCG(seed, 0)), trace: trace, digest: xxhash.New(), counts: map[string]int{}, activated: map[membership]bool{}}
	w.retention.isEnabled = seed%retentionSeedInterval == 0 && seed < firstRoutedSeed
	w.hasExtendedWorkload = seed >= firstExtendedSeed
	w.hasCounterSets = seed >= firstCounterSetSeed && seed < firstWeightsSeed
	w.hasWeights = seed >= firstWeightsSeed && seed < firstRoutedSeed
	w.hasViewerCopies, w.hasRouterCuts = seed >= firstViewerCopySeed, seed >= firstRouterCutSeed
	defer func() {
		result = Result{Fingerprint: w.digest.Sum64(), Counts: w.counts}
		switch cause := recover().(type) {
		case nil:
		case violation:
			err = fmt.Errorf("seed %d at %v: %w", seed, w.now, cause.error)
		default:
			err = fmt.Errorf("seed %d at %v: panic: %v\n%s", seed, w.now, cause, debug.Stack())
		}
	}()
	script(w)
	return result, nil
}

func (w *world) schedule(delay time.Duration, run func()) {
	w.eventCount++
	w.events = append(w.events, event{w.now + delay, w.eventCount, run})
	heap.Fix(&w.events, len(w.events)-1)
}

// repeat runs a task at random intervals with the given mean, until the heal.
func (w *world) repeat(meanInterval time.Duration, run func()) {
	w.schedule(w.drawDuration(2*meanInterval), func() {
		if !w.isHealed {
			run()
			w.repeat(meanInterval, run)
		}
	})
}

func (w *world) runUntil(end time.Duration) {
	for len(w.events) > 0 && w.events[0].at <= end {
		next := w.events[0]
		heap.Pop(&w.events)
		w.now = next.at
		next.run()
		if w.afterEvent != nil {
			w.afterEvent()
		}
	}
	w.now = end
}

// drawDuration returns a uniform duration in (0, maximum].
func (w *world) drawDuration(maximum time.Duration) time.Duration {
	return 1 + time.Duration(w.random.Int64N(int64(maximum)))
}

func (w *world) drawBool(probability float64) bool { return w.random.Float64() < probability }

func drawFrom[T any](w *world, choices ...T) T { return choices[w.random.IntN(len(choices))] }

// record counts an event and writes it to the trace.
func (w *world) record(kind string, details ...any) {
	w.counts[kind]++
	if w.trace != nil {
		fmt.Fprintln(w.trace, append([]any{w.now, kind + ":"}, details...)...)
	}
}

// failf ends the run with a violation of the named guarantee.
func (w *world) failf(guarantee, format string, arguments ...any) {
	panic(violation{fmt.Errorf("%s violated: %s", guarantee, fmt.Sprintf(format, arguments...))})
}
