package search

import (
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/head"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/engine/index/segment"
	"github.com/feeddb/feeddb/internal/model/query"
)

// A group's result stays short if a field has too few values for it, or if other groups take nearly all of its matches.
// Its traversal would then read every row. It instead plans the segments again, and removes those entities by their posting lists.

const (
	// minRestartCandidates is the number of candidates that cost about as much as opening the segments again.
	minRestartCandidates = 512
	// skipsPerCandidate is the number of skipped entries of a head that cost about as much as one candidate.
	skipsPerCandidate = 16
	// maxProbedValues is the number of lists whose probes cost about as much as a row. The values of the best hits are the most frequent.
	maxProbedValues = 32

	fullValueBits = 8
)

// skipper is what the traversal of one group knows about the entities that cannot enter its result.
type skipper struct {
	terms          []uint64 // No further hit has one of these dictionary keys.
	hasSourceTerms bool     // Some of terms are those of earlier sources, and no full values.
	spareTerms     []uint64
	fullValues     fullValueTable
	skippedCount   int // The candidates that were dropped for their values before their rows were read.
	// skipsEveryFullValue is set during saturateValues, and isSaturated after it.
	skipsEveryFullValue, isSaturated bool
}

func (k *skipper) reset() { *k = skipper{terms: k.terms[:0], spareTerms: k.spareTerms} }

// skipSchedule spaces the calls of skipMoreTerms, so that they cost a constant share of a traversal.
type skipSchedule struct{ candidates, nanoseconds geometricTrigger }

func newSkipSchedule(candidateCount, nanoseconds, limit int) skipSchedule {
	return skipSchedule{
		candidates:  geometricTrigger{start: candidateCount, interval: minRestartCandidates + 4*limit},
		nanoseconds: geometricTrigger{start: nanoseconds, interval: maxRoundNanoseconds},
	}
}

// geometricTrigger fires once a total has risen from start by interval, and then whenever that rise has doubled.
type geometricTrigger struct{ start, interval int }

func (t *geometricTrigger) advance(total int) (hasFired bool) {
	if total-t.start < t.interval {
		return false
	}
	t.interval = 2 * (total - t.start)
	return true
}

// fullValueTable is a direct-mapped cache of the values that have reached their cap in a group, each with the threshold of its last hit.
type fullValueTable [1 << fullValueBits]struct {
	key   uint64
	score float64
}

func (t *fullValueTable) addValues(top *topHits) {
	for index := 0; index < len(top.hits) && top.valueHits > 0; index++ {
		// The best hits come last, because their values are the most frequent.
		if kept := top.hits[len(top.hits)-1-index]; int(kept.row.valueRank) == top.valueHits {
			entry := &t[kept.row.tag.ValueKey>>(64-fullValueBits)]
			entry.key, entry.score = kept.row.tag.ValueKey, top.toThreshold(kept.score)
		}
	}
}

// excludesEntry reports whether the cap of its value rejects the entry of run at index, whose score is at most bound.
func (t *fullValueTable) excludesEntry(run *head.Run, index int, bound float64) bool {
	if index >= len(run.ValueKeys) {
		return false
	}
	return bound < t.findMinScore(run.ValueKeys[index])
}

// findMinScore returns a score below which the cap of the value with key rejects every entity. It may be -Inf.
func (t *fullValueTable) findMinScore(key uint64) float64 {
	if entry := &t[key>>(64-fullValueBits)]; entry.key == key && key != 0 {
		return entry.score
	}
	return math.Inf(-1)
}

// hasFullValue is excludesEntry for a candidate. It is false for one from a segment.
func (s *traverser) hasFullValue(proposed candidate) bool {
	run := s.getCursor(proposed).run
	return run != nil && s.top.valueHits > 0 && s.skipper.fullValues.excludesEntry(run, headMatch(proposed.rank).index(), proposed.bound)
}

// removeFullValues returns, in the memory of candidates, those that the caps of their values do not reject.
// They are from target, by ascending rank. A few candidates cost less than the lookups, and are all returned.
func (k *skipper) removeFullValues(candidates []candidate, target *ranking.Segment, top *topHits, timer *timer) []candidate {
	probedCount := 0
	for _, kept := range top.hits {
		if len(candidates) <= len(top.hits)/8 || probedCount == maxProbedValues {
			break
		}
		if int(kept.row.valueRank) != top.valueHits {
			continue
		}
		probedCount++
		timer.chargeTime(lookupNanoseconds + len(candidates)*postingNanoseconds)
		if term := target.FindTerm(entity.TermKey(top.valueField.ID, kept.row.tag.ValueKey)); term != nil {
			list := target.List(term)
			remaining := removeListedBelow(candidates, &list, top.toThreshold(kept.score), target.Len())
			k.skippedCount, candidates = k.skippedCount+len(candidates)-len(remaining), remaining
		}
	}
	return candidates
}

