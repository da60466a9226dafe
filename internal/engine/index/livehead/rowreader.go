package livehead

import (
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/head"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
)

// rowReader reads one entity at a time, for any number of heads. Its user is within an epoch of store.
type rowReader struct {
	store  *entity.Store
	layout *entity.Layout
	scorer *ranking.Scorer

	slot  entity.Slot
	row   entity.Row // Its Record is 0 if the slot is free.
	score float64    // The base score, or -Inf if the slot is free.

	keys     []uint64
	template []byte
}

func (r *rowReader) readSlot(slot entity.Slot) {
	r.slot, r.score = slot, math.Inf(-1)
	r.layout.ResizeRow(&r.row)
	if r.layout.ReadRow(slot, &r.row) {
		r.score = r.scorer.Score(r.scorer.Sum(r.row.Words), &r.row)
	}
}

// passesFilters is false for a free slot.
func (r *rowReader) passesFilters(definition *head.Definition) (passes bool) {
	if r.row.Record == 0 {
		return false
	}
	passes, r.keys = definition.PassesFilters(r.layout, r.row.Words, r.store.Record(r.row.Record), r.keys)
	return passes
}

// listTerms returns the entity's distinct terms, which are valid until the next call of a method.
func (r *rowReader) listTerms(definition *head.Definition) []uint64 {
	r.keys = definition.AppendTerms(append(r.keys[:0], catchAllTerm), r.layout, r.row.Words, r.store.Record(r.row.Record))
	slices.Sort(r.keys)
	return slices.Compact(r.keys)
}

// buildTemplate returns an empty template for an entity that is too large.
func (r *rowReader) buildTemplate(definition *head.Definition) entity.Template {
	r.template = definition.AppendTemplate(r.template[:0], r.layout, &r.row, r.store.Record(r.row.Record))
	return r.template
}
