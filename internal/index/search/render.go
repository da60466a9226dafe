package search

import (
	"github.com/feeddb/feeddb/internal/index/jsonformat"
	"github.com/feeddb/feeddb/internal/query"
	"github.com/feeddb/feeddb/internal/shard"
)

func (s *searcher) renderHits(hits *query.Hits) {
	buffer := s.buffer
	for index, hit := range s.top.hits {
		row := s.top.getRow(index)
		record := s.store.Record(row.Record)
		buffer = jsonformat.AppendString(append(buffer[:0], `{"id":`...), record.ID())
		buffer = jsonformat.AppendInt(append(buffer, `,"shard":`...), int64(shard.ForFingerprint(row.IDKey, s.store.ShardCount)))
		buffer = jsonformat.AppendNumber(append(buffer, `,"score":`...), hit.score)
		buffer = append(s.layout.AppendFieldsJSON(append(buffer, `,"fields":`...), s.plan.Fields, row.Words, record), '}')
		hits.Append(query.Hit{Score: hit.score, ID: record.ID(), JSON: buffer})
	}
	s.buffer = buffer
}
