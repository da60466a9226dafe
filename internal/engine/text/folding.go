package text

import (
	"bytes"
	"sync/atomic"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/unicode/norm"
)

// folding is the normalized form of one character, if that does not depend on its neighbours:
// the class, above the canonical combining class, above the resulting character.
type folding uint32

const (
	foldingUnknown    folding = 0
	foldingContextual folding = 1
)

func (f folding) class() runeClass      { return runeClass(f >> 29) }
func (f folding) combiningClass() uint8 { return uint8(f >> 21) }
func (f folding) character() rune       { return rune(f % (1 << 21)) }

// foldings caches computeFolding for the first two Unicode planes, which include the emoji.
var foldings [2 << 16]atomic.Uint32

func findFolding(character rune) folding {
	if int(character) >= len(foldings) {
		return foldingContextual
	}
	if foldings[character].Load() == uint32(foldingUnknown) {
		foldings[character].Store(uint32(computeFolding(character)))
	}
	return folding(foldings[character].Load())
}

func computeFolding(character rune) folding {
	if class := classifyRune(character); class == classSeparator || class == classIgnored {
		return folding(class)<<29 | separator
	}
	normalized := bytes.TrimSuffix(new(Analyzer).normalizeUnicode(utf8.AppendRune(nil, character)), []byte{separator})
	result, size := utf8.DecodeLastRune(normalized)
	class, properties := classifyRune(result), norm.NFC.PropertiesString(string(result))
	if class == classUnspaced {
		size++ // A separator precedes a run.
	}
	// Thai marks compose with nothing; only their order depends on the neighbours.
	isThaiMark := unicode.Is(unicode.Thai, result) && properties.CCC() != 0
	if size == 0 || size != len(normalized) || string(result) == thaiNikhahit || !(properties.BoundaryBefore() || isThaiMark) {
		return foldingContextual
	}
	return folding(class)<<29 | folding(properties.CCC())<<21 | folding(result)
}

// normalizeByCharacter is about 10 times faster than normalizeUnicode, and has the same tokens.
// It returns false if a character needs its context.
func (a *Analyzer) normalizeByCharacter(text []byte) bool {
	buffer, previous := a.normalized[:0], folding(separator)
	for len(text) > 0 {
		character, size := utf8.DecodeRune(text)
		current := findFolding(character)
		if current == foldingContextual || (current.combiningClass() != 0 && current.combiningClass() < previous.combiningClass()) {
			return false
		}
		if text = text[size:]; current.class() == classIgnored {
			continue
		}
		if (current.class() == classUnspaced) != (previous.class() == classUnspaced) {
			if current.combiningClass() != 0 {
				return false // It may be reordered with a mark inside the previous character.
			}
			buffer = append(buffer, separator)
		}
		buffer, previous = utf8.AppendRune(buffer, current.character()), current
	}
	a.normalized = append(buffer, separator)
	return true
}
