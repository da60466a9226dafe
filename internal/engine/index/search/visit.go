package search

import (
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/model/query"
)

// Visitor receives one match, and returns false to stop.
type Visitor func(location entity.Location, score float64, record entity.Record) bool

// VisitBest is Run for a limit of any size. It passes the matches to visit instead of rendering them.
func VisitBest(store *entity.Store, order *ranking.Ranking, plan *query.Plan, scope *query.Scope, visit Visitor) error {
	// The searcher is not pooled, because its memory grows with the limit.
	s := new(searcher)
	s.searchState = searchState{store: store, layout: store.Layout(), ranking: order, plan: plan, scope: scope}
	if !s.hasPlanFields() {
		return query.ErrSchemaUnknown
	}
	if !s.prepareSearch(scope.Limit) {
		return nil
	}
	s.top.sortsInBulk = true
	s.view, s.signature = order.BeginSearch(), ranking.NewSignature(s.requiredTerms)
	if isComplete := s.searchSegments(); !isComplete {
		s.searchMemtables()
	}
	s.top.sortAndTruncate()
	for _, hit := range s.top.hits {
		if !visit(entity.Location{IDKey: hit.row.IDKey, Slot: hit.row.slot}, hit.score, store.Record(hit.row.Record)) {
			break
		}
	}
	return nil
}

// appendUnsorted is insert for a limit at which keeping the hits sorted would take quadratic time.
func (t *topHits) appendUnsorted(score float64, row *scoredRow) {
	t.hits = append(t.hits, hit{score, row})
	if len(t.hits) == t.limit || len(t.hits) > t.limit+t.limit/4 {
		t.sortAndTruncate()
		t.setMinScore(t.hits[t.limit-1].score)
	}
}

func (t *topHits) sortAndTruncate() {
	sortHits(t.store, t.hits)
	t.hits = t.hits[:min(len(t.hits), t.limit)]
}
