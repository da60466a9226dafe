package vocabulary

import (
	"math"
	"unicode/utf8"

	"github.com/feeddb/feeddb/internal/engine/text"
)

// scheme defines the keys under which a level lists its words, so that a word of a query shares one with each word that it matches with typos.
//
// A stem is the first stemLength characters of a word, and a variant is what remains of it after stemEdits are deleted. Two words whose stems
// have that many edits share a variant: deleting the edited characters from both, and one of each swapped pair, leaves the same characters.
//
// If stemEdits is 1, a word can have more edits in its stem. Those are all that it may have, so its last characters are intact.
// Each word is therefore also listed under its ending, which is those characters and its length.
type scheme struct{ stemLength, stemEdits int }

var (
	// fastScheme has 21 variants, and seldom several words with one stem. It takes about 96 bytes a word.
	fastScheme = scheme{stemLength: text.SketchCharacters, stemEdits: 2}
	// compactScheme has 5 variants and an ending, and takes a third of that. A lookup reads several times as many words.
	compactScheme = scheme{stemLength: text.MinTwoEditLetters - endingLength, stemEdits: 1}
)

const (
	endingLength = 3
	// minFastEntities is the number of entities for each word from which fastScheme adds at most 32 bytes to an entity.
	minFastEntities = 3
)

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

// newEnding returns the key of the words of length characters that end as spelling does. No variant has its top byte.
func newEnding(spelling []byte, length int) uint64 {
	start := len(spelling)
	for range endingLength {
		_, size := utf8.DecodeLastRune(spelling[:start])
		start -= size
	}
	return text.NewSketch(spelling[start:]).FirstCharacters(endingLength) | uint64(min(length, math.MaxUint8))<<56
}

// appendOwnEnding appends the ending of an indexed word, if a word with two edits may need that to find it.
func (s scheme) appendOwnEnding(keys []uint64, spelling []byte, sketch text.Sketch) []uint64 {
	if s.stemEdits >= 2 || sketch.Len() < text.MinTwoEditLetters-2 {
		return keys
	}
	return append(keys, newEnding(spelling, sketch.Len()))
}

// ending is the key of the words of one length that end as a word of a query does.
type ending struct {
	key uint64
	// A word with both edits in its stem has the characters that follow that too. Those are the bits of mask in its sketch.
	mask, characters text.Sketch
}

// appendLookupVariants appends the variants of all words that word matches with typos, except those of appendLookupEndings.
func (s scheme) appendLookupVariants(variants []uint64, word *text.Word) []uint64 {
	variants = s.appendVariants(variants, word.Sketch, min(word.MaxEdits, s.stemEdits))
	if word.MaxEdits <= s.stemEdits {
		return variants
	}
	// A swap across the end of the stem, with another edit in the stem, leaves neither a variant nor the ending.
	shift := 8 * (s.stemLength - 1)
	difference := (word.Sketch>>shift ^ word.Sketch>>(shift+8)) & math.MaxUint8
	return s.appendVariants(variants, word.Sketch^difference<<shift^difference<<(shift+8), s.stemEdits)
}

// appendLookupEndings appends the endings of the words that word matches with more than stemEdits in its stem.
func (s scheme) appendLookupEndings(endings []ending, word *text.Word) []ending {
	const allCharacters = text.Sketch(1)<<(8*text.SketchCharacters) - 1
	for growth := -word.MaxEdits; growth <= word.MaxEdits && word.MaxEdits > s.stemEdits; growth++ {
		moveTail := func(sketch text.Sketch) text.Sketch {
			return sketch & allCharacters >> (8 * s.stemLength) << (8 * (s.stemLength + growth)) & allCharacters
		}
		endings = append(endings, ending{newEnding(word.Spelling, word.Sketch.Len()+growth), moveTail(allCharacters), moveTail(word.Sketch)})
	}
	return endings
}
