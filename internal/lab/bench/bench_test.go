package bench

import (
	"context"
	"errors"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/feeddb/feeddb/internal/lab/checker"
	"github.com/feeddb/feeddb/internal/lab/checker/checkertest"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

// modelSystem serves two regions from one model, on half a core. Its hooks plant defects.
type modelSystem struct {
	*checkertest.Model
	start           time.Time
	divergentShards int
	changeAnswer    func(query *workload.Query, answer *checker.Answer)
	// writeOps, if set, handles the batches that follow the load.
	writeOps     func(model *checkertest.Model, ops []workload.Op) error
	observeWrite func(ops []workload.Op, visibility workload.Visibility)
	writeDelays  [workload.VisibilityCount]time.Duration
	isLoaded     atomic.Bool
}

func (m *modelSystem) Describe(context.Context) (Topology, error) {
	return Topology{Endpoints: []Endpoint{{Name: "a-0", Region: "a"}, {Name: "b-0", Region: "b"}}, ShardCount: checkertest.ShardCount}, nil
}

func (m *modelSystem) CreateCollections(_ context.Context, generator *workload.Workload) error {
	m.Model, m.start = checkertest.NewModel(generator), time.Now()
	return nil
}

func (m *modelSystem) Connect(*workload.Workload, int) Connection { return &modelConnection{system: m} }

func (m *modelSystem) ReadUsage(context.Context) []NodeUsage {
	return []NodeUsage{{Node: "model", Time: time.Now(), CPUSeconds: time.Since(m.start).Seconds() / 2}}
}

func (m *modelSystem) CountDivergentShards(context.Context) (int, error) {
	return m.divergentShards, nil
}

type modelConnection struct {
	system *modelSystem
	answer *checker.Answer
}

func (c *modelConnection) SendQuery(query *workload.Query) error {
	c.system.isLoaded.Store(true)
	time.Sleep(time.Millisecond)
	c.answer = c.system.RunQuery(query)
	if c.system.changeAnswer != nil {
		c.system.changeAnswer(query, c.answer)
	}
	return nil
}

func (c *modelConnection) DecodeAnswer(_ *workload.Query, answer *checker.Answer) error {
	*answer = *c.answer
	return nil
}

func (c *modelConnection) WriteOps(ops []workload.Op, visibility workload.Visibility) error {
	time.Sleep(time.Millisecond + c.system.writeDelays[visibility])
	if c.system.observeWrite != nil && c.system.isLoaded.Load() {
		c.system.observeWrite(ops, visibility)
	}
	if c.system.writeOps != nil && c.system.isLoaded.Load() {
		return c.system.writeOps(c.system.Model, slices.Clone(ops))
	}
	c.system.ApplyOps(ops)
	return nil
}

func (c *modelConnection) Close() {}

const testRate = 200

// runInVirtualTime runs scenarios or else the standard workload, and returns the report and the names of its failed gates.
func runInVirtualTime(t *testing.T, system *modelSystem, output io.Writer, scenarios ...string) (report *Report, failedGates []string) {
	synctest.Test(t, func(t *testing.T) {
		var err error
		report, err = Run(t.Context(), system, Options{Seed: 1, ItemCount: 2000, Rates: []float64{testRate}, Scenarios: scenarios, Duration: 8 * time.Second, Output: output, Progress: io.Discard})
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Minute) // Runs the timers of planted delays.
	})
	return report, listFailedGates(append(report.Trials[0].listGates(), report.Verification.Gates...))
}

func TestCorrectSystemPasses(t *testing.T) {
	var output strings.Builder
	report, _ := runInVirtualTime(t, &modelSystem{}, &output)
	perCore := report.Headline.GoodPerCore
	if !report.Passed || perCore < 1.8*testRate || perCore > 2.2*testRate || report.Headline.OmissionSamples == 0 || !strings.HasSuffix(output.String(), " good answers/s per server core\n") {
		t.Errorf("expected a pass with about %d good answers/s per core:\n%s", 2*testRate, &output)
	}
}

func isTimedFeed(query *workload.Query) bool {
	return query.Kind == workload.QueryFeed && query.Deadline == workload.Deadline
}

func TestOutageExcusesOnlyAnswersThatItMadeLate(t *testing.T) {
	scheduled := time.Now()
	for _, testCase := range []struct {
		outageEndMs, receivedMs int // Since the query was scheduled.
		expectedPass            bool
	}{{500, 700, true}, {30, 89, true}, {30, 91, false}, {-1, 61, false}} {
		attempt := queryAttempt{
			drawnQuery: drawnQuery{query: workload.Query{Deadline: workload.Deadline}}, sent: scheduled,
			outageEnd: scheduled.Add(time.Duration(testCase.outageEndMs) * time.Millisecond), received: scheduled.Add(time.Duration(testCase.receivedMs) * time.Millisecond),
		}
		result := PhaseResult{Queries: attempt.classifyOutcome(scheduled), Causes: map[string]int64{attempt.findLateCause(scheduled): 1}}
		if gate := checkLateAfterOutage(&result); gate.Passed != testCase.expectedPass {
			t.Errorf("%+v: gate = %+v", testCase, gate)
		}
	}
}

