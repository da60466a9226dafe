package search

import (
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
)

// One search in costSampleInterval tells the segments what they cost it, which drives their compactions.
const costSampleInterval = 32

func (s *traverser) reportVisits() {
	for _, plan := range s.plans.allocated() {
		if plan.isOpen {
			plan.segment.AddVisitCost(costSampleInterval * (segmentNanoseconds + plan.lookupCount*lookupNanoseconds))
		}
	}
	if s.similarity.hasTarget() && s.files.isStarted {
		for _, scan := range s.files.scans.allocated() {
			scan.plan.segment.AddVisitCost(costSampleInterval * (fileScanNanoseconds + scan.readListCount*listNanoseconds))
		}
	}
}

// findSource returns the segment and rank of a candidate, or nil if it comes from a memtable.
func (s *traverser) findSource(candidate candidate) (*ranking.Segment, uint32) {
	switch cursor := s.getCursor(candidate); {
	case cursor.run == nil:
		return cursor.segment, candidate.rank
	case cursor.run == &s.head.Base:
		origin := s.head.Origins[headMatch(candidate.rank).index()]
		return s.view.Segments[origin.SegmentIndex], origin.Rank
	default:
		return nil, 0
	}
}

// reportCandidate charges a candidate to its segment if a rebuilt segment would not have proposed it.
// row is nil for an outdated entry.
func (s *traverser) reportCandidate(candidate candidate, row *scoredRow) {
	source, rank := s.findSource(candidate)
	if source == nil {
		return
	}
	if row != nil {
		baseScore := s.scorer.Score(s.scorer.Sum(row.Words), &row.Row)
		isRejected := candidate.bound-source.Bound(rank)+baseScore < s.top.threshold
		if !(isRejected && source.HasHeadroom(rank)) && !source.HasFallen(rank, baseScore) {
			return
		}
	}
	source.AddOutdatedCost(costSampleInterval * candidateNanoseconds)
}
