package checker

import (
	"errors"
	"slices"

	"github.com/feeddb/feeddb/internal/lab/workload"
)

// getAppliedTaste returns the viewer's embedding if the scores of answer must include its cosines, or nil.
func getAppliedTaste(query *workload.Query, answer *Answer) *workload.StoredEmbedding {
	if answer.ViewerMissing {
		return nil
	}
	return query.Taste
}

// checkSimilarityFlags verifies the members that say how similarity has shaped an answer.
func checkSimilarityFlags(query *workload.Query, answer *Answer) error {
	switch {
	case answer.IsSimilarityUsed != (getAppliedTaste(query, answer) != nil):
		return errors.New("similarity_used does not say whether the query has the vector of a viewer")
	case answer.IsApproximate && !answer.IsSimilarityUsed:
		return errors.New("the answer is approximate without any cosine")
	}
	return nil
}

// listBonuses appends the weighted cosine of each embedding that a replica may hold of an item. taste may be nil.
func (h *History) listBonuses(bonuses []float64, taste *workload.StoredEmbedding, item uint32, requireSettled bool) []float64 {
	if taste == nil {
		return append(bonuses, 0)
	}
	state := h.findItem(item)
	if state == nil || !requireSettled || !state.settled.hasOp(workload.OpReplaceEmbedding) {
		bonuses = append(bonuses, taste.ComputeBonus(h.workload.ItemEmbedding(item, workload.Original).Quantize()))
	}
	if state == nil || state.sent.hasOp(workload.OpReplaceEmbedding) {
		bonuses = append(bonuses, taste.ComputeBonus(h.workload.ItemEmbedding(item, workload.Edited).Quantize()))
	}
	return bonuses
}

// findLowestBonus returns the lowest of the listBonuses of a replica that has every settled op.
func (h *History) findLowestBonus(taste *workload.StoredEmbedding, item uint32) float64 {
	return slices.Min(h.listBonuses(make([]float64, 0, 2), taste, item, true))
}

// getMaxBonus returns the highest bonus of a viewer with taste, which may be nil.
func getMaxBonus(taste *workload.StoredEmbedding) float64 {
	if taste == nil {
		return 0
	}
	return workload.SimilarityWeight
}

// computeRecall returns the share of expected that actual has.
func computeRecall(actual, expected []Hit) float64 {
	foundCount := 0
	for index := range expected {
		if containsItem(actual, expected[index].Item) {
			foundCount++
		}
	}
	return float64(foundCount) / float64(max(len(expected), 1))
}
