package router

import (
	"time"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/router/routing"
)

// HasTarget reports whether the scores of a query with a similarity include cosines. Those of a viewer without a vector do not.
func (a *Answer) HasTarget() bool {
	scope := query.Scope{}
	if !a.IsViewerMissing {
		scope.ViewerLists = a.gather.ViewerLists()
	}
	return scope.ResolveTarget(&a.query.Plan.Similarity) != nil
}

// IsTargetMissing reports whether the answer lacks the shard of the item whose vector its scores depend on.
func (a *Answer) IsTargetMissing() bool {
	return len(a.query.TargetID) > 0 && a.Missing.Contains(shard.ForEntity(a.query.TargetID, a.gather.ShardCount))
}

// addTargetCoverage follows the read. Its coverage must also hold for the replica that the target came from.
func (a *Answer) addTargetCoverage() {
	if a.IsRefused || a.IsTargetMissing() {
		return
	}
	a.MaxLag = max(a.MaxLag, a.query.TargetLag)
	if a.query.IsTargetRemote {
		a.Remote.Add(shard.ForEntity(a.query.TargetID, a.gather.ShardCount))
	}
	if a.query.IsTargetStale {
		a.Stale.Add(shard.ForEntity(a.query.TargetID, a.gather.ShardCount))
		a.Reasons |= routing.ReasonReplicationLag
	}
}

// retryForProof starts the read again if caps have left its page short, and it is not proven. That page already has every hit
// that the caps admit, if not the best ones. So the read must not lose it: it needs most of its time left, and a node may decline the proof.
func (a *Answer) retryForProof() (isRestarted bool) {
	similarity := &a.query.Plan.Similarity
	if !similarity.MayEstimate() || a.Refusal != nil {
		return false
	}
	if !a.gather.IsShortAndApproximate() || time.Since(a.read.Start) > a.read.Timeout/3 {
		return false
	}
	profile := a.rankedPlan.Profile
	similarity.PrefersProof = true
	a.beginProfile(&a.read, &profile)
	return true
}
