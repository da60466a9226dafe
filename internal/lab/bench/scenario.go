package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/feeddb/feeddb/internal/lab/workload"
	"github.com/feeddb/feeddb/internal/rpc/fault"
)

// StandardScenario names the standard workload with no fault.
const StandardScenario = "standard"

// scenario is a named sequence of phases. The last phase leaves the cluster with no fault.
type scenario struct {
	name, summary string
	injectsFaults bool
	policies      []string
	// supportsSweep is true if, in a sweep, the scenario is a warm-up and one measured phase.
	supportsSweep bool
	// extraFields are loaded with the items of a run that selects the scenario.
	extraFields workload.ExtraFields
	// hasRealViewers selects workload.Config.HasRealViewers and small caches for the whole run.
	hasRealViewers bool
	// buildPhases may prepare data. rate is in queries per second.
	buildPhases func(ctx context.Context, s *session, rate float64) ([]phase, error)
}

// newScenario returns a scenario that needs no preparation.
func newScenario(name, summary string, buildPhases func(s *session, rate float64) []phase) scenario {
	return scenario{name: name, summary: summary, buildPhases: func(_ context.Context, s *session, rate float64) ([]phase, error) {
		return buildPhases(s, rate), nil
	}}
}

func (s scenario) withSweepSupport() scenario {
	s.supportsSweep = true
	return s
}

func (s scenario) withExtraFields(fields workload.ExtraFields) scenario {
	s.extraFields = fields
	return s
}

func listScenarios() []scenario {
	return slices.Concat([]scenario{
		newScenario(StandardScenario, "feeds, searches and five ops per query", (*session).buildStandardPhases).withSweepSupport(),
		newScenario("immediate-writes", "the standard workload with every batch immediate, and no op sent alone", func(s *session, rate float64) []phase {
			phases := s.buildStandardPhases(rate)
			for index := range phases {
				phases[index].hasImmediateBatches = true
			}
			return phases
		}),
		newScenario("parts", "no load, then only the queries, then only the writes", (*session).buildPartPhases),
		newScenario("overload", "twice --rate, which should be the capacity", (*session).buildOverloadPhases),
		newScenario("query-overload", "overload, with the writes at their usual rate", func(s *session, rate float64) []phase {
			phases := s.buildOverloadPhases(rate)
			phases[2].opRate, phases[2].gates = phases[1].opRate, append(phases[2].gates, checkOverloadWrites)
			return phases
		}),
		newRealViewerScenario(),
		newNodeShareScenario(),
		newPersonalisedScenario(),
		newReplaceVectorsScenario(),
	}, listQueryScenarios(), listWriteScenarios(), listFaultScenarios())
}

// DescribeScenarios returns one line for each scenario.
func DescribeScenarios() string {
	var text strings.Builder
	for _, scenario := range listScenarios() {
		fmt.Fprintf(&text, "  %-18s %s\n", scenario.name, scenario.summary)
	}
	fmt.Fprintf(&text, "NAME:POLICY runs a scenario under a naive policy: %s.", strings.Join(naivePolicies, ", "))
	return text.String()
}

// naivePolicies are the policies that fault injection can select in place of the production ones.
var naivePolicies = []string{"no_hedging", "unlimited_hedging", "excluding_breaker", "no_admission", "no_batching", "full_limit", noTopTierPolicy}

// findScenario parses NAME or NAME:POLICY.
func findScenario(text string) (scenario, error) {
	name, policy, hasPolicy := strings.Cut(text, ":")
	if hasPolicy && !slices.Contains(naivePolicies, policy) {
		return scenario{}, fmt.Errorf("policy %q of scenario %q is not one of %v", policy, name, naivePolicies)
	}
	for _, scenario := range listScenarios() {
		if scenario.name == name {
			if hasPolicy {
				scenario.injectsFaults, scenario.policies = true, append(scenario.policies, policy)
			}
			return scenario, nil
		}
	}
	return scenario{}, fmt.Errorf("scenario %q is not one of:\n%s", name, DescribeScenarios())
}

func (o *Options) validateScenarios(isLocal bool) error {
	for _, name := range o.Scenarios {
		scenario, err := findScenario(name)
		switch {
		case err != nil:
			return err
		case o.Sweep && !scenario.supportsSweep:
			return fmt.Errorf("scenario %q is not one of those that a sweep can run: %s", name, strings.Join(ListSweepScenarios(), ", "))
		case (o.Sweep || name != StandardScenario) && len(o.Rates) == 0:
			return fmt.Errorf("scenario %q requires a rate", name)
		case scenario.name == DenseScenario && !o.Dense:
			return fmt.Errorf("scenario %q requires a dense run", name)
		case scenario.hasRealViewers && !isLocal:
			return fmt.Errorf("scenario %q evicts the nodes' files from the page cache, which requires a local cluster", name)
		case !scenario.hasRealViewers && o.hasRealViewers():
			return fmt.Errorf("scenario %q cannot share a run with real-viewers, which has its own data set and cache sizes", name)
		case scenario.injectsFaults && (!isLocal || o.Partition.Count > 1):
			return fmt.Errorf("scenario %q injects faults, which requires a local cluster and one load generator", name)
		}
	}
	return nil
}

