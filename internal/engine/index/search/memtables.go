package search

// searchMemtables runs after searchSegments, which relies on it for the entities whose entries
// became outdated while it ran.
func (s *traverser) searchMemtables() {
	s.searchWordRanking()
	earlierCount, earlierTime, start, end := s.candidateCount, s.timer.total, s.memtableStart, s.view.EndSequence()
	if s.approximation.isApplied { // It may have ended in the head although entries below that can enter.
		start = 0
	}
	usesVectorCopies := s.similarity.hasTarget() && s.plan.Similarity.Dimensions <= maxHeadDimensions
	s.memtableCosines.generation, s.memtableCosines.chunkCount = 0, 0
	for sequence, entry := range s.view.FindEntries(start, end, &s.signature, &s.entryIndexes) {
		if isInHead := sequence < s.memtableStart && entry.Bound > s.head.ResumeBound; isInHead {
			continue
		}
		if entry.Bound+s.sources.maxBoost < s.top.threshold || (s.words.isActive() && !s.mayMatchEntry(sequence, entry.Bound)) {
			continue
		}
		if usesVectorCopies && s.similarity.lowerBound(entry.Bound+s.sources.maxBoost, s.findEntryCosine(sequence))+s.similarity.weight*cosineMargin < s.top.threshold {
			continue
		}
		// A large entity is costly to evaluate, and can have thousands of entries.
		if !entry.Record.IsLarge() || !s.ranking.IsReplacedBefore(entry.Slot(), sequence, end) {
			s.addSlot(entry.Slot())
			if s.timer.hasExpired {
				break
			}
		}
	}
	s.evaluateSlots()
	count := s.candidateCount - earlierCount
	s.reportMemtableCosines()
	if nanoseconds := s.timer.total - earlierTime; s.words.isActive() && nanoseconds > maxBatchLength*candidateNanoseconds {
		s.ranking.AddMemtableCost(nanoseconds)
	} else if count > maxBatchLength {
		s.ranking.AddMemtableCost(count * candidateNanoseconds)
	}
	if s.head != nil && !s.hasLeftHead && end > s.memtableStart {
		s.headEntry.AddMemtableCost(count*memtableCandidateNanoseconds + int(end-s.memtableStart)*postingNanoseconds)
	}
}
