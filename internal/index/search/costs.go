package search

import "github.com/feeddb/feeddb/internal/index/ranking"

// One search in costSampleInterval tells the segments what they cost it, which drives their merges.
const costSampleInterval = 16

func (s *searcher) reportVisits() {
	for _, plan := range s.plans.allocated() {
		if plan.isOpen && !plan.isHead {
			plan.segment.AddVisitCost(costSampleInterval * (segmentNanoseconds + plan.lookupCount*lookupNanoseconds))
		}
	}
}

// findSource returns the segment and rank of a candidate, which may come from a head.
func (s *searcher) findSource(candidate candidate) (*ranking.Segment, uint32) {
	if cursor := s.getCursor(candidate); !cursor.plan.isHead {
		return cursor.segment, candidate.rank
	}
	entry := &s.head.Entries[candidate.rank]
	return entry.Source, entry.Rank
}

// reportCandidate charges a candidate to its segment if a rebuilt segment would not have proposed it.
// row is nil for an outdated entry.
func (s *searcher) reportCandidate(candidate candidate, row *scoredRow) {
	source, rank := s.findSource(candidate)
	if row != nil {
		baseScore := s.scorer.Score(s.scorer.Sum(row.Words), row.Words)
		isRejected := candidate.bound-source.Bound(rank)+baseScore < s.top.threshold
		if !(isRejected && source.HasHeadroom(rank)) && !source.HasFallen(rank, baseScore) {
			return
		}
	}
	source.AddOutdatedCost(costSampleInterval * candidateNanoseconds)
}