// removeListedBelow removes the candidates that are in list and whose bounds are below score.
func removeListedBelow(candidates []candidate, list *segment.List, score float64, rankCount int) []candidate {
	position := int(candidates[0].rank) * len(list.Postings) / rankCount
	return slices.DeleteFunc(candidates, func(next candidate) bool {
		switch {
		case next.bound >= score:
			return false
		case list.Bitmap != nil:
			return list.Bitmap[next.rank/64]>>(next.rank%64)&1 != 0
		}
		position = min(findRank(list.Postings, position, next.rank), len(list.Postings)-1)
		return list.Postings[position]&segment.RankMask == next.rank
	})
}

// appendFullValueTerms appends the dictionary keys of the values whose cap rejects every score up to bound.
func (t *topHits) appendFullValueTerms(terms []uint64, bound float64) []uint64 {
	for _, kept := range t.hits {
		if t.valueHits > 0 && int(kept.row.valueRank) == t.valueHits && t.toThreshold(kept.score) > bound {
			terms = append(terms, entity.TermKey(t.valueField.ID, kept.row.tag.ValueKey))
		}
	}
	return terms
}

// skipMoreTerms plans the rest of the current group's traversal again if it can skip more terms than before: those of full
// values and, if skipsEarlierSources is set, those of other groups. Every candidate that has been proposed must have been evaluated.
func (s *traverser) skipMoreTerms(skipsEarlierSources bool) {
	bound := s.queue[0].bound
	if s.skipper.skipsEveryFullValue {
		bound = math.Inf(-1)
	}
	terms := s.top.appendFullValueTerms(s.skipper.spareTerms[:0], bound)
	valueCount := len(terms)
	isInHead := slices.ContainsFunc(s.queue, func(queued queuedTask) bool { return s.tasks[queued.index].plan == nil })
	isOutsideHead := s.head == nil || s.hasLeftHead
	if skipsEarlierSources && (len(terms) > 0 || isOutsideHead) { // The head proposes no entity of another group.
		terms = s.appendEarlierSourceTerms(terms)
	}
	s.skipper.spareTerms = terms
	if len(terms) <= len(s.skipper.terms) || (isInHead && !skipsEarlierSources) {
		return
	}
	s.skipper.terms, s.skipper.spareTerms, s.skipper.hasSourceTerms = terms, s.skipper.terms, len(terms) > valueCount
	var firstRanks []uint32
	if isInHead {
		s.head, s.memtableStart = nil, 0
	} else {
		firstRanks = s.listUnreadRanks()
	}
	s.resetTraversal()
	s.queueSegments(firstRanks)
}

func (s *sourceClassifier) appendEarlierSourceTerms(terms []uint64) []uint64 {
	for position := range s.current.positions[0] {
		source := s.getSource(position)
		if keys := s.scope.ResolveKeys(&source.Condition); source.Operator == query.OperatorIn && s.layout.Fields[source.Field].HasTerms() && len(terms)+keys.Len() <= maxEnumeratedKeys {
			for _, key := range keys.Elements() {
				terms = append(terms, entity.TermKey(source.Field, key.Decode()))
			}
		}
	}
	return terms
}

// listUnreadRanks returns for each segment the first rank that a queued task has not read. No task reads the head.
func (s *segmentPlanner) listUnreadRanks() []uint32 {
	ranks := slices.Repeat([]uint32{math.MaxUint32}, len(s.view.Segments))
	for _, queued := range s.queue {
		target := s.tasks[queued.index].plan.segment
		index := slices.Index(s.view.Segments, target)
		ranks[index] = min(ranks[index], queued.order-target.RankOffset)
	}
	return ranks
}

// selectsByValue reports whether every source of the current group lists values of the capped field, as that of followed creators does.
func (s *sourceClassifier) selectsByValue() bool {
	return math.IsInf(s.sources.catchAllBoost, -1) && len(s.sources.fields) == 1 && s.sources.fields[0].Field == s.top.valueField
}

// planSkippedTerms adds the clause for the skipper's terms.
func (s *segmentPlanner) planSkippedTerms(plan *segmentPlan) {
	plan.skippedTerms = s.skipper.terms
	slices.Sort(plan.skippedTerms)
	if s.selectsByValue() && !s.skipper.hasSourceTerms {
		return // The search opens no list of a skipped value, which costs far less than the clause's bitmap.
	}
	s.timer.chargeTime(len(plan.skippedTerms) * lookupNanoseconds)
	skipped := s.newClause(true)
	skipped.isOptional = true
	for _, key := range plan.skippedTerms {
		if term := plan.segment.FindTerm(key); term != nil {
			skipped.lists = append(skipped.lists, plan.segment.List(term))
		}
	}
	plan.addClause(skipped)
}
