package search

import (
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/engine/index/jsonformat"
	"github.com/feeddb/feeddb/internal/model/query"
)

// measuredHitsBytes is the size of the rendered hits at which a search measures all of its hits, to refuse them early.
const measuredHitsBytes = 256 << 10

func (s *searcher) renderHits(hits *query.Hits) error {
	s.hitFormat.Reset(s.layout, s.plan.Fields, s.plan.DecayTime)
	s.prefetchCandidateValues()
	minSizeBytes, reservedBytes := 0, 0
	for index, hit := range s.top.hits {
		row := hit.row
		template := row.template
		if template == nil {
			s.buffer = s.layout.AppendTemplate(s.buffer[:0], s.plan.Fields, &row.Row, s.store.Record(row.Record))
			template = s.buffer
		}
		start := hits.BeginHit(hit.score, template.ID())
		if s.plan.Caps.IsSet() {
			hits.Data = row.tag.AppendTo(hits.Data)
		}
		switch {
		case s.plan.Projection.IsSet:
			hits.Data = s.appendCandidate(hits.Data, hit, template)
		case s.isComposed:
			hits.Data = jsonformat.AppendSourceName(s.hitFormat.AppendJSON(hits.Data, template, hit.score, row.Words), s.getSource(int(row.sourcePosition)).Name)
		default:
			hits.Data = s.hitFormat.AppendJSON(hits.Data, template, hit.score, row.Words)
		}
		hits.EndHit(start)
		if len(hits.Data) < measuredHitsBytes {
			continue
		}
		if minSizeBytes == 0 {
			minSizeBytes = s.measureHits()
		}
		if s.scope.MaxBytes > 0 && max(minSizeBytes, len(hits.Data)) > s.scope.MaxBytes {
			return query.ErrAnswerTooLarge
		}
		if len(hits.Data) > reservedBytes && s.scope.ReserveBytes != nil {
			reservedBytes = min(max(minSizeBytes, len(hits.Data)/(index+1)*len(s.top.hits))*9/8, s.scope.MaxBytes)
			if err := s.scope.ReserveBytes(reservedBytes); err != nil {
				return err
			}
			hits.Data = codec.Grow(hits.Data, minSizeBytes*17/16-len(hits.Data))
		}
		s.timer.chargeTime(2 * (len(hits.Data) - start))
		if s.timer.hasExpired {
			return query.ErrDeadlineExceeded
		}
	}
	return nil
}

// measureHits returns a positive lower bound of the size of the rendered hits.
func (s *searcher) measureHits() (sizeBytes int) {
	for _, hit := range s.top.hits {
		sizeBytes += 1 + s.layout.MeasureBodies(s.plan.Fields, s.store.Record(hit.row.Record))
	}
	return sizeBytes
}
