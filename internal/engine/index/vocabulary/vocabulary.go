// Package vocabulary finds the indexed words that a word of a query matches as a prefix or with typos.
//
// Segments hold only hashes of words, so the spellings are kept here, once for all segments of a ranking.
// A query expands each word once, and then looks up the hashes of the results in each segment.
package vocabulary

import (
	"bytes"
	"iter"
	"slices"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/text"
)

// New words are merged with the last level while that has fewer than levelRatio times as many, or fewer than minLevelWords.
const (
	levelRatio    = 8
	minLevelWords = 512
)

// Vocabulary is an immutable set of words. The zero value is empty.
//
// It is log-structured: new words become a small level, and a level is rebuilt once the next has grown to a part of its size.
// Only that drops the words that are no longer indexed, so those stay a bounded share of a vocabulary that keeps growing.
type Vocabulary struct {
	levels []*level // Disjoint, by descending size.
}

// Len returns the number of words.
func (v Vocabulary) Len() (wordCount int) {
	for _, level := range v.levels {
		wordCount += level.len()
	}
	return wordCount
}

// SizeBytes returns the size of the vocabulary's memory.
func (v Vocabulary) SizeBytes() (sizeBytes int) {
	for _, level := range v.levels {
		sizeBytes += level.measureSize()
	}
	return sizeBytes
}

// All iterates over the words.
func (v Vocabulary) All() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, level := range v.levels {
			for index := range level.len() {
				if !yield(level.getSpelling(index)) {
					return
				}
			}
		}
	}
}

// Extend returns a vocabulary with added, which may have repeats and which it overwrites, and with
// at least those of v's words for which isIndexed holds.
func (v Vocabulary) Extend(added [][]byte, isIndexed func(spelling []byte) bool) Vocabulary {
	var yielder concurrency.Yielder
	added = slices.DeleteFunc(added, func(spelling []byte) bool {
		yielder.Advance(16)
		return slices.ContainsFunc(v.levels, func(known *level) bool { return known.contains(spelling) })
	})
	if len(added) == 0 {
		return v
	}
	levels := slices.Clone(v.levels)
	for len(levels) > 0 && levels[len(levels)-1].len() < max(levelRatio*len(added), minLevelWords) {
		merged := levels[len(levels)-1]
		for index := range merged.len() {
			if spelling := merged.getSpelling(index); isIndexed(spelling) {
				added = append(added, spelling)
			}
			yielder.Advance(16)
		}
		levels = slices.Delete(levels, len(levels)-1, len(levels))
	}
	slices.SortFunc(added, func(a, b []byte) int {
		yielder.Advance(1)
		return bytes.Compare(a, b)
	})
	for added = slices.CompactFunc(added, bytes.Equal); len(added) > 0; {
		built := newLevel(added, &yielder)
		levels, added = append(levels, built), added[built.len():]
	}
	return Vocabulary{levels}
}

// VisitCompletions passes the words that start with prefix to visit. If there are more than maxCount, it passes none and returns false.
func (v Vocabulary) VisitCompletions(prefix []byte, maxCount int, visit func(spelling []byte)) (isComplete bool) {
	ranges := make([][2]int, 0, 8)
	for _, level := range v.levels {
		first, end := level.findCompletions(prefix)
		if maxCount -= end - first; maxCount < 0 {
			return false
		}
		ranges = append(ranges, [2]int{first, end})
	}
	for number, level := range v.levels {
		for index := ranges[number][0]; index < ranges[number][1]; index++ {
			visit(level.getSpelling(index))
		}
	}
	return true
}

// TypoFinder holds the reusable memory of VisitTypos. Its zero value is ready.
type TypoFinder struct {
	variants   []uint64
	candidates []uint32
}

// VisitTypos passes all other words that word matches with typos to visit. It reports its estimated work
// to chargeTime, and stops early once that returns true.
func (f *TypoFinder) VisitTypos(v Vocabulary, word *text.Word, chargeTime func(nanoseconds int) (hasExpired bool), visit func(spelling []byte)) {
	const sketchNanoseconds, spellingNanoseconds, batchLength = 5, 80, 1024
	f.variants = appendVariants(f.variants[:0], word.Sketch, word.MaxEdits)
	for _, level := range v.levels {
		f.candidates = f.candidates[:0]
		level.prefetchBuckets(f.variants)
		for _, variant := range f.variants {
			for batch := range slices.Chunk(level.findBucket(variant), batchLength) {
				f.candidates = level.appendCandidates(f.candidates, batch, word)
				if chargeTime(len(batch) * sketchNanoseconds) {
					return
				}
			}
		}
		slices.Sort(f.candidates)
		for batch := range slices.Chunk(slices.Compact(f.candidates), batchLength/16) {
			level.prefetchSpellings(batch)
			for _, index := range batch {
				if spelling := level.getSpelling(int(index)); word.MatchesWithTypos(spelling) && !bytes.Equal(spelling, word.Spelling) {
					visit(spelling)
				}
			}
			if chargeTime(len(batch) * spellingNanoseconds) {
				return
			}
		}
	}
}
