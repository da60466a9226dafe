package routing

import "github.com/feeddb/feeddb/internal/model/query"

// HitMerger computes the reply that one node with the shards of several replies would have sent to a read
// without caps. Adopting that instead of each of them spares the read a call and an attempt for every node.
// The zero value is ready for Reset, and can be reused.
type HitMerger struct {
	replies []contribution
	limits  []int // Of the call of each reply.
	sources sourceHeap
	top     []query.Hit
	merged  query.Hits
}

// Reset removes all replies.
func (m *HitMerger) Reset() { m.replies, m.limits = m.replies[:0], m.limits[:0] }

// AddReply adds the hits of a call that asked for limit.
func (m *HitMerger) AddReply(hits *query.Hits, limit int) {
	m.replies, m.limits = append(m.replies, contribution{}), append(m.limits, limit)
	added := &m.replies[len(m.replies)-1]
	added.hits.Count, added.cursor = hits.Count, hits.NewCursor()
}

// MergeReplies returns the best limit hits, which are valid until its next call. isExact is false if a reply is
// malformed, or if its own limit may have cut off one of those hits.
func (m *HitMerger) MergeReplies(limit int) (merged *query.Hits, isExact bool) {
	m.sources = m.sources[:0]
	for index := range m.replies {
		if reply := &m.replies[index]; reply.advanceCursor(0) {
			m.sources = append(m.sources, reply)
		}
	}
	m.top = m.sources.appendTop(m.top[:0], limit, 0)
	var last *query.Hit
	if len(m.top) == limit {
		last = &m.top[limit-1]
	}
	for index := range m.replies {
		reply := &m.replies[index]
		if isMalformed := reply.isExhausted && reply.cursor.IsMalformed(); isMalformed || reply.isCutBefore(last, m.limits[index]) {
			return nil, false
		}
	}
	m.merged.Reset()
	for _, hit := range m.top {
		m.merged.Append(hit)
	}
	return &m.merged, true
}
