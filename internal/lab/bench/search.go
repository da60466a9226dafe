package bench

import (
	"context"
	"errors"
	"math"
	"runtime"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
)

const (
	minSearchRate = 50
	// searchPrecision is the ratio of the lowest failing to the highest passing rate at which bisection ends.
	searchPrecision                      = 1.1
	shortTrialDuration, shortTrialWarmup = 5 * time.Second, 2 * time.Second
)

// confirmationShares are the rates of the full-length trials, relative to the best short trial.
var confirmationShares = []float64{1, 0.9, 0.8, 0.7, 0.6, 0.5, 0.35}

type trialLength int

const (
	shortTrial trialLength = iota
	// abortableTrial has the full length, but ends at its first late answer.
	abortableTrial
	fullTrial
)

type verdict int

const (
	verdictPassed verdict = iota
	// verdictMarginal is a failure that one pause of the machine can explain.
	verdictMarginal
	verdictOverloaded
)

// searchRate looks for the highest rate at which tryRate passes. It doubles and then bisects with
// short trials. It then lowers the rate until a full-length trial passes.
func searchRate(initialRate float64, tryRate func(rate float64, length trialLength) (verdict, error)) error {
	passing, failing := 0.0, math.Inf(1)
	for rate := initialRate; failing > passing*searchPrecision && rate >= minSearchRate; {
		outcome, err := tryRate(rate, shortTrial)
		if err == nil && outcome == verdictMarginal {
			outcome, err = tryRate(rate, shortTrial)
		}
		if err != nil {
			return err
		}
		if outcome == verdictPassed {
			passing = rate
		} else {
			failing = rate
		}
		rate = math.Round(min(2*rate, (passing+failing)/2))
	}
	if passing == 0 {
		_, err := tryRate(initialRate, fullTrial)
		return err
	}
	for index, share := range confirmationShares {
		length := abortableTrial
		if index == len(confirmationShares)-1 {
			length = fullTrial
		}
		if outcome, err := tryRate(math.Round(passing*share), length); outcome == verdictPassed || err != nil {
			return err
		}
	}
	return nil
}

// errIncorrect ends a search, because no rate can pass after a wrong answer.
var errIncorrect = errors.New("a correctness gate failed")

func (s *session) searchHighestRate(ctx context.Context) error {
	coreCounts, err := exchangeValues(ctx, s, runtime.GOMAXPROCS(0))
	if err != nil {
		return err
	}
	err = searchRate(float64(250*coreCounts[0]), func(rate float64, length trialLength) (verdict, error) { return s.tryRate(ctx, rate, length) })
	if errors.Is(err, errIncorrect) {
		return nil
	}
	return err
}

func (s *session) tryRate(ctx context.Context, rate float64, length trialLength) (verdict, error) {
	phases := s.buildStandardPhases(rate)
	switch warmup, steady := &phases[0], &phases[1]; length {
	case shortTrial:
		warmup.duration, steady.duration = min(s.Warmup, shortTrialWarmup), min(s.Duration, shortTrialDuration)
	case abortableTrial:
		steady.duration, steady.action = 0, s.waitForLateAnswer
	}
	result, err := s.runTrial(ctx, StandardScenario, rate, phases)
	if err != nil {
		return 0, err
	}
	s.decisiveGates = result.listGates()
	if length != shortTrial {
		s.offerHeadline(result)
	}
	switch counts := result.Phases[1].Queries; {
	case !isCorrect(s.decisiveGates):
		return 0, errIncorrect
	case result.hasPassed():
		return verdictPassed, nil
	case computePercent(counts.Good, counts.Offered) >= 97:
		return verdictMarginal, s.waitUntilQuiet(ctx)
	default:
		return verdictOverloaded, s.waitUntilQuiet(ctx)
	}
}

// waitForLateAnswer waits for at most s.Duration.
func (s *session) waitForLateAnswer(ctx context.Context, run *phaseRun) error {
	for lateCount := int64(0); lateCount == 0 && time.Since(run.start) < s.Duration; {
		if !concurrency.Sleep(ctx, min(time.Second, s.Duration-time.Since(run.start))) {
			break
		}
		for index := range run.recorders {
			run.updateMeasurements(index, func(m *measurements) { lateCount += m.Queries.Late })
		}
	}
	return ctx.Err()
}
