package audit

import (
	"math"
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

// isRankedBySerial reports whether the scores of the read's entities are constant, so that the range of its page is known exactly.
func (r *read) isRankedBySerial() bool { return r.request.RankProfile == history.ProfileNewest }

// selectPageRange returns those of candidates that a page which is ranked by serial must have if they are visible.
func (a *auditor) selectPageRange(r *read, candidates []*entity) []*entity {
	shownIDs := a.followCursor(r)
	return slices.DeleteFunc(slices.Clone(candidates), func(candidate *entity) bool {
		precedesPage := r.request.PageAfter != nil && computeScore(1, candidate.serial) > r.request.PageAfter.Score
		isOutsidePage := func() bool { return a.isBeyondPage(r, candidate) || slices.Contains(shownIDs, candidate.id) }
		return candidate.ops[0].attempts[0].Start > r.End || isOutsidePage() ||
			precedesPage
	})
}

func (a *auditor) checkSerialScore(r *read, hit api.Hit) {
	source, expected := r.findSource(a.getEntity(hit.ID))
	a.assert(Ranking, hit.Source == source.Name, r.Event, "hit %s has source %q; expected %q", hit.ID, hit.Source, source.Name)
	a.assert(Ranking, math.Abs(hit.Score-expected) <= scoreTolerance, r.Event, "hit %s has score %v; its serial gives %v", hit.ID, hit.Score, expected)
}

func (a *auditor) countTopTierUse(r *read) {
	for _, trace := range r.Explain {
		if trace.Purpose != api.PurposeTopTier {
			continue
		}
		a.report.TopTierSearches++
		if trace.MergedShards == a.ShardCount {
			a.report.TopTierProofs++
		} else if trace.MergedShards > 0 {
			a.report.TopTierPartialProofs++
		}
	}
}
