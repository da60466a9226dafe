package routing

import "github.com/feeddb/feeddb/internal/model/shard"

// Reports iterates over the query.Hits.Report of each reply of a finished read, with the shards that the result takes from that reply.
func (g *Gather) Reports(yield func(report []byte, merged shard.Set) bool) {
	for index := range g.attempts {
		if attempt := &g.attempts[index]; !attempt.merged.IsEmpty() && !yield(attempt.hits.Report, attempt.merged) {
			return
		}
	}
}