// collectExtraFields returns the fields that the selected scenarios need.
func (o *Options) collectExtraFields() (fields workload.ExtraFields) {
	for _, name := range o.Scenarios {
		scenario, _ := findScenario(name) // Validate reports an unknown name.
		fields |= scenario.extraFields
	}
	return fields
}

func (s *session) runScenarios(ctx context.Context) error {
	names := s.Scenarios
	if len(names) == 0 {
		names = []string{StandardScenario}
	}
	for _, name := range names {
		for _, rate := range s.Rates {
			if err := s.runScenario(ctx, name, rate); err != nil {
				return fmt.Errorf("scenario %s: %w", name, err)
			}
		}
	}
	return nil
}

// needsQuietPeriod reports whether work that remains from previous could distort the next trial.
func (s *session) needsQuietPeriod(previous *TrialResult) bool {
	return !previous.hasPassed() || s.Sweep && previous.Phases[0].OpRate > 0
}

func (s *session) runScenario(ctx context.Context, name string, rate float64) error {
	scenario, err := findScenario(name)
	if count := len(s.report.Trials); count > 0 && s.needsQuietPeriod(s.report.Trials[count-1]) {
		err = errors.Join(err, s.waitUntilQuiet(ctx))
	}
	if err != nil {
		return err
	}
	phases, err := scenario.buildPhases(ctx, s, rate)
	if s.cluster != nil && s.cluster.local != nil {
		err = errors.Join(err, s.cluster.local.SetFaults(func(faults *fault.State) { faults.Policies = scenario.policies }))
	}
	if err != nil {
		return err
	}
	if s.Dense {
		s.applyNodeShare(phases, slices.Contains(scenario.policies, noTopTierPolicy))
	}
	result, err := s.runTrial(ctx, name, rate, phases)
	if err != nil {
		return err
	}
	s.decisiveGates = append(s.decisiveGates, result.listGates()...)
	if name == StandardScenario && !s.Sweep {
		s.offerHeadline(result)
	}
	return nil
}

// newPhase returns a phase of the standard workload.
func newPhase(name string, rate float64, duration time.Duration, gates ...gateFunc) phase {
	return phase{name: name, duration: duration, queryRate: rate, opRate: rate * workload.OpsPerQuery, gates: gates}
}

func (p phase) withAction(action func(context.Context, *phaseRun) error) phase {
	p.action = action
	return p
}

func (p phase) withOpRate(opRate float64) phase {
	p.opRate = opRate
	return p
}

func (s *session) newWarmup(rate float64) phase { return newPhase(warmupPhaseName, rate, s.Warmup) }

// getReferenceDuration returns the length of the phases before and after a disturbance.
func (s *session) getReferenceDuration() time.Duration { return min(s.Duration/2, 10*time.Second) }

func (s *session) buildStandardPhases(rate float64) []phase {
	return []phase{s.newWarmup(rate), newPhase(steadyPhaseName, rate, s.Duration, standardGates...)}
}

func (s *session) buildPartPhases(rate float64) []phase {
	return []phase{
		newPhase("idle", 0, s.Duration),
		s.newWarmup(rate).withOpRate(0),
		newPhase("queries", rate, s.Duration, queryGates...).withOpRate(0),
		newPhase("writes", 0, s.Duration, checkImmediateWrites, checkEventualWrites).withOpRate(rate * workload.OpsPerQuery),
	}
}

func (s *session) buildOverloadPhases(rate float64) []phase {
	checkGoodput := func(r *PhaseResult) Gate {
		return newGate("goodput", r.GoodRate >= 0.9*rate, "%.0f good answers/s, %.1f%% of the capacity (limit 90%%)", r.GoodRate, 100*r.GoodRate/rate)
	}
	return []phase{
		s.newWarmup(rate),
		newPhase("before", rate, s.getReferenceDuration()),
		newPhase("overload", 2*rate, s.Duration, checkGoodput, checkLateAnswers, checkBlankFeeds),
		newPhase("after", rate, s.getReferenceDuration(), newRecoveryGate(2*time.Second)),
	}
}
