package search

import (
	"math"
	"math/rand/v2"
	"slices"

	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/engine/index/segment"
)

const (
	minBatchLength = 8
	minRoundLength = 32
	// maxRoundNanoseconds ends a round that finds few candidates, so that those can raise the threshold or fill a value.
	maxRoundNanoseconds = 200_000
)

// A search may end only when no unread entity can beat its worst hit. traverser reaches that point soonest by always running
// the task with the highest bound, of a head or a segment. It then reads the memtables, which have no such order.
type traverser struct {
	headReader

	signature       ranking.Signature // Of requiredTerms.
	entryIndexes    []uint16
	memtableCosines memtableCosines
}

// traversal is the state of the best-first search over all segments.
type traversal struct {
	queue    taskQueue
	tasks    []task
	plans    pool[segmentPlan]
	clauses  pool[clause]
	cursors  pool[cursor]
	sumScans pool[sumScan]
	terms    []*segment.Term
	finder   termFinder
	// A candidate waits in proposed until no task has a higher bound. Then, unless it is excluded,
	// it waits in eligible until there are enough to fill the result.
	proposed proposals
	eligible []candidate
	// The numbers of candidates that columns have proposed, and that have left proposed.
	scannedCount, selectedCount int
	earlierCount                int // The candidates that the search evaluated before this traversal.
	reportsCosts                bool
	scratch                     chunkScratch
}

// task is a plan to open, a cursor to open (for a term, or for all ranks), or an open cursor.
// The zero value stands for all segments behind a head.
type task struct {
	plan   *segmentPlan
	term   *segment.Term
	cursor *cursor
	boost  float64
}

func (s *segmentPlanner) getCursor(candidate candidate) *cursor {
	return s.cursors.objects[candidate.cursorIndex]
}

func (t *task) prioritize(rank, index uint32) queuedTask {
	return queuedTask{t.plan.segment.Bound(rank) + t.boost, t.plan.segment.RankOffset + rank, index}
}

func (s *segmentPlanner) queueTask(added task, rank uint32) {
	if rank >= added.plan.rankCount {
		return
	}
	if queued := added.prioritize(rank, uint32(len(s.tasks))); queued.bound >= s.top.threshold {
		s.queue.push(queued)
		s.tasks = append(s.tasks, added)
	}
}

// searchSegments evaluates candidates in rounds of descending bounds. Each step of a round handles
// many candidates, because a cache miss costs ten times less if it overlaps with others.
// It returns true if it also covered the entities of the memtables.
func (s *traverser) searchSegments() (isComplete bool) {
	s.beginTraversal()
	if s.reportsCosts {
		defer s.reportVisits()
	}
	for hasTask := true; hasTask && !s.timer.hasExpired; {
		missingCount, minLength := s.sizeRound()
		// Rounds grow with proposed, which every round reads.
		s.proposeRound(s.proposed.count() + max(missingCount, len(s.proposed.boosted)/2, minLength))
		lowestBound := s.top.threshold
		hasTask = s.hasTask()
		if hasTask {
			lowestBound = s.queue[0].bound
		}
		s.selectCandidates(lowestBound)
		if len(s.eligible) >= missingCount || !hasTask {
			s.evaluateEligible()
		}
		if s.shouldScanCounters() {
			s.scanCounters()
			return true
		}
		if s.isReplanDue() {
			s.replanWords()
			hasTask = s.hasTask()
		}
	}
	return false
}

// proposeRound runs tasks until there are targetCount candidates, or for maxRoundNanoseconds.
func (s *traverser) proposeRound(targetCount int) {
	end := s.timer.total + maxRoundNanoseconds
	isRoundOpen := func() bool { return s.proposed.count() < targetCount && s.timer.total < end }
	for isRoundOpen() && s.hasTask() && !s.isPlanInQuestion() {
		if s.runTask(); s.isReplanDue() {
			return
		}
	}
}

// sizeRound returns the number of candidates to evaluate next, and the least number that a round proposes.
// A match of a text can take thousands of postings to find, so such a round ends once the result may be full.
func (s *traverser) sizeRound() (missingCount, minLength int) {
	if s.hasText() {
		return max(s.top.limit-len(s.top.hits), 1), 1
	}
	return s.estimateMissingCount(), minRoundLength
}

// beginTraversal queues the first tasks.
func (s *traverser) beginTraversal() {
	s.resetTraversal()
	s.resetReplanTrigger()
	s.reportsCosts = rand.IntN(costSampleInterval) == 0
	if s.head != nil {
		s.queueHead()
	} else {
		s.queueSegments(nil)
	}
}

func (s *segmentPlanner) resetTraversal() {
	s.queue, s.tasks, s.eligible = s.queue[:0], s.tasks[:0], s.eligible[:0]
	s.scannedCount, s.selectedCount, s.earlierCount = 0, 0, s.candidateCount
	s.finder.timer = &s.timer
	s.proposed.reset()
	s.plans.reset()
	s.clauses.reset()
	s.cursors.reset()
	s.sumScans.reset()
	s.words.plans.reset()
}

