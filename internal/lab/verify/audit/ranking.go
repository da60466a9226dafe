package audit

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/google/uuid"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

// decayTolerance is the effect on a score of the promised accuracy of a decayed counter, 0.1%.
const decayTolerance = 0.001 / math.Ln2

// hasDerivedScores reports whether the read is ranked by the decayed counter or the rate. Those follow from the ops that the total shows.
func (r *read) hasDerivedScores() bool {
	return r.request.RankProfile == history.ProfileTrending || r.request.RankProfile == history.ProfileRate
}

func sumIncrements(ops []*op, field string) (sum float64) {
	for _, included := range ops {
		sum += float64(included.Increment[field])
	}
	return sum
}

func (o *op) getUnixMillis() float64 {
	opID, _ := uuid.Parse(o.OpID) // No op with an invalid one is applied.
	return float64(binary.BigEndian.Uint64(opID[:]) >> 16)
}

func computeTrendingScore(ops []*op) (score float64) {
	for _, included := range ops {
		if amount := included.Increment[history.FieldHeat]; amount > 0 {
			term := math.Log2(float64(amount)) + included.getUnixMillis()/float64(history.HeatHalfLife.Milliseconds())
			score = max(score, term) + math.Log2(1+math.Exp2(-math.Abs(score-term)))
		}
	}
	return score
}

// computeLowestScore returns the lowest derived score of an entity that has all of certain and any others of possible.
func (r *read) computeLowestScore(certain, possible []*op) (score, tolerance float64) {
	if r.request.RankProfile == history.ProfileTrending {
		return computeTrendingScore(certain), decayTolerance
	}
	return math.Log2(1+sumIncrements(certain, history.FieldLikes)) - math.Log2(history.RatePrior+sumIncrements(possible, history.FieldViews)), scoreTolerance
}

// mayRankBelow reports whether an entity with all of required and any others of possible can score at most lastScore.
func (r *read) mayRankBelow(lastScore float64, required, possible []*op) bool {
	if r.hasDerivedScores() {
		score, tolerance := r.computeLowestScore(required, possible)
		return score <= lastScore+tolerance
	}
	return computeScore(r.weight, int64(sumIncrements(required, history.FieldTotal))) <= lastScore+scoreTolerance
}

func (a *auditor) checkDerivedScore(r *read, hit api.Hit) {
	total := hit.Fields.Int64(history.FieldTotal)
	var applied []*op
	for _, candidate := range a.getEntity(hit.ID).ops {
		applied = append(applied, slices.Repeat([]*op{candidate}, int(candidate.countApplications(total)))...)
	}
	expected, tolerance := r.computeLowestScore(applied, applied)
	a.assert(Ranking, math.Abs(hit.Score-expected) <= tolerance, r.Event, "hit %s has the %s score %v; the ops in its total %#o give %v",
		hit.ID, r.request.RankProfile, hit.Score, total, expected)
	if first := r.Hits[0]; r.request.RankProfile == history.ProfileTrending {
		// All hits of an answer show their values as of one time.
		actual, expected := hit.Fields.Float64(history.FieldHeat), first.Fields.Float64(history.FieldHeat)*math.Exp2(hit.Score-first.Score)
		a.assert(Ranking, math.Abs(actual-expected) <= expected/1000+1e-300, r.Event, "hit %s has the decayed value %v; its score and hit %s give %v", hit.ID, actual, first.ID, expected)
	}
}
