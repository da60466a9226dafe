package router

import (
	"bytes"
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/rerank"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// The verdicts on the ids of a query come with its hits, from the same replicas, so they agree with the page and with its coverage.
// A node knows why an id does not match. Only the router knows why a match is not in the page.

// readVerdicts iterates over the verdicts on the ids of the merged shards.
func (a *Answer) readVerdicts(yield func(query.Verdict) bool) {
	plan := &a.rankedPlan
	for report, merged := range a.gather.Reports {
		for verdict := range plan.ReadVerdicts(report) {
			if merged.Contains(shard.ForEntity(plan.IDs[verdict.Index], a.gather.ShardCount)) && !yield(verdict) {
				return
			}
		}
	}
}

// ListOmissions returns the reason for each id that is no hit, in the order of the request. The query has a query.Diagnosis.
// Unless revealsDeleted is set, a deleted id looks like one that was never written.
func (a *Answer) ListOmissions(revealsDeleted bool) []api.Omission {
	ids, page := a.rankedPlan.IDs, a.describePage()
	findIndex := func(id []byte) int {
		index, _ := slices.BinarySearchFunc(ids, id, bytes.Compare)
		return index
	}
	reasons := slices.Repeat([]string{api.OmittedShardMissing}, len(ids)) // Empty once an id needs no further entry.
	for verdict := range a.readVerdicts {
		if verdict.Stage == a.rankedPlan.Diagnosis.GetMatchStage() {
			reasons[verdict.Index] = page.explainMatch(query.Hit{Score: verdict.Score, ID: ids[verdict.Index]})
		} else {
			reasons[verdict.Index] = a.query.DescribeStage(verdict.Stage, revealsDeleted)
		}
	}
	omissions := make([]api.Omission, 0, len(ids)-len(a.Hits))
	for _, hit := range a.Hits {
		reasons[findIndex(hit.ID)] = ""
	}
	for _, id := range a.query.DiagnosedIDs {
		if reason := &reasons[findIndex(id)]; *reason != "" {
			omissions, *reason = append(omissions, api.Omission{ID: string(id), Reason: *reason}), ""
		}
	}
	return omissions
}

// pageEnd holds what tells why a match is not in the page.
type pageEnd struct {
	hasCaps bool
	// worstHit is nil if the page is short. Otherwise the selection never reached the matches that follow it.
	worstHit *query.Hit
	// rerankValues is nil without a rerank. It has the finite values of the candidates, by id.
	rerankValues map[string]float64
}

func (a *Answer) describePage() pageEnd {
	page := pageEnd{hasCaps: a.rankedPlan.Caps.IsSet()}
	if len(a.Hits) == a.query.GetPageLimit() {
		page.worstHit = new(slices.MaxFunc(a.Hits, func(x, y query.Hit) int { return x.Compare(&y) }))
	}
	if a.query.Rerank.Program != nil {
		page.hasCaps, page.rerankValues = true, a.rerankValues
	}
	return page
}

// recordRerankValues follows a rerank, while Hits still holds its candidates.
func (a *Answer) recordRerankValues() {
	a.rerankValues = make(map[string]float64, len(a.Hits))
	for index, value := range a.reranker.Values() {
		if rerank.IsFinite(value) {
			a.rerankValues[string(a.Hits[index].ID)] = value
		}
	}
}

func (p *pageEnd) explainMatch(match query.Hit) string {
	if p.rerankValues != nil {
		value, hasValue := p.rerankValues[string(match.ID)]
		if !hasValue {
			return api.OmittedRerank
		}
		match.Score = value
	}
	if p.hasCaps && (p.worstHit == nil || match.Precedes(p.worstHit)) {
		return api.OmittedCap
	}
	return api.OmittedLimit
}