// queueSegments queues each segment from its element of firstRanks, or from its start if that is nil.
func (s *segmentPlanner) queueSegments(firstRanks []uint32) {
	s.plans.prefetchObjects(len(s.view.Segments))
	s.prefetchSegments()
	s.clauses.prefetchObjects(len(s.view.Segments) * len(s.requiredTerms))
	for index, target := range s.view.Segments {
		firstRank := uint32(0)
		if firstRanks != nil {
			firstRank = firstRanks[index]
		}
		s.queueTask(task{plan: s.newPlan(target, firstRank), boost: s.sources.maxBoost}, firstRank)
	}
}

// prefetchSegments overlaps the chains of cache misses with which opening each segment starts.
func (s *segmentPlanner) prefetchSegments() {
	keys := s.requiredTerms[:min(len(s.requiredTerms), 4)]
	var batch prefetch.Batch
	for _, target := range s.view.Segments {
		target.PrefetchBound(0)
		for _, key := range keys {
			target.AddTermPrefetch(&batch, key)
		}
	}
	batch.Flush()
	for _, target := range s.view.Segments {
		for _, key := range keys {
			if term := target.FindTerm(key); term != nil {
				target.AddListPrefetch(&batch, term)
				target.PrefetchBound(term.Head())
			}
		}
	}
	batch.Flush()
}

// isPlanInQuestion reports whether the traversal should consider another strategy, or ending, before it proposes more.
func (s *traverser) isPlanInQuestion() bool {
	return s.shouldScanCounters() || s.approximation.isCheckDue()
}

func (s *traverser) shouldScanCounters() bool {
	return s.counters.isScanDue(s.timer.total) && s.hasTask()
}

func (s *traverser) hasTask() bool {
	return len(s.queue) > 0 && s.queue[0].bound >= s.top.threshold && !s.timer.hasExpired
}

// runTask advances the task with the highest bound by one step.
func (s *traverser) runTask() {
	first := s.queue[0]
	current := &s.tasks[first.index]
	plan := current.plan
	switch {
	case plan == nil && current.cursor != nil && s.isComposed:
		s.scanGroupRun(current.cursor)
	case plan == nil && current.cursor != nil:
		s.scanRun(current.cursor)
	case plan == nil:
		s.queue.pop()
		s.leaveHead()
	case first.bound == s.top.threshold && s.losesAllTies(plan, first.order-plan.segment.RankOffset, current.boost):
		s.queue.pop()
	case !plan.isOpen:
		s.queue.pop()
		s.openSegment(plan)
	case plan.usesColumns && current.cursor != nil && s.shouldUsePostings(current.cursor):
		s.queue.pop()
		plan.usesColumns, plan.firstRank = false, current.cursor.nextRank
		s.queueSources(plan)
	default:
		if current.cursor == nil {
			current.cursor = s.openCursor(current)
			if plan.words != nil && current.term == nil && shouldScanWords(plan) {
				current.cursor.wordScan = openWordScan(plan)
			}
		}
		cursor := current.cursor
		s.advanceCursor(cursor)
		if cursor.nextRank >= plan.rankCount {
			s.queue.pop()
		} else {
			s.queue.replaceFirst(current.prioritize(cursor.nextRank, first.index))
		}
	}
}

// filterByCounters returns the ranks of a cursor to propose, and charges for proposing them.
func (s *segmentPlanner) filterByCounters(cursor *cursor, ranks []uint32) []uint32 {
	ranks, nanoseconds := s.counters.filterRanks(ranks, cursor.segment, &s.scratch.positions)
	s.timer.chargeTime(nanoseconds + len(ranks)*columnNanoseconds)
	return ranks
}

// advanceCursor proposes the next candidates of a cursor over a segment.
func (s *traverser) advanceCursor(cursor *cursor) {
	earlierCount := len(s.proposed.boosted)
	switch {
	case cursor.sums != nil:
		s.proposeSums(cursor)
	case cursor.wordScan != nil:
		s.proposeRanks(cursor, s.filterByCounters(cursor, s.readScannedRanks(cursor)))
	default:
		ranks, nanoseconds := cursor.readChunk(&s.scratch)
		s.timer.chargeTime(nanoseconds)
		s.proposeRanks(cursor, s.filterByCounters(cursor, s.filterByQuality(cursor, ranks)))
	}
	if s.top.valueHits > 0 {
		s.proposed.filterFrom(earlierCount, func(added []candidate) []candidate {
			return s.skipper.removeFullValues(added, cursor.segment, &s.top, &s.timer)
		})
	}
}

// losesAllTies reports whether the entries from rank on, which with boost can at best tie with the
// result's last hit, all have higher ids than that hit.
func (s *traverser) losesAllTies(plan *segmentPlan, rank uint32, boost float64) bool {
	if boost == plan.lostBoost && rank >= plan.lostRank {
		return true
	}
	if !s.top.isFull() || s.hasBonus() || !plan.segment.OrdersTiesByID(rank, boost) {
		return false
	}
	row := s.readCurrentRow(plan.segment, rank, rank+1)
	if row == nil || s.top.compareID(s.top.limit-1, row.Record) >= 0 {
		return false
	}
	plan.lostBoost, plan.lostRank = boost, rank
	return true
}

