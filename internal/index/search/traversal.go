package search

import (
	"github.com/feeddb/feeddb/internal/index/entity"
	"github.com/feeddb/feeddb/internal/index/ranking"
	"github.com/feeddb/feeddb/internal/index/segment"
)

const (
	minBatchLength = 8
	// One search in costSampleInterval reports its costs to the segments.
	costSampleInterval = 16
	// An entry whose entity scores this far below its bound is as useless as an outdated one.
	maxUsefulSlack = 8
)

// traversal is the state of the best-first search over all segments.
type traversal struct {
	queue       taskQueue
	tasks       []task
	plans       pool[segmentPlan]
	clauses     pool[clause]
	cursors     pool[cursor]
	terms       []*segment.Term
	candidates  []candidate
	scratch     chunkScratch
	searchCount int
}

// task is a segment to open, a cursor to open (for a term, or for all ranks), or an open cursor.
type task struct {
	segment *ranking.Segment
	plan    *segmentPlan
	term    *segment.Term
	cursor  *cursor
	boost   float64
}

type candidate struct {
	cursor *cursor
	rank   uint32
	slot   entity.Slot
}

func (s *searcher) queueTask(added task, bound float64) {
	if bound >= s.top.threshold {
		s.queue.push(queuedTask{bound, len(s.tasks)})
		s.tasks = append(s.tasks, added)
	}
}

// searchSegments evaluates candidates in descending order of bound plus boost.
// An entity is therefore first proposed by its source with the highest boost.
func (s *searcher) searchSegments() {
	s.queue, s.tasks = s.queue[:0], s.tasks[:0]
	s.plans.reset()
	s.clauses.reset()
	s.cursors.reset()
	for _, target := range s.view.Segments {
		s.queueTask(task{segment: target}, target.Bound(0)+s.maxBoost)
	}
	for ; s.hasTask(); s.candidateCount += len(s.candidates) {
		batchLength := min(max(s.top.limit-len(s.top.hits), s.candidateCount/8, minBatchLength), maxBatchLength)
		for s.candidates = s.candidates[:0]; len(s.candidates) < batchLength && s.hasTask(); {
			s.runTask(batchLength)
		}
		s.evaluateCandidates()
	}
	if s.searchCount++; s.searchCount%costSampleInterval == 0 {
		for _, plan := range s.plans.allocated() {
			plan.segment.AddSearchCost(costSampleInterval*(segmentNanoseconds+plan.lookupCount*lookupNanoseconds),
				costSampleInterval*plan.outdatedCount*candidateNanoseconds)
		}
	}
}

func (s *searcher) hasTask() bool {
	return len(s.queue) > 0 && s.queue[0].bound >= s.top.threshold && !s.timer.hasExpired
}

// runTask advances the task with the highest bound, for as long as its bound stays the highest.
func (s *searcher) runTask(batchLength int) {
	current := &s.tasks[s.queue[0].index]
	if current.segment != nil {
		s.queue.pop()
		s.openSegment(current.segment)
		return
	}
	if current.cursor == nil {
		current.cursor = s.openCursor(current)
	}
	cursor, lowestBound := current.cursor, s.queue.findSecondBound(s.top.threshold)
	for {
		rank, ok := cursor.peekRank()
		if !ok {
			s.queue.pop()
			return
		}
		if bound := cursor.plan.segment.Bound(rank) + cursor.boost; bound < lowestBound || len(s.candidates) == batchLength {
			s.queue.lowerFirst(bound)
			return
		}
		if len(cursor.matches) > 0 {
			s.candidates, cursor.matches = append(s.candidates, candidate{cursor: cursor, rank: rank}), cursor.matches[1:]
		} else if s.timer.spend(cursor.readChunk(&s.scratch)) {
			return
		}
	}
}

// evaluateCandidates makes one pass over the batch for each dependent cache miss.
func (s *searcher) evaluateCandidates() {
	for index := range s.candidates {
		candidate := &s.candidates[index]
		candidate.slot = candidate.cursor.plan.segment.Slot(candidate.rank)
	}
	for _, candidate := range s.candidates {
		s.layout.PrefetchRow(candidate.slot)
		s.ranking.PrefetchPlacement(candidate.slot)
	}
	for _, candidate := range s.candidates {
		if candidate.cursor.plan.pending != 0 {
			s.store.PrefetchRecord(s.layout.LoadReference(candidate.slot))
		}
	}
	for _, candidate := range s.candidates {
		s.evaluateCandidate(candidate)
	}
	s.timer.spend(len(s.candidates) * candidateNanoseconds)
}

func (s *searcher) evaluateCandidate(candidate candidate) {
	cursor, plan := candidate.cursor, candidate.cursor.plan
	if !s.layout.ReadRow(candidate.slot, &s.row) {
		plan.outdatedCount++
		return
	}
	if generation := s.ranking.LoadGeneration(candidate.slot); generation > plan.segment.Generation {
		// The search finds the newer entry if that is in its view. Otherwise this entry stands in
		// for it, but its postings prove nothing.
		if plan.outdatedCount++; generation > s.view.Generation() && s.admitRow(candidate.slot) {
			s.evaluateRow(s.computeBaseScore(), s.maxBoost, allChecks)
		}
		return
	}
	bound := plan.segment.Bound(candidate.rank)
	if bound+cursor.boost <= s.top.threshold && s.isCursorExhausted(candidate, bound) {
		cursor.close()
		return
	}
	if s.admitRow(candidate.slot) {
		baseScore := s.computeBaseScore()
		if baseScore < bound-maxUsefulSlack && candidate.rank > 0 && baseScore < plan.segment.Bound(plan.rankCount-1)-maxUsefulSlack {
			plan.outdatedCount++
		}
		s.evaluateRow(baseScore, cursor.boost, plan.pending)
	}
}

// isCursorExhausted reports whether the current entry in s.row, whose boosted bound does not exceed
// the threshold, and all later entries of its cursor are worse than the result's last hit.
func (s *searcher) isCursorExhausted(candidate candidate, bound float64) bool {
	cursor := candidate.cursor
	return bound+cursor.boost < s.top.threshold ||
		(s.top.isFull() && cursor.plan.segment.OrdersTiesByID(candidate.rank, cursor.boost) && s.top.compareID(s.top.limit-1, s.row.Record) < 0)
}
