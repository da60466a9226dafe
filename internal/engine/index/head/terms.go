package head

import (
	"math/bits"

	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/segment"
)

// UnknownTerm is the only term of an entry whose values are absent. Such an entry may match any source.
var UnknownTerm = entity.TermKey(entity.TextField, 0)

// filterBitsPerTerm gives a termFilter a false positive rate of at most 1 in 12.
const filterBitsPerTerm = 12

// termFilter is a Bloom filter with one bit for each term key. Most of a query's terms are not in a
// run, and it rejects those without a branch, from fewer cache lines than the dictionary has.
type termFilter struct {
	words []uint64
	shift uint // Of a key, to the index of its word.
}

func findFilterBit(key uint64) uint64 { return key >> 32 % 64 }

func newTermFilter(keys []uint64, distinctCount int) termFilter {
	sizeBits := max(1, bits.Len(uint(distinctCount*filterBitsPerTerm/64)))
	filter := termFilter{make([]uint64, 1<<sizeBits), uint(64 - sizeBits)}
	for _, key := range keys {
		filter.words[key>>filter.shift] |= 1 << findFilterBit(key)
	}
	return filter
}

// SelectTerms returns, in the memory of positions, the positions of the term keys that the run may have.
//
//go:noinline
func (r *Run) SelectTerms(positions []uint32, keys []uint64) []uint32 {
	words, shift, count := r.filter.words, r.filter.shift, uint64(0)
	for position, key := range keys {
		positions[count] = uint32(position)
		count += words[key>>(shift%64)] >> findFilterBit(key) & 1
	}
	return positions[:count]
}

// Prefetch prefetches what every search of the run reads first.
func (r *Run) Prefetch() {
	prefetch.Slice(r.stepBounds[:min(len(r.stepBounds), 48)])
	prefetch.Slice(r.filter.words[:min(len(r.filter.words), 512)])
}

// termLists holds the term keys of a sequence of entries.
type termLists struct {
	keys []uint64
	ends []uint32 // In keys, by entry.
}

func (l *termLists) appendList(keys ...uint64) {
	l.keys = append(l.keys, keys...)
	l.ends = append(l.ends, uint32(len(l.keys)))
}

func (l *termLists) getList(index int) []uint64 {
	if index == 0 {
		return l.keys[:l.ends[0]]
	}
	return l.keys[l.ends[index-1]:l.ends[index]]
}

// indexTerms completes a run whose entries have terms.
func (r *Run) indexTerms(terms *termLists) {
	builder := segment.NewSparseBuilder(len(r.Entries), len(terms.keys))
	r.stepBounds = make([]float64, 0, len(r.Entries)/StepLength+1)
	for index := range r.Entries {
		builder.Add(nil, terms.getList(index), nil)
		if index%StepLength == 0 {
			r.stepBounds = append(r.stepBounds, r.Entries[index].Bound)
		}
	}
	r.Terms = builder.Finish()
	r.filter = newTermFilter(terms.keys, builder.TermCount())
}
