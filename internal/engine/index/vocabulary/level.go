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
	// maxRunLength bounds the words that one element of a bucket stands for, and so the work between two readings of the clock.
	maxRunLength = 128
	// The limits of packedIndex and of entry.start, which leaves room for one more word.
	maxLevelWords, maxLevelBytes = 1 << 24, 1 << 30
)

// level is a sorted list of words, with a hash table from the variants of their stems to their indexes.
// With compactScheme, consecutive words with one stem are a run, and only the first has the stem's variants.
type level struct {
	spellings []byte
	entries   []entry // By index. One more element ends the last word.

	scheme
	meanRunLength int
	multiplier    uint64   // Random, so that chosen words do not share buckets.
	bucketEnds    []uint32 // In indexes. The first element is 0, and belongs to no bucket.
	indexes       []packedIndex
	endings       endingTable // Empty with fastScheme.
}

// entry holds all that a lookup reads of a word that does not match.
type entry struct {
	sketch     text.Sketch
	characters text.CharacterSet
	start      uint32 // In spellings.
}

// packedIndex is the index of a word. With the fast scheme, those are two thirds of a level's memory.
type packedIndex [3]byte

func packIndex(index int) packedIndex {
	return packedIndex{byte(index), byte(index >> 8), byte(index >> 16)}
}

func (p packedIndex) unpack() uint32 { return uint32(p[0]) | uint32(p[1])<<8 | uint32(p[2])<<16 }

// newLevel returns a level with as many of the first spellings as fit. They are distinct and ascending.
func newLevel(spellings [][]byte, keys scheme, yielder *concurrency.Yielder) *level {
	wordCount, spellingBytes := 0, 0
	for ; wordCount < min(len(spellings), maxLevelWords) && spellingBytes < maxLevelBytes; wordCount++ {
		spellingBytes += len(spellings[wordCount])
	}
	l := &level{spellings: make([]byte, 0, spellingBytes), entries: make([]entry, wordCount+1), scheme: keys, multiplier: rand.Uint64() | 1}
	for index, spelling := range spellings[:wordCount] {
		l.entries[index] = entry{text.NewSketch(spelling), text.NewCharacterSet(spelling), uint32(len(l.spellings))}
		l.spellings = append(l.spellings, spelling...)
		yielder.Advance(4)
	}
	l.entries[wordCount].start = uint32(len(l.spellings))
	l.fillBuckets(yielder)
	if keys == compactScheme {
		l.endings = newEndingTable(l, yielder)
	}
	return l
}

// fillBuckets is a counting sort of the variants.
func (l *level) fillBuckets(yielder *concurrency.Yielder) {
	var variants []uint64
	forEachRun := func(visit func(index int)) {
		for index, isIndexed := 0, false; index < l.len(); index++ {
			if isIndexed = isIndexed && !l.startsRun(uint32(index)); !isIndexed && text.MayBeTypoTarget(l.getSpelling(index)) {
				variants, isIndexed = l.appendVariants(variants[:0], l.entries[index].sketch, l.stemEdits), true
				visit(index)
			}
			yielder.Advance(1 + len(variants))
		}
	}
	variantCount, runCount := 0, 0
	forEachRun(func(int) { variantCount, runCount = variantCount+len(variants), runCount+1 })
	l.meanRunLength = min(l.len()/max(runCount, 1), maxRunLength)
	l.bucketEnds, l.indexes = make([]uint32, 2+variantCount/l.variantsPerBucket), make([]packedIndex, variantCount)
	forEachRun(func(int) {
		for _, variant := range variants {
			l.bucketEnds[l.findBucketNumber(variant)]++
		}
	})
	start := uint32(0)
	for number, count := range l.bucketEnds {
		l.bucketEnds[number], start = start, start+count
	}
	forEachRun(func(index int) {
		for _, variant := range variants {
			end := &l.bucketEnds[l.findBucketNumber(variant)]
			l.indexes[*end] = packIndex(index)
			*end++
		}
	})
}

// startsRun reports whether the word at index, which is not 0, needs its own variants because it does not share those of the word before it.
func (l *level) startsRun(index uint32) bool {
	return l.scheme == fastScheme || index%maxRunLength == 0 || (l.entries[index].sketch^l.entries[index-1].sketch).FirstCharacters(l.stemLength) != 0
}

func (l *level) len() int { return len(l.entries) - 1 }

func (l *level) measureSize() int {
	return len(l.spellings) + int(unsafe.Sizeof(entry{}))*l.len() + 4*len(l.bucketEnds) + len(packedIndex{})*len(l.indexes) + l.endings.measureSize()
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

func (l *level) prefetchEntries(indexes []packedIndex) {
	for _, index := range indexes {
		prefetch.Line(&l.entries[index.unpack()])
	}
}

// appendRunStarts appends those of indexes whose stems may have variant. The level has compactScheme.
func (l *level) appendRunStarts(starts []uint32, indexes []packedIndex, variant uint64) []uint32 {
	l.prefetchEntries(indexes)
	for _, index := range indexes {
		if isWithinOneDeletion(l.entries[index.unpack()].sketch.FirstCharacters(l.stemLength), variant) {
			starts = append(starts, index.unpack())
		}
	}
	return starts
}

func (l *level) prefetchRun(start uint32) {
	prefetch.Slice(l.entries[start:min(int(start)+l.meanRunLength, len(l.entries))])
}

// appendRun appends the words that word may match, from start to the end of its run. It also returns the number of those that it has read.
func (l *level) appendRun(candidates []uint32, start uint32, word *text.Word) (_ []uint32, readCount int) {
	entries := l.entries[start:min(int(start/maxRunLength+1)*maxRunLength, l.len())]
	first, stemMask := entries[0].sketch, text.Sketch(1)<<(8*l.stemLength)-1
	var passed [maxRunLength]uint8
	passedCount := 0
	for ; readCount < len(entries) && (entries[readCount].sketch^first)&stemMask == 0; readCount++ {
		passed[passedCount%maxRunLength] = uint8(readCount)
		if next := &entries[readCount]; word.MayHaveCharacters(next.characters, next.sketch.Len()) { // It compiles without a branch.
			passedCount++
		}
	}
	for _, offset := range passed[:passedCount] {
		if word.MayMatchWithTypos(entries[offset].sketch) {
			candidates = append(candidates, start+uint32(offset))
		}
	}
	return candidates, readCount
}

// appendWords appends those of indexes that word may match.
func (l *level) appendWords(candidates []uint32, indexes []packedIndex, word *text.Word) []uint32 {
	l.prefetchEntries(indexes)
	for _, index := range indexes {
		if next := &l.entries[index.unpack()]; word.MayHaveCharacters(next.characters, next.sketch.Len()) && word.MayMatchWithTypos(next.sketch) {
			candidates = append(candidates, index.unpack())
		}
	}
	return candidates
}
