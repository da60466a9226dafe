package search

import (
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

func (s *searcher) renderHits(hits *query.Hits) {
	s.counterPositions = s.counterPositions[:0]
	for _, id := range s.plan.Fields {
		if field := &s.layout.Fields[id]; field.Type == schema.TypeCounter {
			s.counterPositions = append(s.counterPositions, field.Position)
		}
	}
	rendered := query.Hit{JSON: s.hitJSON}
	for _, hit := range s.top.hits {
		row := hit.row
		template := row.template
		if template == nil {
			s.buffer = s.layout.AppendTemplate(s.buffer[:0], s.plan.Fields, &row.Row, s.store.Record(row.Record))
			template = s.buffer
		}
		rendered.Score = hit.score
		rendered.JSON, rendered.ID = template.AppendJSON(rendered.JSON[:0], hit.score, row.Words, s.counterPositions)
		hits.Append(rendered)
	}
	s.hitJSON = rendered.JSON
}
