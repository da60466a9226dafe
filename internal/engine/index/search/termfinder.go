package search

import (
	"iter"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/segment"
)

// termFinder looks up the keys of conditions in the dictionaries of segments. It reuses its memory.
type termFinder struct {
	timer *timer // Of the search.
	terms []*segment.Term
	keys  []uint64 // Of terms, as their condition has them.
}

// addTermLists adds the lists of a condition's keys to a clause.
func (f *termFinder) addTermLists(added *clause, plan *segmentPlan, condition *condition) {
	for _, list := range f.findLists(plan, condition) {
		added.lists = append(added.lists, list)
	}
}

// findLists iterates over the keys of a condition that findTerms finds, with their lists.
func (f *termFinder) findLists(plan *segmentPlan, condition *condition) iter.Seq2[uint64, segment.List] {
	return func(yield func(uint64, segment.List) bool) {
		terms := f.findTerms(plan, condition)
		for _, term := range terms {
			plan.segment.PrefetchList(term)
		}
		for index, term := range terms {
			if !yield(f.keys[index], plan.segment.List(term)) {
				return
			}
		}
	}
}

// findTerms returns the dictionary entries of a condition's keys, except skipped ones. The result is valid until the next call.
func (f *termFinder) findTerms(plan *segmentPlan, condition *condition) []*segment.Term {
	target, field, terms := plan.segment.Segment, condition.field.ID, f.terms[:0]
	plan.lookupCount, f.keys = plan.lookupCount+condition.keys.Len(), f.keys[:0]
	f.timer.chargeTime(condition.keys.Len() * lookupNanoseconds)
	for keys := range slices.Chunk(condition.keys, 8*2*maxBatchLength) {
		for index := range keys.Len() {
			target.PrefetchTerm(entity.TermKey(field, keys.At(index)))
		}
		for index := range keys.Len() {
			key := entity.TermKey(field, keys.At(index))
			if term := target.FindTerm(key); term != nil && (len(plan.skippedTerms) == 0 || !plan.isSkipped(key)) {
				terms, f.keys = append(terms, term), append(f.keys, keys.At(index))
			}
		}
	}
	f.terms = terms
	return terms
}
