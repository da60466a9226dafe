package text

import (
	"math"
	"math/bits"
	"slices"
	"unicode/utf8"
)

// isWithinEdits reports whether at most maxEdits insertions, deletions, substitutions and swaps of two neighbours
// turn left into right, if no character is edited twice. Both are valid UTF-8, and maxEdits is positive.
//
// It removes what both start and end with, and tries each edit at the first difference. It allocates nothing. The libraries fill a matrix.
func isWithinEdits(left, right []byte, maxEdits int) bool {
	left, right = trimCommonEnds(left, right)
	if len(left) == 0 || len(right) == 0 {
		return utf8.RuneCount(left)+utf8.RuneCount(right) <= maxEdits
	}
	leftFirst, leftRest := cutCharacter(left)
	rightFirst, rightRest := cutCharacter(right)
	leftSecond, leftTail := cutCharacter(leftRest)
	rightSecond, rightTail := cutCharacter(rightRest)
	isSwap := leftFirst == rightSecond && leftSecond == rightFirst
	if maxEdits == 1 { // The first and the last characters differ, so the edit covers all.
		return len(leftRest)+len(rightRest) == 0 || (isSwap && len(leftTail)+len(rightTail) == 0)
	}
	if isWithinEdits(leftRest, rightRest, maxEdits-1) || isWithinEdits(leftRest, right, maxEdits-1) || isWithinEdits(left, rightRest, maxEdits-1) {
		return true
	}
	return isSwap && isWithinEdits(leftTail, rightTail, maxEdits-1)
}

// trimCommonEnds removes the characters that both spellings start with, and then those that both end with.
func trimCommonEnds(left, right []byte) (_, _ []byte) {
	start, sharedLength := 0, min(len(left), len(right))
	for start < sharedLength && left[start] == right[start] {
		start++
	}
	for start < sharedLength && !utf8.RuneStart(left[start]) {
		start--
	}
	trimmedCount := 0
	for trimmedCount < sharedLength-start && left[len(left)-1-trimmedCount] == right[len(right)-1-trimmedCount] {
		trimmedCount++
	}
	for trimmedCount > 0 && !utf8.RuneStart(left[len(left)-trimmedCount]) {
		trimmedCount--
	}
	return left[start : len(left)-trimmedCount], right[start : len(right)-trimmedCount]
}

// cutCharacter returns utf8.RuneError for an empty spelling. Normalized text never has that character.
func cutCharacter(spelling []byte) (first rune, rest []byte) {
	first, size := utf8.DecodeRune(spelling)
	return first, spelling[size:]
}

// Sketch summarizes a spelling, so that a few instructions reject most that a word does not match. Its low bytes
// are nonzero hashes of the first SketchCharacters characters, and its top byte is the number of characters, up to 255.
type Sketch uint64

// SketchCharacters is the number of characters that a Sketch covers.
const SketchCharacters = 7

// NewSketch returns the sketch of a spelling.
func NewSketch(spelling []byte) (sketch Sketch) {
	count := 0
	for offset := 0; offset < len(spelling); count++ {
		character, size := rune(spelling[offset]), 1
		if character >= utf8.RuneSelf {
			character, size = utf8.DecodeRune(spelling[offset:])
			character = (character + character>>7) | utf8.RuneSelf
		}
		if count < SketchCharacters {
			sketch |= Sketch(byte(character)) << (8 * count)
		}
		offset += size
	}
	return sketch | Sketch(min(count, math.MaxUint8))<<(8*SketchCharacters)
}

// Len returns the number of characters, up to 255.
func (s Sketch) Len() int { return int(s >> (8 * SketchCharacters)) }

// FirstCharacters returns the hashes of the first count characters, the first in the lowest byte.
func (s Sketch) FirstCharacters(count int) uint64 {
	return uint64(s) & (1<<(8*min(count, SketchCharacters)) - 1)
}

// MayMatchAny reports false only if the word matches the spelling of none of forms as a prefix or with typos.
func (w *Word) MayMatchAny(forms []Sketch) bool { return slices.ContainsFunc(forms, w.mayMatch) }

func (w *Word) mayMatch(form Sketch) bool {
	isCompletion := w.IsPrefix && (form^w.Sketch).FirstCharacters(w.Sketch.Len()) == 0
	return isCompletion || (w.MaxEdits > 0 && w.MayMatchWithTypos(form))
}

// MayMatchWithTypos relies on each edit removing at most one character of the word, and moving the others by at most one position.
func (w *Word) MayMatchWithTypos(form Sketch) bool {
	length := w.Sketch.Len()
	if max(length-form.Len(), form.Len()-length) > w.MaxEdits {
		return false
	}
	if form.Len() > SketchCharacters {
		length = min(length, SketchCharacters-w.MaxEdits) // A later character may have moved beyond the sketch.
	}
	own, other := w.Sketch.FirstCharacters(length), form.FirstCharacters(SketchCharacters)
	removed := markNonzeroBytes(own) & markNonzeroBytes(own^other)
	for shift := 8; shift <= 8*w.MaxEdits; shift += 8 {
		removed &= markNonzeroBytes(own^other<<shift) & markNonzeroBytes(own^other>>shift)
	}
	return bits.OnesCount64(removed) <= w.MaxEdits
}

// markNonzeroBytes returns the top bit of each byte of word that is not 0.
func markNonzeroBytes(word uint64) uint64 {
	const lowBits = 0x7f * eachByte
	return (word&lowBits + lowBits | word) &^ lowBits
}

// CharacterSet has a bit for each character of a spelling. The letters a to z have one each.
type CharacterSet uint32

// NewCharacterSet returns the set of the characters of spelling.
func NewCharacterSet(spelling []byte) (set CharacterSet) {
	for _, character := range string(spelling) {
		set |= 1 << (character % 32)
	}
	return set
}

// MayHaveCharacters reports false only if the word matches no spelling of length characters, which are those of set, with typos.
// An edit removes at most one character and adds at most one. One that changes the length does only either.
func (w *Word) MayHaveCharacters(set CharacterSet, length int) bool {
	growth := length - w.Sketch.Len()
	removedCount, addedCount := bits.OnesCount32(uint32(w.characters&^set)), bits.OnesCount32(uint32(set&^w.characters))
	return max(removedCount+max(growth, 0), addedCount+max(-growth, 0)) <= w.MaxEdits
}

// MayBeTypoTarget reports false only if no word matches spelling with typos.
func MayBeTypoTarget(spelling []byte) bool {
	digitCount := 0
	for _, current := range spelling {
		if isDigit(current) {
			digitCount++ // A word with typos has no digit, so each takes an edit.
		}
	}
	return !isTag(spelling) && digitCount <= 2 && utf8.RuneCount(spelling) >= minOneEditLetters-1
}
