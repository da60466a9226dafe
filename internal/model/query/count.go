package query

import (
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// Counting makes a search return no hits, and a Tally of its matches in Hits.Report. The zero value means a usual search.
type Counting struct {
	// ShardCount is the number of shards over which the matches of the whole read are assumed to be spread evenly.
	// A node counts exactly, or samples, only as many as its part of those shards needs.
	ShardCount int
}

// IsSet reports whether the plan counts.
func (c Counting) IsSet() bool { return c.ShardCount > 0 }

// IsolateCount returns the plan that counts the matches of p, whatever its caps and position. excludedIDs lacks those of the cursor.
func (p *Plan) IsolateCount(excludedIDs KeyList, shardCount int) Plan {
	isolated := p.isolateMatching()
	isolated.PageAfter, isolated.ExcludedIDs, isolated.Counting = nil, excludedIDs, Counting{shardCount}
	isolated.TextMatch.Weight = 0 // It changes no match, and would make the count read each text.
	return isolated
}

// isolateMatching returns a plan with the matches and scores of p, and without all that shapes or renders a page.
func (p *Plan) isolateMatching() Plan {
	isolated := *p
	isolated.removeCaps()
	isolated.Fields, isolated.Projection, isolated.Draw, isolated.Diagnosis = nil, Projection{}, Draw{}, Diagnosis{}
	return isolated
}

// Tally holds the matches that a node has found in a sample of its entities. They are by shard,
// because a router may use only some shards of a reply.
type Tally struct {
	// SampleRate is the probability with which each match is in the sample. It is 1 for an exact count,
	// and 0 if time ran out, so that MatchCounts is only a lower bound.
	SampleRate  float64
	MatchCounts []int // By shard.
}

// Total is a sum of tallies.
type Total struct {
	FoundCount                int // The matches in the samples, which is a lower bound.
	Estimate                  float64
	IsEstimated, IsIncomplete bool
}

// AppendTo encodes the tally. A report may hold several.
func (t *Tally) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendFloat64(buffer, t.SampleRate)
	for id, count := range t.MatchCounts {
		if count > 0 {
			buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, count), id)
		}
	}
	return append(buffer, 0)
}

// AddReport adds the matches of shards in the tallies of report. A malformed or empty report makes the total incomplete.
func (t *Total) AddReport(report []byte, shards shard.Set) {
	const maxShardMatches, minSampleRate = 1 << 32, 1e-12
	reader := codec.NewReader(report)
	for hasTally := true; hasTally; hasTally = reader.Len() > 0 && reader.Err() == nil {
		rate, foundCount := reader.Float64(), 0
		for count := reader.Bounded(maxShardMatches); count > 0; count = reader.Bounded(maxShardMatches) {
			if shards.Contains(shard.ID(reader.Bounded(shard.MaxCount - 1))) {
				foundCount += count
			}
		}
		if reader.Err() != nil {
			foundCount, rate = 0, 0
		}
		t.FoundCount += foundCount
		if rate >= minSampleRate && rate <= 1 {
			t.Estimate, t.IsEstimated = t.Estimate+float64(foundCount)/rate, t.IsEstimated || rate < 1
		} else {
			t.IsIncomplete = true
		}
	}
}
