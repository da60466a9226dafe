package vocabulary

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"unicode/utf8"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/text"
)

// endingSampleInterval trades the memory of endingTable.samples against the unrelated words at both ends of a lookup's result.
const endingSampleInterval = 16

// ending orders words by their lengths, and then by their characters from the last one on. It is a text.Sketch with those in its high bytes.
type ending uint64

// newEnding returns the lowest ending of the words of length characters that end with suffix, and the highest.
func newEnding(suffix []byte, length int) (lowest, highest ending) {
	lowest, shift := ending(min(length, math.MaxUint8))<<(8*text.SketchCharacters), 8*text.SketchCharacters
	for len(suffix) > 0 && shift > 0 {
		_, size := utf8.DecodeLastRune(suffix)
		shift -= 8
		lowest |= ending(text.NewSketch(suffix[len(suffix)-size:]).FirstCharacters(1)) << shift
		suffix = suffix[:len(suffix)-size]
	}
	return lowest, lowest | (1<<shift - 1)
}

// endingTable lists the words of a level that a word with two edits can match, by ascending ending.
type endingTable struct {
	indexes []packedIndex
	samples []ending // Of the first in each endingSampleInterval of indexes.
}

func newEndingTable(source *level, yielder *concurrency.Yielder) endingTable {
	type listedWord struct {
		ending ending
		index  int
	}
	var words []listedWord
	for index := range source.len() {
		if spelling, length := source.getSpelling(index), source.entries[index].sketch.Len(); length >= text.MinTwoEditLetters-2 && text.MayBeTypoTarget(spelling) {
			own, _ := newEnding(spelling, length)
			words = append(words, listedWord{own, index})
		}
		yielder.Advance(4)
	}
	slices.SortFunc(words, func(a, b listedWord) int {
		yielder.Advance(1)
		return cmp.Compare(a.ending, b.ending)
	})
	table := endingTable{make([]packedIndex, len(words)), make([]ending, (len(words)+endingSampleInterval-1)/endingSampleInterval)}
	for position, word := range slices.Backward(words) {
		table.indexes[position], table.samples[position/endingSampleInterval] = packIndex(word.index), word.ending
	}
	return table
}

func (t *endingTable) measureSize() int { return len(packedIndex{})*len(t.indexes) + 8*len(t.samples) }

// findWords returns the indexes of the words of length characters that end with suffix, and of some others.
func (t *endingTable) findWords(suffix []byte, length int) []packedIndex {
	lowest, highest := newEnding(suffix, length)
	first, _ := slices.BinarySearch(t.samples, lowest)
	end := first + sort.Search(len(t.samples)-first, func(offset int) bool { return t.samples[first+offset] > highest })
	return t.indexes[max(first-1, 0)*endingSampleInterval : min(end*endingSampleInterval, len(t.indexes))]
}
