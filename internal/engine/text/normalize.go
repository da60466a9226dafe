// Package text turns text into the terms that the index stores and that queries look up.
//
// Matching ignores case, width and Latin accents. Everything but letters, digits and their marks
// separates tokens. A token is either a word, which matches as a whole, or a run of characters of
// a script that is written without spaces, of which every substring matches.
package text

import (
	"bytes"
	"encoding/binary"
	"slices"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// separator ends every token of normalized text.
const separator = ' '

const thaiNikhahit = "\u0e4d"

type runeClass uint8

const (
	classSeparator runeClass = iota
	classIgnored             // Variation selectors.
	classMark                // Belongs to the preceding character.
	classLatin               // Latin letters and ASCII digits, whose marks are removed.
	classWord                // Other letters and digits of scripts with spaces.
	classUnspaced            // Characters of scripts without spaces.
)

var (
	caseFolder = cases.Fold() // Stateless, so safe for concurrent use.

	unspacedScripts = []*unicode.RangeTable{
		unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai,
		unicode.Bopomofo, unicode.Lao, unicode.Khmer, unicode.Myanmar,
		// Japanese letters that Unicode assigns to no script: 〆, the vertical repeat marks and ー.
		{R16: []unicode.Range16{{Lo: 0x3006, Hi: 0x3006, Stride: 1}, {Lo: 0x3031, Hi: 0x3035, Stride: 1}, {Lo: 0x30fc, Hi: 0x30fc, Stride: 1}}},
	}

	// baseLetters holds the accented Latin letters that have no Unicode decomposition.
	baseLetters = map[rune]rune{'ø': 'o', 'ł': 'l', 'đ': 'd', 'ħ': 'h', 'ŧ': 't', 'ı': 'i'}
)

func classifyRune(character rune) runeClass {
	switch {
	case character < utf8.RuneSelf:
		if byte(foldASCII(uint64(character))) == separator {
			return classSeparator
		}
		return classLatin
	case 0x4e00 <= character && character <= 0x9fff, 'ぁ' <= character && character <= 'ゖ',
		'ァ' <= character && character <= 'ヺ', 'ก' <= character && character <= 'ฺ':
		return classUnspaced // The most frequent ranges skip the table searches below.
	case unicode.Is(unicode.Variation_Selector, character):
		return classIgnored
	case !unicode.In(character, unicode.L, unicode.N, unicode.Mn, unicode.Mc):
		return classSeparator
	case unicode.Is(unicode.Latin, character):
		return classLatin
	case unicode.In(character, unspacedScripts...):
		return classUnspaced
	case unicode.IsMark(character):
		return classMark
	default:
		return classWord
	}
}

// Analyzer holds the buffers of text analysis. Its zero value is ready. It is not safe for concurrent use.
type Analyzer struct {
	normalized, scratch []byte
	terms               []uint64
}

// normalize returns the tokens of text, each followed by one or more separators.
// The result is valid until the next call.
func (a *Analyzer) normalize(text []byte) []byte {
	if a.normalizeASCII(text) || a.normalizeByCharacter(text) {
		return a.normalized
	}
	return a.normalizeUnicode(text)
}

// normalizeASCII returns false if text has other characters.
func (a *Analyzer) normalizeASCII(text []byte) bool {
	normalized := slices.Grow(a.normalized[:0], len(text)+8)[:len(text)+8]
	allBits := uint64(0)
	if len(text) < 8 {
		var padded [8]byte
		copy(padded[:], text)
		allBits = binary.LittleEndian.Uint64(padded[:])
		binary.LittleEndian.PutUint64(normalized, foldASCII(allBits))
	} else {
		for next := 0; next < len(text); next += 8 {
			offset := min(next, len(text)-8)
			word := binary.LittleEndian.Uint64(text[offset:])
			binary.LittleEndian.PutUint64(normalized[offset:], foldASCII(word))
			allBits |= word
		}
	}
	a.normalized = append(normalized[:len(text)], separator)
	return allBits&(utf8.RuneSelf*eachByte) == 0
}

const eachByte = 0x0101010101010101

// foldASCII maps each of 8 ASCII characters to its lower case if it is a letter or digit, and otherwise to separator.
func foldASCII(word uint64) uint64 {
	// Adding 0x80-limit sets the top bit of a character that is at least limit.
	lower := word | separator*eachByte
	isLetter := (lower + (0x80-'a')*eachByte) &^ (lower + (0x7f-'z')*eachByte)
	isDigit := (word + (0x80-'0')*eachByte) &^ (word + (0x7f-'9')*eachByte)
	return word&((isLetter|isDigit)>>7&eachByte*0xff) | separator*eachByte
}

func (a *Analyzer) normalizeUnicode(text []byte) []byte {
	// Symbols go first, because decomposition would turn some of them, such as ™, into letters.
	a.scratch = appendWithoutSymbols(a.scratch[:0], text)
	a.normalized = norm.NFKD.Append(a.normalized[:0], a.scratch...)
	folded := a.normalized
	if unchangedLength, _ := caseFolder.Span(folded, true); unchangedLength < len(folded) {
		folded = caseFolder.Bytes(folded)
	}
	a.scratch = appendTokens(a.scratch[:0], folded)
	// Composition makes a voiced kana one character, so that か is not a substring of が.
	a.normalized = norm.NFC.Append(a.normalized[:0], a.scratch...)
	return a.normalized
}

func appendWithoutSymbols(buffer, text []byte) []byte {
	for _, character := range string(text) {
		switch class := classifyRune(character); {
		case character < utf8.RuneSelf:
			buffer = append(buffer, byte(foldASCII(uint64(character))))
		case class == classSeparator:
			buffer = append(buffer, separator)
		case class != classIgnored:
			buffer = utf8.AppendRune(buffer, character)
		}
	}
	return buffer
}

// appendTokens removes the Latin accents of decomposed text and separates words from unspaced runs.
func appendTokens(buffer, decomposed []byte) []byte {
	previous := classSeparator
	for _, character := range string(decomposed) {
		class := classifyRune(character)
		switch class {
		case classMark:
			if previous == classWord || previous == classUnspaced {
				buffer = utf8.AppendRune(buffer, character)
			}
			continue
		case classSeparator:
			character = separator
		case classUnspaced:
			// NFKD splits the Thai vowel ำ in two, and NFC does not join the parts again.
			if character == 'า' && bytes.HasSuffix(buffer, []byte(thaiNikhahit)) {
				buffer, character = buffer[:len(buffer)-len(thaiNikhahit)], 'ำ'
			}
		case classLatin:
			if character >= utf8.RuneSelf && baseLetters[character] != 0 {
				character = baseLetters[character]
			}
		}
		if (class == classUnspaced) != (previous == classUnspaced) {
			buffer = append(buffer, separator)
		}
		buffer, previous = utf8.AppendRune(buffer, character), class
	}
	return append(buffer, separator)
}
