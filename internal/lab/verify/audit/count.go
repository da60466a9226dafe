package audit

import (
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

// checkCount compares a count with the matches that must be visible, and with those that may be. A count may come from
// other replicas than the hits, so only the promise on shards that are not stale applies to it.
func (a *auditor) checkCount(r *read, matches []*entity) {
	if !a.assert(Counts, r.Count != nil, r.Event, "the answer has no count") {
		return
	}
	var minCount, maxCount int64
	for _, match := range matches {
		if r.isMissing(match.shard) {
			continue
		}
		mustBeVisible, mayBeVisible := a.boundVisibility(r, match)
		if mustBeVisible {
			minCount++
		}
		if mayBeVisible {
			maxCount++
		}
	}
	count := r.Count
	a.assert(Counts, count.Value <= maxCount && (count.AtLeast || count.Value >= minCount), r.Event, "the count is %+v; expected %d to %d", *count, minCount, maxCount)
	a.assert(Counts, count.Exact != count.AtLeast || maxCount > api.MaxExactCount, r.Event, "the count of at most %d matches is %+v", maxCount, *count)
}

// boundVisibility returns whether a replica that is as current as the answer says must show target, and whether it may.
func (a *auditor) boundVisibility(r *read, target *entity) (mustBeVisible, mayBeVisible bool) {
	possible := filterOps(target.ops, func(candidate *op) bool { return candidate.mayBeApplied(r.End) })
	var required []*op
	if !slices.Contains(r.StaleShards, target.shard) {
		required = requirement{covers: func(sent attempt) bool { return sent.End < r.Start-history.StalenessBound }}.selectOps(target)
	}
	mayBeRemoved := slices.ContainsFunc(possible, func(candidate *op) bool { return candidate.Delete || candidate.Purge })
	return slices.ContainsFunc(required, (*op).makesVisible) && !mayBeRemoved, slices.ContainsFunc(possible, (*op).makesVisible) && !containsPurge(required)
}

// checkOmissions checks the reasons for the ids of a query without conditions. checkEntity checks that they may be absent.
func (a *auditor) checkOmissions(r *read) {
	var expectedIDs, omittedIDs []string
	for _, id := range r.request.IDs {
		if isHit := slices.ContainsFunc(r.Hits, func(hit api.Hit) bool { return hit.ID == id }); !isHit && !slices.Contains(expectedIDs, id) {
			expectedIDs = append(expectedIDs, id)
		}
	}
	for _, omission := range r.Omitted {
		target := a.getEntity(omission.ID)
		omittedIDs = append(omittedIDs, omission.ID)
		a.assert(Omissions, a.mayHaveReason(r, target, omission.Reason), r.Event, "%s of shard %d is omitted as %q after %v", target.id, target.shard, omission.Reason, target.ops)
	}
	a.assert(Omissions, slices.Equal(omittedIDs, expectedIDs), r.Event, "the omitted ids are %v; expected %v", omittedIDs, expectedIDs)
}

func (a *auditor) mayHaveReason(r *read, target *entity, reason string) bool {
	if r.isMissing(target.shard) {
		return reason == api.OmittedShardMissing
	}
	mustBeVisible, mayBeVisible := a.boundVisibility(r, target)
	switch reason {
	case api.OmittedNotFound:
		return !mustBeVisible
	case api.OmittedDeleted:
		return mayBeVisible && slices.ContainsFunc(target.ops, func(candidate *op) bool { return candidate.Delete && candidate.mayBeApplied(r.End) })
	case api.OmittedLimit:
		return mayBeVisible && len(r.Hits) == r.request.Limit
	default:
		return false
	}
}
