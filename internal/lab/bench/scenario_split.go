package bench

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

// agreementTarget is the time from a heal and a pause of the writes until the digests must agree.
const agreementTarget = 15 * time.Second

type splitOptions struct{ disturbsMerge, writesDuringMerge bool }

// newSplitScenario times the merge until every shard is proven current, and only then compares
// the digests, because computing them reads all data and would slow the merge.
func newSplitScenario(name, summary string, options splitOptions) scenario {
	return newScenario(name, summary, func(s *session, rate float64) []phase {
		local, opRate := s.cluster.local, 2*rate*workload.OpsPerQuery
		recordReference, checkRatio := newLatencyRatioGates()
		gates := append(slices.Clone(availabilityGates), checkRatio)
		split := newPhase("split", rate, s.Duration, append(slices.Clone(gates), checkWriteRecovery)...).withOpRate(opRate)
		split.action = func(context.Context, *phaseRun) error {
			return errors.Join(local.SetClockOffset(failedRegion, 500*time.Millisecond), local.Partition(failedRegion))
		}
		var healedAt time.Time
		merge := newPhase("merge", rate, 0, gates...).withOpRate(0).withAction(s.newMergeAction(options.disturbsMerge, &healedAt))
		digests := newPhase("digests", rate, 0, checkDigests).withOpRate(0).withAction(func(ctx context.Context, run *phaseRun) error {
			elapsed, divergentCount, err := s.waitForConvergence(ctx, convergenceLimit)
			run.figures["equal_after_seconds"], run.figures["divergent_shards"] = elapsed.Seconds(), float64(divergentCount)
			run.figures["seconds_since_heal"] = time.Since(healedAt).Seconds()
			return errors.Join(err, local.SetClockOffset(failedRegion, 0))
		})
		if options.writesDuringMerge {
			merge.opRate = opRate
		} else {
			digests.gates = append(digests.gates, checkAgreementTime)
		}
		return []phase{s.newWarmup(rate).withOpRate(opRate), newPhase("before", rate, s.getReferenceDuration(), recordReference).withOpRate(opRate), split, merge, digests}
	})
}

func (s *session) newMergeAction(disturbsMerge bool, healedAt *time.Time) actionFunc {
	return func(ctx context.Context, run *phaseRun) error {
		local := s.cluster.local
		s.logProgress("healing the split")
		*healedAt = time.Now()
		err := local.Heal()
		if disturbsMerge {
			concurrency.Sleep(ctx, 1500*time.Millisecond)
			err = errors.Join(err, local.Restart(s.findFaultTarget().ID), local.Partition(failedRegion))
			concurrency.Sleep(ctx, 2*stalenessLimit)
			*healedAt = time.Now()
			err = errors.Join(err, local.Heal())
			run.recordElapsed("second_heal_seconds")
		}
		if err != nil {
			return err
		}
		return s.waitUntilReady(ctx, run)
	}
}

func checkAgreementTime(r *PhaseResult) Gate {
	seconds := r.Figures["seconds_since_heal"]
	return newGate("merge_time", seconds <= agreementTarget.Seconds(), "digests returned %.1f s after the heal, limit %v", seconds, agreementTarget)
}

func checkDigests(r *PhaseResult) Gate {
	return newCorrectnessGate("digests", r.Figures["divergent_shards"] == 0, "%.0f shards differ", r.Figures["divergent_shards"])
}
