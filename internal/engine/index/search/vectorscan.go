package search

import (
	"math"
	"time"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
)

// A proof with a high weight needs the cosine of nearly every match, and so does a search without inverted files.
// In the order of ranks each costs several cache misses. In the order of slots, most records are consecutive in memory.

const (
	// scannedSlotNanoseconds is the cost of a slot in scanVectors, and rankedVectorNanoseconds that of a match in a traversal.
	scannedSlotNanoseconds  = 40
	rankedVectorNanoseconds = 240
	// A traversal first takes an eighth of the time of a scan, up to maxScanDelayNanoseconds, so that its threshold is nearly final.
	maxScanDelayNanoseconds = 1_000_000
)

func (s *approximator) estimateScanNanoseconds() int {
	return int(s.store.SlotCount()) * scannedSlotNanoseconds
}

// isVectorScanDue reports whether scanVectors is faster than the rest of the current group's traversal.
func (s *approximator) isVectorScanDue() bool {
	scanNanoseconds := s.estimateScanNanoseconds()
	if s.hasText() || s.timer.total < min(scanNanoseconds/8, maxScanDelayNanoseconds) {
		return false
	}
	return s.estimateUnreadMatches()*rankedVectorNanoseconds > float64(scanNanoseconds)
}

// estimateUnreadMatches returns the number of candidates that the open cursors over segments propose unless the threshold rises.
func (s *approximator) estimateUnreadMatches() (count float64) {
	for _, queued := range s.queue {
		pending := &s.tasks[queued.index]
		if pending.plan == nil || !pending.plan.isOpen {
			continue
		}
		target, matchRate := pending.plan.segment, pending.plan.matchRate
		if pending.term != nil {
			matchRate *= float64(target.CountRanks(pending.term)) / float64(target.Len())
		}
		count += matchRate * float64(max(target.CountScoresFrom(s.top.threshold-pending.boost)-int(queued.order-target.RankOffset), 0))
	}
	return count
}

// scanVectorsInTime runs scanVectors, unless that exceeds the time limit and the inverted files can replace it.
func (s *approximator) scanVectorsInTime() {
	a := &s.approximation
	isInTime := time.Duration(s.estimateScanNanoseconds()) < a.timeLimit.measureRemaining(maxTraversalShare)
	if !isInTime && s.hasInvertedFiles() && s.abandonProof() {
		return
	}
	if isComplete := s.scanVectors(); isComplete {
		s.queue, s.head, s.memtableStart = s.queue[:0], nil, 0
	} else {
		s.abandonProof()
	}
}

// scanVectors evaluates every entity of the segments that may enter the current group's result.
// It stops at the time limit if abandonProof can follow.
func (s *approximator) scanVectors() (isComplete bool) {
	const slotsPerTimeCheck = 64 * maxBatchLength
	slotCount := s.store.SlotCount()
	for first := entity.Slot(0); first < slotCount && !s.timer.chargeTime(maxBatchLength*scannedSlotNanoseconds); first += maxBatchLength {
		isOverdue := first%slotsPerTimeCheck == 0 && s.isOutOfTime()
		if isOverdue && (s.top.isFull() || s.isShortOfValues()) {
			return false
		}
		s.scanSlots(first, min(first+maxBatchLength, slotCount), s.queue[0].bound)
	}
	return true
}

// scanSlots is one batch of scanVectors. unreadBound is that of the base score plus boost of the unread entries of the segments.
func (s *approximator) scanSlots(first, end entity.Slot, unreadBound float64) {
	var references [maxBatchLength]entity.Reference
	for slot := first; slot < end; slot++ {
		if references[slot-first] = s.layout.LoadReference(slot); references[slot-first] != 0 {
			s.store.PrefetchRecord(references[slot-first], s.usedRecordBytes)
		}
	}
	for slot := first; slot < end; slot++ {
		isAfterView := s.ranking.LoadGeneration(slot) > s.view.Generation // See keepOutdatedRow.
		if reference := references[slot-first]; reference != 0 && (isAfterView || s.mayEnterGroup(s.store.Record(reference), unreadBound)) {
			s.slots = append(s.slots, slot)
		}
	}
	if len(s.slots) > 0 {
		s.evaluateBoostedSlots(math.Inf(1))
	}
}

// mayEnterGroup reports whether the entity with record may enter the current group's result, if its base score plus boost is at most bound.
func (s *approximator) mayEnterGroup(record entity.Record, bound float64) bool {
	cosine, _ := s.similarity.computeCosine(record)
	if bound = s.similarity.lowerBound(bound, cosine+cosineMargin); bound < s.top.threshold {
		return false
	}
	return s.top.valueField == nil || bound >= s.skipper.fullValues.findMinScore(s.top.valueField.ComputeValueKey(record))
}
