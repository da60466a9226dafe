package search

import (
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/model/query"
)

var unnamedSource query.Source

// prefetchCandidateValues overlaps the cache misses of appendCandidate, since a head has only the key of the first value.
func (s *searcher) prefetchCandidateValues() {
	if len(s.plan.Projection.ValueFields) > 1 {
		for _, hit := range s.top.hits {
			s.store.PrefetchRecord(hit.row.Record, s.usedRecordBytes)
		}
	}
}

// appendCandidate appends the query.Candidate of a hit.
func (s *searcher) appendCandidate(buffer []byte, found hit, template entity.Template) []byte {
	row := found.row
	s.keys = s.keys[:0]
	for index, id := range s.plan.Projection.ValueFields {
		if index == 0 && row.template != nil {
			s.keys = append(s.keys, row.tag.ValueKey)
		} else {
			s.keys = append(s.keys, s.layout.Fields[id].ComputeValueKey(s.store.Record(row.Record)))
		}
	}
	source := &unnamedSource
	if s.isComposed {
		source = s.getSource(int(row.sourcePosition))
	}
	start := len(buffer)
	buffer = append(query.AppendCandidate(buffer, found.score, row.Words, s.keys, source), s.hitFormat.TrimTemplate(template)...)
	if s.similarity.hasTarget() {
		query.Candidate(buffer[start:]).SetCosine(row.cosine)
	}
	return buffer
}
