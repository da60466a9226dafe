package search

import (
	"github.com/feeddb/feeddb/internal/engine/index/ivf"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/engine/index/simd"
	"github.com/feeddb/feeddb/internal/model/vector"
)

const (
	// memtableChunkLength is the number of consecutive entries whose products a search computes together.
	memtableChunkLength      = 16 * simd.BlockLength
	memtableChunkNanoseconds = 6000 // With the tests of its entries.
)

// memtableCosines holds the products of the target and one chunk of a memtable's copied vectors.
type memtableCosines struct {
	generation ranking.Generation // 0 before the first entry of a search.
	vectors    *ivf.Matrix        // Of that memtable. It may be nil.
	chunk      int
	chunkCount int // Of the search.
	dots       [memtableChunkLength]int32
}

// findEntryCosine returns the cosine of the memtable entry with sequence, or 1 if that is unknown.
func (s *traverser) findEntryCosine(sequence ranking.Sequence) float64 {
	c, m, index := &s.memtableCosines, &s.similarity, sequence.Index()
	if c.generation != sequence.Generation() {
		c.generation, c.chunk = sequence.Generation(), -1
		c.vectors = s.ranking.LoadMemtableVectors(s.view, c.generation, m.field)
	}
	if c.vectors == nil || index >= c.vectors.Len() || c.vectors.Scales[index] == 0 {
		return 1
	}
	if chunk := index / memtableChunkLength; chunk != c.chunk {
		start := chunk * memtableChunkLength
		c.chunk, c.chunkCount = chunk, c.chunkCount+1
		c.vectors.ComputeDots(c.dots[:min(memtableChunkLength, c.vectors.Len()-start)], &m.prepared, start/simd.BlockLength)
		s.timer.chargeTime(memtableChunkNanoseconds)
	}
	return vector.ToCosine(c.dots[index%memtableChunkLength], m.target.Scale(), c.vectors.Scales[index])
}

// reportMemtableCosines has the open memtable sealed early once that saves time. One chunk costs no more than the segment that would replace it,
// and a search with a head would lose more to the build of the next one.
func (s *traverser) reportMemtableCosines() {
	if count := s.memtableCosines.chunkCount; count > 1 && s.head == nil {
		s.ranking.AddMemtableCost((count - 1) * memtableChunkNanoseconds)
	}
}