func TestEachGateCanFail(t *testing.T) {
	var isFirstLate, isFirstLost atomic.Bool
	for expectedGate, system := range map[string]*modelSystem{
		"good_answers": {changeAnswer: func(query *workload.Query, answer *checker.Answer) {
			if isTimedFeed(query) && query.Viewer == 0 {
				answer.Degraded, answer.StaleShards = true, []int{0}
			}
		}},
		"late_answers": {changeAnswer: func(query *workload.Query, _ *checker.Answer) {
			if isTimedFeed(query) && !isFirstLate.Swap(true) {
				time.Sleep(60 * time.Millisecond)
			}
		}},
		"blank_feeds": {changeAnswer: func(query *workload.Query, answer *checker.Answer) {
			if isTimedFeed(query) && query.Viewer == 0 {
				answer.Hits = nil
			}
		}},
		"wrong_answers": {changeAnswer: func(query *workload.Query, answer *checker.Answer) {
			if isTimedFeed(query) {
				answer.Hits = answer.Hits[1:]
			}
		}},
		"brute_force": {changeAnswer: func(query *workload.Query, answer *checker.Answer) {
			if query.Kind == workload.QueryFeed && !isTimedFeed(query) {
				answer.Hits = answer.Hits[:len(answer.Hits)-1]
			}
		}},
		"immediate_writes": {writeDelays: [...]time.Duration{workload.Immediate: 20 * time.Millisecond, workload.Eventual: 0}},
		"eventual_writes":  {writeDelays: [...]time.Duration{workload.Eventual: 150 * time.Millisecond}},
		"visibility": {writeOps: func(model *checkertest.Model, ops []workload.Op) error {
			time.AfterFunc(1100*time.Millisecond, func() { model.ApplyOps(ops) })
			return nil
		}},
		"counters": {writeOps: func(model *checkertest.Model, ops []workload.Op) error {
			model.ApplyOps(slices.DeleteFunc(ops, func(op workload.Op) bool { return op.Kind == workload.OpLike && !isFirstLost.Swap(true) }))
			return nil
		}},
		"acknowledged": {writeOps: func(*checkertest.Model, []workload.Op) error { return errors.New("unavailable") }},
		"digests":      {divergentShards: 1},
	} {
		if report, failedGates := runInVirtualTime(t, system, io.Discard); report.Passed || !slices.Contains(failedGates, expectedGate) {
			t.Errorf("failed gates are %v, expected %s among them", failedGates, expectedGate)
		}
	}
}

// A closed loop would send few queries during a stall, and so report few slow ones.
func TestStallDelaysEveryScheduledQuery(t *testing.T) {
	var stallEnd atomic.Pointer[time.Time]
	report, _ := runInVirtualTime(t, &modelSystem{changeAnswer: func(query *workload.Query, _ *checker.Answer) {
		if query.Deadline == workload.Deadline {
			stallEnd.CompareAndSwap(nil, new(time.Now().Add(2*time.Second)))
			time.Sleep(time.Until(*stallEnd.Load()))
		}
	}}, io.Discard)
	if lateCount := report.Headline.Queries.Late; lateCount < 1.6*testRate || !report.Correct {
		t.Errorf("a stall of 2 s at %d queries/s made %d answers late; correct is %t", testRate, lateCount, report.Correct)
	}
}

func TestSearchRate(t *testing.T) {
	for _, testCase := range []struct{ shortCapacity, fullCapacity, expectedMinimum float64 }{{9000, 9000, 8100}, {130, 130, 117}, {9000, 6000, 4800}} {
		confirmedRate, trialCount := 0.0, 0
		err := searchRate(250, func(rate float64, length trialLength) (verdict, error) {
			capacity := testCase.shortCapacity
			if length != shortTrial {
				capacity, confirmedRate = testCase.fullCapacity, rate
			}
			switch trialCount++; {
			case rate > capacity:
				return verdictOverloaded, nil
			case trialCount == 2: // A pause of the machine.
				return verdictMarginal, nil
			}
			return verdictPassed, nil
		})
		if err != nil || confirmedRate < testCase.expectedMinimum || confirmedRate > testCase.fullCapacity {
			t.Errorf("%+v: confirmed rate is %v, with error %v", testCase, confirmedRate, err)
		}
	}
}
