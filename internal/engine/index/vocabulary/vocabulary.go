// Package vocabulary finds the indexed words that a word of a query matches as a prefix or with typos.
//
// Segments hold only hashes of words, so the spellings are kept here, once for all segments of a ranking.
// A query expands each word once, and then looks up the resulting keys in each segment.
package vocabulary

import (
	"bytes"
	"iter"
	"slices"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/text"
)

// Each level has at least levelRatio times the words of the next, and all but the last at least minLevelWords.
const (
	levelRatio    = 8
	minLevelWords = 512
)

// Entry is a word with the key of its posting lists.
type Entry struct {
	Spelling []byte
	Key      uint64
}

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
func (v Vocabulary) All() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for _, level := range v.levels {
			for index := range level.len() {
				if !yield(level.getEntry(index)) {
					return
				}
			}
		}
	}
}

// Extend returns a vocabulary with added, which may have repeats and which it overwrites, and with
// at least those of v's words for whose keys isIndexed holds.
func (v Vocabulary) Extend(added []Entry, isIndexed func(key uint64) bool) Vocabulary {
	var yielder concurrency.Yielder
	added = slices.DeleteFunc(added, func(entry Entry) bool {
		yielder.Advance(16)
		return slices.ContainsFunc(v.levels, func(known *level) bool { return known.contains(entry.Spelling) })
	})
	if len(added) == 0 {
		return v
	}
	kept := v.levels
	for len(kept) > 0 && kept[len(kept)-1].len() < max(levelRatio*len(added), minLevelWords) {
		merged := kept[len(kept)-1]
		for index := range merged.len() {
			if entry := merged.getEntry(index); isIndexed(entry.Key) {
				added = append(added, entry)
			}
			yielder.Advance(16)
		}
		kept = kept[:len(kept)-1]
	}
	slices.SortFunc(added, func(a, b Entry) int {
		yielder.Advance(1)
		return bytes.Compare(a.Spelling, b.Spelling)
	})
	added = slices.CompactFunc(added, func(a, b Entry) bool { return bytes.Equal(a.Spelling, b.Spelling) })
	return Vocabulary{append(slices.Clone(kept), newLevel(added, &yielder))}
}

// AppendCompletions appends the keys of the words that start with prefix. If there are more than maxCount, it returns keys and false.
func (v Vocabulary) AppendCompletions(keys []uint64, prefix []byte, maxCount int) (_ []uint64, isComplete bool) {
	start := len(keys)
	for _, level := range v.levels {
		completions := level.findCompletions(prefix)
		if len(keys)-start+len(completions) > maxCount {
			return keys[:start], false
		}
		keys = append(keys, completions...)
	}
	return keys, true
}

// TypoFinder holds the reusable memory of AppendTypos. Its zero value is ready.
type TypoFinder struct {
	variants   []uint64
	candidates []uint32
}

// AppendTypos appends the keys of all other words that word matches with typos. It reports its estimated work
// to chargeTime, and stops with an incomplete result once that returns true.
func (f *TypoFinder) AppendTypos(keys []uint64, v Vocabulary, word *text.Word, chargeTime func(nanoseconds int) (hasExpired bool)) []uint64 {
	const sketchNanoseconds, spellingNanoseconds, batchLength = 5, 60, 1024
	f.variants = appendVariants(f.variants[:0], word.Sketch, word.MaxEdits)
	for _, level := range v.levels {
		f.candidates = f.candidates[:0]
		level.prefetchBuckets(f.variants)
		for _, variant := range f.variants {
			for batch := range slices.Chunk(level.findBucket(variant), batchLength) {
				f.candidates = level.appendCandidates(f.candidates, batch, word)
				if chargeTime(len(batch) * sketchNanoseconds) {
					return keys
				}
			}
		}
		slices.Sort(f.candidates)
		for _, index := range slices.Compact(f.candidates) {
			if entry := level.getEntry(int(index)); word.MatchesWithTypos(entry.Spelling) && !bytes.Equal(entry.Spelling, word.Spelling) {
				keys = append(keys, entry.Key)
			}
			if chargeTime(spellingNanoseconds) {
				return keys
			}
		}
	}
	return keys
}