func (s *traverser) proposeRanks(cursor *cursor, ranks []uint32) {
	if !cursor.plan.usesColumns {
		added := s.proposed.extend(len(ranks))[:len(ranks)]
		for index, rank := range ranks {
			added[index] = candidate{cursor.segment.Bound(rank) + cursor.boost, rank, cursor.index}
		}
		return
	}
	levels := s.scratch.levels[:len(ranks)]
	s.sources.findLevels(levels, ranks, &cursor.segment.Columns)
	s.proposed.addLevels(cursor, ranks, levels, &s.sources.boosts, s.top.threshold)
	s.scannedCount += len(ranks)
}

// toInt compiles without a branch.
func toInt(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// selectCandidates moves the proposed candidates that reach lowestBound to eligible.
func (s *traverser) selectCandidates(lowestBound float64) {
	selected := s.proposed.take(lowestBound)
	s.selectedCount += len(selected)
	isInHead := s.head != nil && !s.hasLeftHead // That proposes no excluded entity.
	if isInHead || !s.exclusions.mayExclude() {
		s.eligible = append(s.eligible, selected...)
		return
	}
	s.includeCandidates(selected)
}

// includeCandidates adds those of selected that are not excluded to eligible.
func (s *traverser) includeCandidates(selected []candidate) {
	for batch := range slices.Chunk(selected, maxBatchLength) {
		s.eligible = s.appendIncluded(s.eligible, batch)
		s.timer.chargeTime(len(batch) * lookupNanoseconds)
	}
}

// evaluateEligible empties eligible.
func (s *traverser) evaluateEligible() {
	for remaining := s.proposed.sortRoughly(s.eligible); len(remaining) > 0 && !s.timer.hasExpired; {
		batch := remaining[:0]
		batchLength := min(max(s.estimateMissingCount(), (s.candidateCount-s.earlierCount)/4), maxBatchLength)
		for ; len(remaining) > 0 && len(batch) < batchLength; remaining = remaining[1:] {
			if candidate := remaining[0]; candidate.bound >= s.top.threshold && !(s.isComposed && s.hasFullValue(candidate)) {
				batch = append(batch, candidate)
			}
		}
		s.evaluateCandidates(batch)
	}
	s.eligible = s.eligible[:0]
}

// evaluateCandidates makes one pass over the batch for each dependent cache miss.
func (s *traverser) evaluateCandidates(batch []candidate) {
	s.slots = slices.Grow(s.slots, len(batch))[:len(batch)]
	for index, candidate := range batch {
		if cursor := s.getCursor(candidate); cursor.run != nil {
			entry := &cursor.run.Entries[headMatch(candidate.rank).index()]
			s.slots[index] = entry.Slot
			if 4*s.rejectedCount <= 3*s.candidateCount {
				cursor.run.PrefetchCopy(entry)
			}
			if s.headDefinition.HasVectorField {
				cursor.scan.prefetchScore(headMatch(candidate.rank).index())
			}
		} else {
			s.slots[index] = cursor.segment.Slot(candidate.rank)
		}
	}
	for _, slot := range s.slots {
		s.layout.PrefetchRow(slot)
		s.ranking.PrefetchPlacement(slot)
	}
	for index, candidate := range batch {
		var row *scoredRow
		rejectedCount := s.rejectedCount
		if cursor := s.getCursor(candidate); cursor.run != nil {
			row = s.readHeadCandidate(cursor.run, headMatch(candidate.rank))
		} else {
			row = s.readSegmentCandidate(cursor, candidate.rank, s.slots[index])
		}
		if s.reportsCosts && s.rejectedCount == rejectedCount {
			s.reportCandidate(candidate, row)
		}
	}
	s.evaluateRows()
	s.finishBatch()
}

// readSegmentCandidate is readHeadCandidate for a candidate from a segment.
func (s *traverser) readSegmentCandidate(cursor *cursor, rank uint32, slot entity.Slot) *scoredRow {
	row := s.readMatchingRow(slot)
	switch sequence := s.ranking.LoadSequence(slot); {
	case row == nil:
	case sequence > cursor.segment.LastSequence():
		s.keepOutdatedRow(row, sequence)
		return nil
	case !s.exclusions.isInScope(row.IDKey):
		s.exclusions.hasMetOtherShard = true
	default:
		s.keepRow(row, cursor.boost, cursor.plan.pending)
		s.applyExactLists(cursor.plan, rank, row)
	}
	return row
}

// keepOutdatedRow handles an entry whose replacement has sequence. The search finds the replacement
// if that is in its view. Otherwise the entry stands in for it, but proves nothing.
func (s *rowEvaluator) keepOutdatedRow(row *scoredRow, sequence ranking.Sequence) {
	if sequence.Generation() > s.view.Generation {
		s.keepRow(row, math.Inf(1), allChecks) // The row may now belong to another group of sources.
	}
}
