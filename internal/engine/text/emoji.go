package text

import (
	"bytes"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/rivo/uniseg"
)

const (
	zeroWidthJoiner = '\u200d'
	emojiSelector   = '\ufe0f'
	keycap          = '\u20e3'

	// optionalSymbols annotate a word. They are exempt from NFKC, which would append the letters of ™ to that word.
	optionalSymbols = "™℠®©‼⁉"
)

func isSkinTone(character rune) bool          { return 0x1f3fb <= character && character <= 0x1f3ff }
func isRegionalIndicator(character rune) bool { return 0x1f1e6 <= character && character <= 0x1f1ff }
func isEmojiTag(character rune) bool          { return 0xe0020 <= character && character <= 0xe007f }

// isPictographic reports the property Extended_Pictographic, which includes the code points reserved
// for future emoji. uniseg exposes it only through rule GB11 of UAX #29.
func isPictographic(character rune) bool {
	return uniseg.GraphemeClusterCount("😀\u200d"+string(character)) < uniseg.GraphemeClusterCount("😀"+string(character))
}

func isSymbol(character rune) bool {
	return unicode.In(character, unicode.So, unicode.Sc, unicode.Sm) || isSkinTone(character) || isPictographic(character)
}

// isOptionalSymbol reports whether a query requires character only if it has no other term.
func isOptionalSymbol(character rune) bool {
	return strings.ContainsRune(optionalSymbols, character) || unicode.Is(unicode.Sm, character) && !isPictographic(character)
}

// appendSymbol continues the current emoji sequence (UTS #51), or starts a segment.
func (n *normalizer) appendSymbol(character rune) {
	switch {
	case n.class != classSymbol:
		n.startSymbol()
	case isSkinTone(character):
	case isRegionalIndicator(character):
		if !isRegionalIndicator(n.previousInput) || len(n.output)-n.start > utf8.RuneLen(character) {
			n.startSymbol()
		}
	case n.previousInput == zeroWidthJoiner:
		n.output = utf8.AppendRune(n.output, zeroWidthJoiner)
	default:
		n.startSymbol()
	}
	n.output = utf8.AppendRune(n.output, character)
}

func (n *normalizer) startSymbol() {
	n.output = append(n.output, separator)
	n.class, n.start = classSymbol, len(n.output)
}

// applyEmojiComponent handles the characters of classIgnored that extend an emoji, or turn the previous character into one.
func (n *normalizer) applyEmojiComponent(character rune) {
	const fullWidthOffset = '＃' - '#'
	switch last := n.output[len(n.output)-1]; {
	case n.class == classSymbol:
		if isEmojiTag(character) {
			n.output = utf8.AppendRune(n.output, character)
		}
	case character == keycap && isDigit(last):
		n.replaceWithEmoji(rune(last))
	case character == keycap && (last == '#' || last == '*'):
		n.replaceWithEmoji(rune(last) + fullWidthOffset) // A segment has no ASCII punctuation.
	case character == emojiSelector && n.previousInput >= utf8.RuneSelf && isPictographic(n.previousInput):
		n.replaceWithEmoji(n.previousInput) // Such as ℹ and Ⓜ, which are letters without the selector.
	}
}

// replaceWithEmoji replaces the previous character with a segment of keycap, which marks it as a symbol, and base.
func (n *normalizer) replaceWithEmoji(base rune) {
	n.output = n.output[:n.start]
	n.startSymbol()
	n.output = utf8.AppendRune(utf8.AppendRune(n.output, keycap), base)
}

// addSymbol adds a symbol and, for a document, its forms without keycap, skin tone and gender.
func (t *tokenizer) addSymbol(symbol []byte) {
	if t.query != nil {
		if first, _ := utf8.DecodeRune(symbol); isOptionalSymbol(first) {
			t.optionalTerms = append(t.optionalTerms, t.hashTerm(symbol))
		} else {
			t.addTerm(symbol)
		}
		return
	}
	t.addTerm(symbol)
	t.scratch = t.scratch[:0]
	for _, character := range string(symbol) {
		if character != keycap && !isSkinTone(character) {
			t.scratch = utf8.AppendRune(t.scratch, character)
		}
	}
	if 0 < len(t.scratch) && len(t.scratch) < len(symbol) {
		t.addTerm(t.scratch)
	}
	for _, gender := range [...]string{"\u200d♀", "\u200d♂"} {
		if neutral, hasGender := bytes.CutSuffix(t.scratch, []byte(gender)); hasGender {
			t.addTerm(neutral)
		}
	}
}
