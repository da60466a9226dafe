package index

import (
	"bytes"
	"slices"
	"sync"

	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/engine/index/search"
	"github.com/feeddb/feeddb/internal/model/query"
)

// drawState is the reusable memory of one draw.
type drawState struct {
	picks    []search.Pick
	plan     query.Plan
	scope    query.Scope
	ids      [][]byte
	rendered query.Hits
	hits     []query.Hit
}

var drawStates = sync.Pool{New: func() any { return new(drawState) }}

// drawHits appends the result of a query.Draw. Ordinary searches by id score and render the picks, so they get their usual
// scores: first with the plan's sources, and then without any for the picks that match none.
func (x *Index) drawHits(plan *query.Plan, scope *query.Scope, hits *query.Hits) (err error) {
	var order *ranking.Ranking
	if profile := x.findRanking(&plan.Profile); profile != nil {
		order = profile.Ranking
	}
	d := drawStates.Get().(*drawState)
	defer drawStates.Put(d)
	d.plan, d.scope = *plan, *scope
	d.scope.Limit, d.scope.HasMinScore, d.scope.GroupMinScores = plan.Draw.Count, false, nil
	var candidateCount int
	d.picks, candidateCount, err = search.Draw(x.store, order, plan, scope, d.picks[:0]) // Yield may move the deadline of scope.
	hits.Candidates += candidateCount
	d.rendered.Reset()
	d.hits = d.hits[:0]
	if err == nil {
		err = x.renderPicks(d)
	}
	if err == nil && len(d.plan.Sources) > 0 {
		d.plan.Sources, d.plan.SumsBoosts = nil, false
		err = x.renderPicks(d)
	}
	for _, pick := range d.picks {
		if index := d.findHit(pick.ID); index >= 0 { // Otherwise the entity has left the pool meanwhile.
			hits.Append(query.Hit{Score: -pick.Priority, ID: pick.ID, JSON: d.hits[index].JSON})
		}
	}
	return err
}

func (d *drawState) findHit(id []byte) int {
	return slices.IndexFunc(d.hits, func(hit query.Hit) bool { return bytes.Equal(hit.ID, id) })
}

// renderPicks adds to d.hits those of the remaining picks that d.plan matches.
func (x *Index) renderPicks(d *drawState) (err error) {
	d.ids = d.ids[:0]
	for _, pick := range d.picks {
		if d.findHit(pick.ID) < 0 {
			d.ids = append(d.ids, pick.ID)
		}
	}
	if len(d.ids) == 0 {
		return nil
	}
	d.plan.HasIDs, d.plan.IDs = true, d.ids
	if err := x.searchVisible(&d.plan, &d.scope, &d.rendered); err != nil {
		return err
	}
	d.hits, err = d.rendered.Decode(d.hits[:0])
	return err
}
