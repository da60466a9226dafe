package search

import (
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/model/query"
)

// A group's result stays short if a field has too few values for it, or if other groups take nearly all of its matches.
// Its traversal would then read every row. It instead starts again, and removes those entities by their posting lists.

// minRestartCandidates is the number of candidates that cost about as much as opening the segments again.
const minRestartCandidates = 512

// restartWithSkippedTerms restarts the traversal of the current group if it can skip more terms than before.
// Every candidate that has been proposed must have been evaluated.
func (s *searcher) restartWithSkippedTerms() {
	previousCount, terms, top := len(s.skippedTerms), s.skippedTerms[:0], &s.current.top
	for _, kept := range top.hits {
		if top.valueHits > 0 && int(kept.row.valueRank) == top.valueHits && kept.score > s.queue[0].bound {
			terms = append(terms, entity.TermKey(top.valueField.ID, kept.row.tag.ValueKey))
		}
	}
	if len(terms) == 0 && s.head != nil && !s.hasLeftHead { // The head proposes no entity of another group.
		return
	}
	for position := range s.current.positions[0] {
		if source := s.getSource(position); source.Operator == query.OperatorIn && s.layout.Fields[source.Field].HasTerms() {
			for _, key := range s.scope.ResolveKeys(&source.Condition).Elements() {
				terms = append(terms, entity.TermKey(source.Field, key.Decode()))
			}
		}
	}
	s.skippedTerms = terms
	if len(terms) > previousCount {
		s.head, s.memtableStart = nil, 0
		s.beginTraversal()
	}
}

// planSkippedTerms adds the clause for skippedTerms.
func (s *searcher) planSkippedTerms(plan *segmentPlan) {
	s.timer.chargeTime(len(s.skippedTerms) * lookupNanoseconds)
	skipped := s.newClause(true)
	for _, key := range s.skippedTerms {
		if term := plan.segment.FindTerm(key); term != nil {
			skipped.lists = append(skipped.lists, plan.segment.List(term))
		}
	}
	plan.addClause(skipped)
}
