package vocabulary

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"sort"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/engine/text"
)

const (
	// variantLength is the number of characters that are left of a sketch after two edits.
	variantLength = text.SketchCharacters - 2
	// variantsPerBucket trades the memory of bucketEnds against the unrelated sketches that a lookup reads.
	variantsPerBucket = 4
)

// level is a sorted list of words, with a hash table from their variants to their indexes.
//
// A variant is what remains of the first characters of a word after some are deleted. Two words that are within k edits share
// a variant: deleting the edited characters from both, and one of each swapped pair, leaves the same characters.
// Shortening all variants to variantLength keeps that true, and limits a word to 21.
type level struct {
	spellings []byte
	ends      []int // By index, in spellings.
	keys      []uint64
	sketches  []text.Sketch

	multiplier uint64 // Random, so that chosen words do not share buckets.
	bucketEnds []int  // In indexes. The first element is 0, and belongs to no bucket.
	indexes    []uint32
}

// newLevel requires distinct entries in ascending order.
func newLevel(entries []Entry, yielder *concurrency.Yielder) *level {
	spellingBytes := 0
	for _, entry := range entries {
		spellingBytes += len(entry.Spelling)
	}
	l := &level{
		spellings: make([]byte, 0, spellingBytes), ends: make([]int, len(entries)), keys: make([]uint64, len(entries)),
		sketches: make([]text.Sketch, len(entries)), multiplier: rand.Uint64() | 1,
	}
	for index, entry := range entries {
		l.spellings = append(l.spellings, entry.Spelling...)
		l.ends[index], l.keys[index], l.sketches[index] = len(l.spellings), entry.Key, text.NewSketch(entry.Spelling)
		yielder.Advance(4)
	}
	l.fillBuckets(yielder)
	return l
}

// fillBuckets is a counting sort of the variants.
func (l *level) fillBuckets(yielder *concurrency.Yielder) {
	var variants []uint64
	forEachWord := func(visit func(index int)) {
		for index, sketch := range l.sketches {
			if text.MayBeTypoTarget(l.getSpelling(index)) {
				variants = appendVariants(variants[:0], sketch, 2)
				visit(index)
			}
			yielder.Advance(len(variants))
		}
	}
	variantCount := 0
	forEachWord(func(int) { variantCount += len(variants) })
	l.bucketEnds, l.indexes = make([]int, 2+variantCount/variantsPerBucket), make([]uint32, variantCount)
	forEachWord(func(int) {
		for _, variant := range variants {
			l.bucketEnds[l.findBucketNumber(variant)]++
		}
	})
	start := 0
	for number, count := range l.bucketEnds {
		l.bucketEnds[number], start = start, start+count
	}
	forEachWord(func(index int) {
		for _, variant := range variants {
			end := &l.bucketEnds[l.findBucketNumber(variant)]
			l.indexes[*end] = uint32(index)
			*end++
		}
	})
}

// appendVariants appends the variants through which a word finds those within maxEdits. With 2, they include those by which any word finds it.
func appendVariants(variants []uint64, sketch text.Sketch, maxEdits int) []uint64 {
	length := min(sketch.Len(), variantLength+maxEdits)
	characters := sketch.FirstCharacters(length)
	if length > variantLength {
		return appendDeletions(variants, characters, length, length-variantLength)
	}
	return appendDeletions(append(variants, characters), characters, length, 1)
}

// appendDeletions appends each result of deleting deletedCount of the first length characters.
func appendDeletions(variants []uint64, characters uint64, length, deletedCount int) []uint64 {
	if deletedCount == 0 {
		return append(variants, characters)
	}
	for position := range length {
		earlier := uint64(1)<<(8*position) - 1
		variants = appendDeletions(variants, characters&earlier|characters>>8&^earlier, position, deletedCount-1)
	}
	return variants
}

func (l *level) len() int { return len(l.keys) }

func (l *level) measureSize() int {
	return len(l.spellings) + 24*l.len() + 8*len(l.bucketEnds) + 4*len(l.indexes)
}

func (l *level) getSpelling(index int) []byte {
	if index == 0 {
		return l.spellings[:l.ends[0]]
	}
	return l.spellings[l.ends[index-1]:l.ends[index]]
}

func (l *level) getEntry(index int) Entry { return Entry{l.getSpelling(index), l.keys[index]} }

// findFirst returns the index of the first word that is not less than spelling.
func (l *level) findFirst(spelling []byte) int {
	return sort.Search(l.len(), func(index int) bool { return bytes.Compare(l.getSpelling(index), spelling) >= 0 })
}

func (l *level) contains(spelling []byte) bool {
	index := l.findFirst(spelling)
	return index < l.len() && bytes.Equal(l.getSpelling(index), spelling)
}

func (l *level) findCompletions(prefix []byte) (keys []uint64) {
	first := l.findFirst(prefix)
	return l.keys[first:][:sort.Search(l.len()-first, func(offset int) bool { return !bytes.HasPrefix(l.getSpelling(first+offset), prefix) })]
}

// findBucketNumber returns an index in bucketEnds that is not 0.
func (l *level) findBucketNumber(variant uint64) uint64 {
	high, low := bits.Mul64(variant, l.multiplier)
	number, _ := bits.Mul64((high^low)*l.multiplier, uint64(len(l.bucketEnds)-1))
	return number + 1
}

// findBucket returns the indexes of the words with variant, and of some others.
func (l *level) findBucket(variant uint64) []uint32 {
	number := l.findBucketNumber(variant)
	return l.indexes[l.bucketEnds[number-1]:l.bucketEnds[number]]
}

func (l *level) prefetchBuckets(variants []uint64) {
	for _, variant := range variants {
		prefetch.Line(&l.bucketEnds[l.findBucketNumber(variant)])
	}
	for _, variant := range variants {
		if bucket := l.findBucket(variant); len(bucket) > 0 {
			prefetch.Line(&bucket[0])
		}
	}
}

// appendCandidates appends those of indexes whose sketches word may match.
func (l *level) appendCandidates(candidates, indexes []uint32, word *text.Word) []uint32 {
	for _, index := range indexes {
		prefetch.Line(&l.sketches[index])
	}
	for _, index := range indexes {
		if word.MayMatchWithTypos(l.sketches[index]) {
			candidates = append(candidates, index)
		}
	}
	return candidates
}
