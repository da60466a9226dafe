package vocabulary

import (
	"math"
	"math/bits"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/text"
)

// scheme defines the keys under which a level lists its words, so that a word of a query shares one with each word that it matches with typos.
//
// A stem is the first stemLength characters of a word, and a variant is what remains of it after stemEdits are deleted. Two words whose stems
// have that many edits share a variant: deleting the edited characters from both, and one of each swapped pair, leaves the same characters.
//
// If stemEdits is 1, a word can have more edits in its stem. Those are all that it may have, so the rest of it is intact, and endings.go finds it.
type scheme struct {
	stemLength, stemEdits int
	// variantsPerBucket trades the memory of level.bucketEnds against the unrelated entries that a lookup reads.
	variantsPerBucket int
}

var (
	// fastScheme has 21 variants for each word. It takes about 92 bytes a word.
	fastScheme = scheme{stemLength: text.SketchCharacters, stemEdits: 2, variantsPerBucket: 16}
	// compactScheme has 4 variants for many words, and takes a third of that. A lookup reads several times as many words.
	compactScheme = scheme{stemLength: 4, stemEdits: 1, variantsPerBucket: 4}
)

// minFastEntities is the number of entities for each word from which fastScheme adds at most 32 bytes to an entity.
const minFastEntities = 3

func chooseScheme(wordCount, entityCount int) scheme {
	if entityCount >= minFastEntities*wordCount {
		return fastScheme
	}
	return compactScheme
}

// appendVariants appends the variants through which a word finds those with up to maxEdits in their stems.
// With stemEdits, they include those by which any word finds it.
func (s scheme) appendVariants(variants []uint64, sketch text.Sketch, maxEdits int) []uint64 {
	variantLength := s.stemLength - s.stemEdits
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

// isWithinOneDeletion reports whether variant is characters, or those without one.
func isWithinOneDeletion(characters, variant uint64) bool {
	sharedBits := bits.TrailingZeros64(characters^variant) &^ 7
	return characters>>sharedBits>>8 == variant>>sharedBits
}

// appendLookupVariants appends the variants of all words that word matches with typos, except those with more than stemEdits in their stems.
func (s scheme) appendLookupVariants(variants []uint64, word *text.Word) []uint64 {
	variants = s.appendVariants(variants, word.Sketch, min(word.MaxEdits, s.stemEdits))
	if word.MaxEdits <= s.stemEdits {
		return variants
	}
	// A swap across the end of the stem, with another edit in the stem, leaves neither a variant nor the ending.
	shift := 8 * (s.stemLength - 1)
	difference := (word.Sketch>>shift ^ word.Sketch>>(shift+8)) & math.MaxUint8
	variants = s.appendVariants(variants, word.Sketch^difference<<shift^difference<<(shift+8), s.stemEdits)
	slices.Sort(variants)
	return slices.Compact(variants)
}
