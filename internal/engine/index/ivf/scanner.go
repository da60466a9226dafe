package ivf

import (
	"math"
	"math/bits"
	"slices"

	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/engine/index/simd"
	"github.com/feeddb/feeddb/internal/model/vector"
)

const (
	// errorMargin is the number of standard deviations of an estimate's error by which Match.Cosine exceeds the estimate.
	errorMargin = 1.3
	// bestEntryDeviations is about the number of standard deviations by which the best entry of a list exceeds its mean.
	bestEntryDeviations = 2

	chunkBlocks     = 16
	prefetchedBytes = 6 << 10
)

// Scanner reads the lists of one Index for one target. It reuses its memory.
type Scanner struct {
	*Index
	Partitions   PartitionSet // Those that it reads.
	targetScale  float32
	centroidDots []int32
	// weighted is the target times the index's spreads. Its product with codes, plus offset and times their step, is in units of unit.
	weighted     simd.DotQuery
	components   []byte
	unit, offset float32
	deviation    float32 // Of the cosines of a list whose meanStep is 1.

	estimates [chunkBlocks * simd.BlockLength]float32
	masks     [chunkBlocks]uint16
}

// Match is an entry whose cosine is probably at most Cosine.
type Match struct {
	Rank   uint32
	Cosine float32
}

// Reset compares target, which prepared holds too, with the centroids of index.
func (s *Scanner) Reset(index *Index, target vector.Vector, prepared *simd.DotQuery) {
	s.Index, s.Partitions, s.targetScale = index, AllPartitions, target.Scale()
	s.centroidDots = index.centroids.ExtendDots(s.centroidDots[:0], prepared, len(index.Lists))
	components, largestBits, squaredLength := target.Components(), uint32(0), float32(0)
	for dimension, spread := range index.spreads {
		weighted := float32(int8(components[dimension])) * spread
		largestBits, squaredLength = max(largestBits, math.Float32bits(weighted)&math.MaxInt32), squaredLength+weighted*weighted // The bits of magnitudes have their order.
	}
	largest := math.Float32frombits(largestBits) // It is positive, as every spread is.
	factor := vector.MaxComponent / largest
	s.components = slices.Grow(s.components[:0], len(index.spreads))[:len(index.spreads)]
	for dimension, spread := range index.spreads {
		const offset = vector.MaxComponent + 1 // It makes the number positive, so that a conversion rounds down.
		s.components[dimension] = byte(int32(float32(int8(components[dimension]))*spread*factor+offset+0.5) - offset)
	}
	s.weighted.Reset(s.components)
	s.unit, s.deviation = largest/vector.MaxComponent*s.targetScale, float32(math.Sqrt(float64(squaredLength)))*s.targetScale
	s.offset = errorMargin*codeError*s.deviation/s.unit - simd.CodeCenter*float32(s.weighted.Sum())
}

// GetCentroidCosine returns the cosine of the target and the centroid of a list.
func (s *Scanner) GetCentroidCosine(list int) float32 {
	return float32(s.centroidDots[list]) * s.centroids.Scales[list] * s.targetScale
}

func (s *Scanner) getMeanCosine(list int) float32 {
	return s.GetCentroidCosine(list) * s.Lists[list].meanCosine
}

// EstimateBestCosine returns about the highest cosine of the target and an entry of a list.
func (s *Scanner) EstimateBestCosine(list int) float32 {
	return s.getMeanCosine(list) + bestEntryDeviations*s.deviation*s.Lists[list].meanStep
}

// PrefetchPositions precedes PrefetchList.
func (s *Scanner) PrefetchPositions(list int) { prefetch.Line(&s.sublists[list*s.countPartitions()]) }

// PrefetchList precedes AppendMatches. The processor prefetches the rest of a long sublist by itself.
func (s *Scanner) PrefetchList(list int) {
	for partition, entries := range s.getSublists(list) {
		if s.Partitions>>partition&1 != 0 && entries.start < entries.end {
			blocks := s.blocks.Items[int(entries.start)/simd.BlockLength*s.blockBytes : simd.CountBlocks(int(entries.end))*s.blockBytes]
			prefetch.Slice(blocks[:min(len(blocks), prefetchedBytes)])
		}
	}
}

// AppendMatches appends the entries of a list that may reach the cosine which findMinCosine returns for the ranks from a given one on.
func (s *Scanner) AppendMatches(matches []Match, list int, findMinCosine func(rank uint32) float64) []Match {
	for partition, entries := range s.getSublists(list) {
		if s.Partitions>>partition&1 != 0 {
			matches = s.appendSublistMatches(matches, entries, s.getMeanCosine(list), findMinCosine)
		}
	}
	return matches
}

func (s *Scanner) appendSublistMatches(matches []Match, entries sublist, meanCosine float32, findMinCosine func(rank uint32) float64) []Match {
	start, end := int(entries.start), int(entries.end)
	// The first ranks of a sublist have by far the highest bounds, so the first chunk is short.
	for blockCount := 2; start < end; blockCount = chunkBlocks {
		minCosine, block := findMinCosine(s.loadRank(start)), start/simd.BlockLength
		if minCosine > 1 {
			break
		}
		masks := s.masks[:min(blockCount, simd.CountBlocks(end)-block)]
		s.weighted.SelectCodes(s.estimates[:], masks, s.blocks.Items[block*s.blockBytes:], s.offset, (float32(minCosine)-meanCosine)/s.unit)
		masks[0] &= math.MaxUint16 << (start % simd.BlockLength)
		for offset, mask := range masks {
			for ; mask != 0; mask &= mask - 1 {
				if lane := offset*simd.BlockLength + bits.TrailingZeros16(mask); block*simd.BlockLength+lane < end {
					matches = append(matches, Match{s.loadRank(block*simd.BlockLength + lane), meanCosine + s.estimates[lane]*s.unit})
				}
			}
		}
		start = (block + blockCount) * simd.BlockLength
	}
	return matches
}
