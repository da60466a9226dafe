package text

import (
	"bytes"
	"encoding/binary"
	"slices"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// Normalized text consists of segments: words, runs of an unspaced script or of Hangul, and symbols.
// Between them are ASCII punctuation and these bytes, of which the upper-case letters occur nowhere else.
const (
	separator         = ' '
	scriptBoundary    = 'S' // Between adjacent letters of different classes.
	zeroWidthBoundary = 'Z' // An invisible break within a word.

	// padding surrounds normalized text, so that the neighbours of every byte exist.
	padding = "  "
)

const (
	zeroWidthSpace     = '\u200b'
	zeroWidthNonJoiner = '\u200c'
)

var isSegmentByte = func() (table [256]bool) {
	for index := range table {
		table[index] = index >= utf8.RuneSelf || isLowerCase(byte(index)) || isDigit(byte(index))
	}
	return table
}()

func isDigit(character byte) bool     { return character-'0' <= 9 }
func isLowerCase(character byte) bool { return character-'a' <= 'z'-'a' }

func findSegmentEnd(normalized []byte, offset int) int {
	for isSegmentByte[normalized[offset]] {
		offset++
	}
	return offset
}

// normalize returns the normalized form of text, which is valid until the next call.
func (a *Analyzer) normalize(text []byte) []byte {
	if !a.normalizeASCII(text) && !a.normalizeByCharacter(text) {
		a.normalizeWithComposition(text)
	}
	a.normalized = removeThousandsSeparators(a.normalized)
	return a.normalized
}

const eachByte = 0x0101010101010101

// normalizeASCII returns false if text has other characters.
func (a *Analyzer) normalizeASCII(text []byte) bool {
	a.normalized = append(slices.Grow(a.normalized[:0], len(padding)+len(text)+8), padding...)
	source, target := text, a.normalized[len(padding):cap(a.normalized)]
	if len(text) < 8 {
		source = make([]byte, 8)
		copy(source, text)
	}
	for next := 0; next < len(source); next += 8 {
		offset := min(next, len(source)-8)
		word := binary.LittleEndian.Uint64(source[offset:])
		if word&(utf8.RuneSelf*eachByte) != 0 {
			return false
		}
		// Adding 0x80-limit sets the top bit of a character that is at least limit.
		isUpperCase := (word + (0x80-'A')*eachByte) &^ (word + (0x7f-'Z')*eachByte) & (0x80 * eachByte)
		binary.LittleEndian.PutUint64(target[offset:], word|isUpperCase>>2)
	}
	a.normalized = append(a.normalized[:len(padding)+len(text)], padding...)
	return true
}

// normalizeWithComposition composes before folding, which would drop the breve of a decomposed й,
// and after it, because a half-width kana and its voicing mark fold separately.
func (a *Analyzer) normalizeWithComposition(text []byte) {
	a.composed = norm.NFC.Append(a.composed[:0], text...)
	a.normalizeByCharacter(a.composed)
	a.normalized, a.composed = norm.NFC.Append(a.composed[:0], a.normalized...), a.normalized
}

// normalizeByCharacter returns false if the result is not final, because characters may compose or be reordered.
func (a *Analyzer) normalizeByCharacter(text []byte) bool {
	n := normalizer{output: append(a.normalized[:0], padding...), start: len(padding)}
	for len(text) > 0 {
		character, size := utf8.DecodeRune(text)
		current := findFolding(character)
		continuesLetters := current.class() == n.class && n.class.isLetter()
		switch {
		case continuesLetters && !n.hasPendingBreak && n.previousInput != thaiNikhahit:
			n.checkCombiningClass(current.combiningClass())
			n.start, n.output = len(n.output), utf8.AppendRune(n.output, current.character())
		case current.class() == classExpansion:
			for _, part := range findExpansion(character) {
				n.appendFolding(part)
			}
		default:
			n.appendFolding(current)
		}
		n.previousInput, text = character, text[size:]
	}
	a.normalized = append(n.output, padding...)
	return !n.needsComposition
}

// normalizer is the state of normalizeByCharacter.
type normalizer struct {
	output []byte
	// start and class are those of the last character or emoji sequence in output.
	start            int
	class            runeClass
	previousInput    rune
	combiningClass   uint8 // Of the last visible character.
	hasPendingBreak  bool  // A zeroWidthBoundary is due if the word continues.
	needsComposition bool
}

func (n *normalizer) checkCombiningClass(current uint8) {
	if current != 0 && (current == composesBackward || current < n.combiningClass) {
		n.needsComposition = true
	}
	n.combiningClass = current
}

func (n *normalizer) appendFolding(current folding) {
	character, class := current.character(), current.class()
	if class != classIgnored || current.combiningClass() != 0 {
		n.checkCombiningClass(current.combiningClass())
	}
	switch {
	case class == classIgnored:
		// Persian separates the parts of a word with zeroWidthNonJoiner.
		if character == zeroWidthSpace || character == zeroWidthNonJoiner && unicode.Is(unicode.Arabic, n.previousInput) {
			n.hasPendingBreak = true
		}
		n.applyEmojiComponent(character)
		return
	case class == classSymbol:
		n.appendSymbol(character)
		return
	case class == classMark:
		if !n.class.isLetter() {
			return
		}
		class = n.class
	case class == classPunctuation && character >= utf8.RuneSelf:
		character = separator
	case n.class == classSymbol:
		n.output = append(n.output, separator)
	case class != n.class && class.isLetter() && n.class.isLetter():
		n.output = append(n.output, scriptBoundary)
	case n.hasPendingBreak && class == classWord && n.class == classWord:
		n.output = append(n.output, zeroWidthBoundary)
	case character == thaiSaraAa && n.previousInput == thaiNikhahit:
		n.output, character = n.output[:n.start], thaiSaraAm
	}
	n.start, n.class, n.hasPendingBreak = len(n.output), class, false
	n.output = utf8.AppendRune(n.output, character)
}

// removeThousandsSeparators deletes each comma between a digit and exactly three digits, in place.
func removeThousandsSeparators(normalized []byte) []byte {
	length := bytes.IndexByte(normalized, ',')
	if length < 0 {
		return normalized
	}
	for rest := normalized[length:]; len(rest) > 0; rest = rest[1:] {
		precedesThreeDigits := func() bool { return isDigit(rest[1]) && isDigit(rest[2]) && isDigit(rest[3]) }
		followsDigit := rest[0] == ',' && isDigit(normalized[length-1])
		if followsDigit && precedesThreeDigits() && !isDigit(rest[4]) {
			continue
		}
		normalized[length] = rest[0]
		length++
	}
	return normalized[:length]
}
