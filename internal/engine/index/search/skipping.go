package search

import (
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/head"
	"github.com/feeddb/feeddb/internal/model/query"
)

// A group's result stays short if a field has too few values for it, or if other groups take nearly all of its matches.
// Its traversal would then read every row. It instead starts again, and removes those entities by their posting lists.

const (
	// minRestartCandidates is the number of candidates that cost about as much as opening the segments again.
	minRestartCandidates = 512
	// skipsPerCandidate is the number of skipped entries of a head that cost about as much as one candidate.
	skipsPerCandidate = 16

	fullValueBits = 6
)

// fullValueTable is a direct-mapped cache of the values that have reached their cap in a group, each with the score of its last hit.
type fullValueTable [1 << fullValueBits]struct {
	key   uint64
	score float64
}

func (t *fullValueTable) addValues(top *topHits) {
	for index := 0; index < len(top.hits) && top.valueHits > 0; index++ {
		// The best hits come last, because their values are the most frequent.
		if kept := top.hits[len(top.hits)-1-index]; int(kept.row.valueRank) == top.valueHits {
			entry := &t[kept.row.tag.ValueKey>>(64-fullValueBits)]
			entry.key, entry.score = kept.row.tag.ValueKey, kept.score
		}
	}
}

// excludesEntry reports whether the cap of its value rejects the entry of run at index, whose score is at most bound.
func (t *fullValueTable) excludesEntry(run *head.Run, index int, bound float64) bool {
	if index >= len(run.ValueKeys) {
		return false
	}
	key := run.ValueKeys[index]
	entry := &t[key>>(64-fullValueBits)]
	return entry.key == key && key != 0 && bound < entry.score
}

// hasFullValue is excludesEntry for a candidate. It is false for one from a segment.
func (s *searcher) hasFullValue(proposed candidate) bool {
	run := s.getCursor(proposed).run
	return run != nil && s.fullValues.excludesEntry(run, headMatch(proposed.rank).index(), proposed.bound)
}

// appendFullValueTerms appends the dictionary keys of the values whose cap rejects every score up to bound in the current group.
func (s *searcher) appendFullValueTerms(terms []uint64, bound float64) []uint64 {
	top := &s.current.top
	for _, kept := range top.hits {
		if top.valueHits > 0 && int(kept.row.valueRank) == top.valueHits && kept.score > bound {
			terms = append(terms, entity.TermKey(top.valueField.ID, kept.row.tag.ValueKey))
		}
	}
	return terms
}

// restartWithSkippedTerms restarts the traversal of the current group if it can skip more terms than before.
// Every candidate that has been proposed must have been evaluated.
func (s *searcher) restartWithSkippedTerms() {
	previousCount := len(s.skippedTerms)
	terms := s.appendFullValueTerms(s.skippedTerms[:0], s.queue[0].bound)
	if len(terms) == 0 && s.head != nil && !s.hasLeftHead { // The head proposes no entity of another group.
		return
	}
	for position := range s.current.positions[0] {
		source := s.getSource(position)
		if keys := s.scope.ResolveKeys(&source.Condition); source.Operator == query.OperatorIn && s.layout.Fields[source.Field].HasTerms() && len(terms)+keys.Len() <= maxEnumeratedKeys {
			for _, key := range keys.Elements() {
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
