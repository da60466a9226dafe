package vocabulary

import (
	"bytes"
	"math/bits"
	"math/rand/v2"
	"sort"
	"unsafe"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/engine/text"
)

const (
	// variantLength is the number of characters that are left of a sketch after two edits.
	variantLength = text.SketchCharacters - 2
	// variantsPerBucket trades the memory of bucketEnds against the unrelated sketches that a lookup reads.
	variantsPerBucket = 16
	// The limits of packedIndex and of entry.start, which leaves room for one more word.
	maxLevelWords, maxLevelBytes = 1 << 24, 1 << 30
)

// level is a sorted list of words, with a hash table from their variants to their indexes.
//
// A variant is what remains of the first characters of a word after some are deleted. Two words that are within k edits share
// a variant: deleting the edited characters from both, and one of each swapped pair, leaves the same characters.
// Shortening all variants to variantLength keeps that true, and limits a word to 21.
type level struct {
	spellings []byte
	entries   []entry // By index. One more element ends the last word.

	multiplier uint64   // Random, so that chosen words do not share buckets.
	bucketEnds []uint32 // In indexes. The first element is 0, and belongs to no bucket.
	indexes    []packedIndex
}

// entry holds all that a lookup reads of most words that do not match.
type entry struct {
	sketch     text.Sketch
	characters text.CharacterSet
	start      uint32 // In spellings.
}

// packedIndex is the index of a word. Those are two thirds of a level's memory.
type packedIndex [3]byte

func packIndex(index int) packedIndex {
	return packedIndex{byte(index), byte(index >> 8), byte(index >> 16)}
}

func (p packedIndex) unpack() uint32 { return uint32(p[0]) | uint32(p[1])<<8 | uint32(p[2])<<16 }

// newLevel returns a level with as many of the first spellings as fit. They are distinct and ascending.
func newLevel(spellings [][]byte, yielder *concurrency.Yielder) *level {
	wordCount, spellingBytes := 0, 0
	for ; wordCount < min(len(spellings), maxLevelWords) && spellingBytes < maxLevelBytes; wordCount++ {
		spellingBytes += len(spellings[wordCount])
	}
	l := &level{spellings: make([]byte, 0, spellingBytes), entries: make([]entry, wordCount+1), multiplier: rand.Uint64() | 1}
	for index, spelling := range spellings[:wordCount] {
		l.entries[index] = entry{text.NewSketch(spelling), text.NewCharacterSet(spelling), uint32(len(l.spellings))}
		l.spellings = append(l.spellings, spelling...)
		yielder.Advance(4)
	}
	l.entries[wordCount].start = uint32(len(l.spellings))
	l.fillBuckets(yielder)
	return l
}

// fillBuckets is a counting sort of the variants.
func (l *level) fillBuckets(yielder *concurrency.Yielder) {
	var variants []uint64
	forEachWord := func(visit func(index int)) {
		for index := range l.len() {
			if text.MayBeTypoTarget(l.getSpelling(index)) {
				variants = appendVariants(variants[:0], l.entries[index].sketch, 2)
				visit(index)
			}
			yielder.Advance(len(variants))
		}
	}
	variantCount := 0
	forEachWord(func(int) { variantCount += len(variants) })
	l.bucketEnds, l.indexes = make([]uint32, 2+variantCount/variantsPerBucket), make([]packedIndex, variantCount)
	forEachWord(func(int) {
		for _, variant := range variants {
			l.bucketEnds[l.findBucketNumber(variant)]++
		}
	})
	start := uint32(0)
	for number, count := range l.bucketEnds {
		l.bucketEnds[number], start = start, start+count
	}
	forEachWord(func(index int) {
		for _, variant := range variants {
			end := &l.bucketEnds[l.findBucketNumber(variant)]
			l.indexes[*end] = packIndex(index)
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

func (l *level) len() int { return len(l.entries) - 1 }

func (l *level) measureSize() int {
	return len(l.spellings) + int(unsafe.Sizeof(entry{}))*l.len() + 4*len(l.bucketEnds) + len(packedIndex{})*len(l.indexes)
}

func (l *level) getSpelling(index int) []byte {
	return l.spellings[l.entries[index].start:l.entries[index+1].start]
}

func (l *level) prefetchSpellings(indexes []uint32) {
	for _, index := range indexes {
		prefetch.Line(&l.spellings[l.entries[index].start])
	}
}

// findFirst returns the index of the first word that is not less than spelling.
func (l *level) findFirst(spelling []byte) int {
	return sort.Search(l.len(), func(index int) bool { return bytes.Compare(l.getSpelling(index), spelling) >= 0 })
}

func (l *level) contains(spelling []byte) bool {
	index := l.findFirst(spelling)
	return index < l.len() && bytes.Equal(l.getSpelling(index), spelling)
}

func (l *level) findCompletions(prefix []byte) (first, end int) {
	first = l.findFirst(prefix)
	return first, first + sort.Search(l.len()-first, func(offset int) bool { return !bytes.HasPrefix(l.getSpelling(first+offset), prefix) })
}

// findBucketNumber returns an index in bucketEnds that is not 0.
func (l *level) findBucketNumber(variant uint64) uint64 {
	high, low := bits.Mul64(variant, l.multiplier)
	number, _ := bits.Mul64((high^low)*l.multiplier, uint64(len(l.bucketEnds)-1))
	return number + 1
}

// findBucket returns the indexes of the words with variant, and of some others.
func (l *level) findBucket(variant uint64) []packedIndex {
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

// appendCandidates appends those of indexes whose entries word may match.
func (l *level) appendCandidates(candidates []uint32, indexes []packedIndex, word *text.Word) []uint32 {
	for _, index := range indexes {
		prefetch.Line(&l.entries[index.unpack()])
	}
	for _, index := range indexes {
		if next := &l.entries[index.unpack()]; word.MayHaveCharacters(next.characters, next.sketch.Len()) && word.MayMatchWithTypos(next.sketch) {
			candidates = append(candidates, index.unpack())
		}
	}
	return candidates
}
