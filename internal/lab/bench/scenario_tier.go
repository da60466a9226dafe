package bench

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

// listTierScenarios returns the ways in which the top tier can fail, apart from restart-routers.
func listTierScenarios() []scenario {
	return []scenario{
		newScenario("kill-router", "a router and its top tier are killed, then restarted", (*session).buildRouterLossPhases),
		newScenario("tier-burst", "ten times the ops for one second, half of which reorder the top items", (*session).buildTierBurstPhases),
		newScenario("tier-merge", "a region is cut off while writes reorder the top items, and merges under load", (*session).buildTierMergePhases),
		newScenario("unprovable-flood", "ten times the searches, most of which call every node", (*session).buildUnprovableFloodPhases),
		newScenario("new-profile", "a rank profile is added, and all queries move to it at once", (*session).buildNewProfilePhases),
	}
}

func (s *session) buildRouterLossPhases(rate float64) []phase {
	phases := s.buildOutagePhases(rate, s.cluster.listNodes(roleRouter)[:1], (*localcluster.Cluster).Kill, (*localcluster.Cluster).Restart)
	phases[1].gates = []gateFunc{newRecoveryGate(time.Second), checkLateAfterOutage, checkBlankFeeds, checkWriteRecovery, checkEventualFaultWrites}
	return phases
}

func (s *session) buildTierBurstPhases(rate float64) []phase {
	burst := newPhase("burst", rate, time.Second, queryGates...).withOpRate(10 * rate * workload.OpsPerQuery)
	return []phase{s.newWarmup(rate), s.withTrendOps(burst), newPhase("after", rate, s.Duration, queryGates...)}
}

func (s *session) buildTierMergePhases(rate float64) []phase {
	split := newPhase("split", rate, max(s.Duration, stalenessLimit+time.Second), availabilityGates...).withAction(func(context.Context, *phaseRun) error {
		return s.cluster.local.Partition(failedRegion)
	})
	merge := newPhase("merge", rate, 0, availabilityGates...).withAction(s.newMergeAction(false, new(time.Time)))
	return []phase{s.newWarmup(rate), s.withTrendOps(split), merge, s.newHealedPhase(rate)}
}

// buildUnprovableFloodPhases keeps the feeds at their usual rate. The searches are side queries, which may be refused.
func (s *session) buildUnprovableFloodPhases(rate float64) []phase {
	feedRate := rate * workload.FeedPercent / 100
	searchRate := 10 * (rate - feedRate)
	flood := newPhase("flood", feedRate+searchRate, s.Duration, append(slices.Clone(queryGates), checkOverloadWrites)...).withOpRate(rate * workload.OpsPerQuery)
	flood.drawSideQuery, flood.sideShare = s.workload.DrawSearchQuery, searchRate/flood.queryRate
	flood.drawQuery = func(random *workload.Random) workload.Query {
		return s.workload.NewFeedQuery(s.workload.DrawViewer(random, s.Partition))
	}
	return []phase{s.newWarmup(rate), flood, s.newHealedPhase(rate)}
}

func (s *session) buildNewProfilePhases(rate float64) []phase {
	profile := workload.ExperimentProfiles[0]
	build := newPhase("build", rate, s.getReferenceDuration(), queryGates...).withAction(func(ctx context.Context, run *phaseRun) error {
		defer run.recordElapsed("ready_seconds")
		return errors.Join(s.putProfiles(ctx, profile), s.waitForProfiles(ctx, profile))
	})
	moved := newPhase("moved", rate, s.Duration, newRecoveryGate(2*time.Second), checkLateAnswers, checkBlankFeeds)
	moved.drawQuery = func(random *workload.Random) workload.Query {
		query := s.drawStandardQuery(random)
		query.Profile = profile
		return query
	}
	return []phase{s.newWarmup(rate), build, moved}
}
