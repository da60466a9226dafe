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
// at least those of v's words for which isIndexed holds. The words are those of entityCount entities, which bounds the memory for finding typos.
func (v Vocabulary) Extend(added [][]byte, entityCount int, isIndexed func(spelling []byte) bool) Vocabulary {
	var yielder concurrency.Yielder
	added = slices.DeleteFunc(added, func(spelling []byte) bool {
		yielder.Advance(16)
		return slices.ContainsFunc(v.levels, func(known *level) bool { return known.contains(spelling) })
	})
	added = sortSpellings(added, &yielder)
	keys, addedCount := chooseScheme(v.Len()+len(added), entityCount), len(added)
	isOutgrown := func(known *level) bool { return known.scheme == compactScheme && keys == fastScheme }
	levels := slices.Clone(v.levels)
	isLastSmall := func() bool {
		return len(added) > 0 && levels[len(levels)-1].len() < max(levelRatio*len(added), minLevelWords)
	}
	for len(levels) > 0 && (isLastSmall() || slices.ContainsFunc(levels, isOutgrown)) {
		merged := levels[len(levels)-1]
		for index := range merged.len() {
			if spelling := merged.getSpelling(index); isIndexed(spelling) {
				added = append(added, spelling)
			}
			yielder.Advance(16)
		}
		levels = slices.Delete(levels, len(levels)-1, len(levels))
	}
	if len(added) > addedCount {
		added = sortSpellings(added, &yielder)
	}
	for len(added) > 0 {
		built := newLevel(added, keys, &yielder)
		levels, added = append(levels, built), added[built.len():]
	}
	return Vocabulary{levels}
}

// sortSpellings also removes the repeats.
func sortSpellings(spellings [][]byte, yielder *concurrency.Yielder) [][]byte {
	slices.SortFunc(spellings, func(a, b []byte) int {
		yielder.Advance(1)
		return bytes.Compare(a, b)
	})
	return slices.CompactFunc(spellings, bytes.Equal)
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
	variants              []uint64
	runStarts, candidates []uint32
}

const (
	// The estimated costs of testing an entry, a stem and a spelling.
	entryNanoseconds, stemNanoseconds, spellingNanoseconds = 3, 20, 80
	// The numbers of entries and of spellings between two reports of their cost.
	entryBatchLength, spellingBatchLength = 256, 64
)

type chargeFunc = func(nanoseconds int) (hasExpired bool)

// VisitTypos passes all other words that word matches with typos to visit. It reports its estimated work
// to chargeTime, and stops early once that returns true.
func (f *TypoFinder) VisitTypos(v Vocabulary, word *text.Word, chargeTime chargeFunc, visit func(spelling []byte)) {
	for _, level := range v.levels {
		if !f.findCandidates(level, word, chargeTime) {
			return
		}
		slices.Sort(f.candidates)
		for batch := range slices.Chunk(slices.Compact(f.candidates), spellingBatchLength) {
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

// findCandidates sets candidates to the indexes of the words of searched that word may match, with repeats. It returns false if time has run out.
func (f *TypoFinder) findCandidates(searched *level, word *text.Word, chargeTime chargeFunc) bool {
	f.variants, f.candidates = searched.appendLookupVariants(f.variants[:0], word), f.candidates[:0]
	searched.prefetchBuckets(f.variants)
	if searched.scheme == compactScheme {
		return f.readRuns(searched, word, chargeTime) && f.readEndings(searched, word, chargeTime)
	}
	return !slices.ContainsFunc(f.variants, func(variant uint64) bool {
		return !f.readWords(searched, searched.findBucket(variant), word, chargeTime)
	})
}

func (f *TypoFinder) readWords(searched *level, indexes []packedIndex, word *text.Word, chargeTime chargeFunc) bool {
	for batch := range slices.Chunk(indexes, entryBatchLength) {
		if f.candidates = searched.appendWords(f.candidates, batch, word); chargeTime(len(batch) * entryNanoseconds) {
			return false
		}
	}
	return true
}

func (f *TypoFinder) readRuns(searched *level, word *text.Word, chargeTime chargeFunc) bool {
	const prefetchDistance = 4
	f.runStarts = f.runStarts[:0]
	for _, variant := range f.variants {
		for batch := range slices.Chunk(searched.findBucket(variant), entryBatchLength) {
			if f.runStarts = searched.appendRunStarts(f.runStarts, batch, variant); chargeTime(len(batch) * stemNanoseconds) {
				return false
			}
		}
	}
	slices.Sort(f.runStarts)
	starts := slices.Compact(f.runStarts)
	for index, start := range starts {
		searched.prefetchRun(starts[min(index+prefetchDistance, len(starts)-1)])
		var readCount int
		if f.candidates, readCount = searched.appendRun(f.candidates, start, word); chargeTime(readCount * entryNanoseconds) {
			return false
		}
	}
	return true
}

// readEndings adds the words that have two edits in their stems.
func (f *TypoFinder) readEndings(searched *level, word *text.Word, chargeTime chargeFunc) bool {
	if word.MaxEdits <= searched.stemEdits {
		return true
	}
	suffix := word.Spelling[len(text.CutPrefix(word.Spelling, searched.stemLength)):]
	for length := word.Sketch.Len() - word.MaxEdits; length <= word.Sketch.Len()+word.MaxEdits; length++ {
		if !f.readWords(searched, searched.endings.findWords(suffix, length), word, chargeTime) {
			return false
		}
	}
	return true
}
