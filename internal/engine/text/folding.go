package text

import (
	"strings"
	"sync"
	"sync/atomic"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

type runeClass uint8

const (
	classPunctuation runeClass = iota // Includes white space.
	classIgnored                      // Invisible characters, and marks that do not distinguish words.
	classMark                         // Belongs to the preceding letter.
	classSymbol                       // Emoji and other symbols outside ASCII.
	classExpansion                    // Folds to several characters.
	classWord                         // Digits, and letters of scripts with spaces.
	classUnspaced                     // Characters of scripts without spaces.
	classHangul
)

func (c runeClass) isLetter() bool { return c >= classWord }

func classifyRune(character rune) runeClass {
	switch {
	case isIgnored(character):
		return classIgnored
	case !unicode.In(character, unicode.L, unicode.N, unicode.M):
		if character >= utf8.RuneSelf && isSymbol(character) {
			return classSymbol
		}
		return classPunctuation
	case unicode.In(character, unspacedScripts...):
		return classUnspaced
	case unicode.IsMark(character):
		return classMark
	case unicode.Is(unicode.Hangul, character):
		return classHangul
	default:
		return classWord
	}
}

// folding is the normalized form of one character. From the highest bit: the class (3 bits),
// the combining class (8) and the resulting character (21).
type folding uint32

// composesBackward replaces the combining class of a character that may compose with the previous one.
const composesBackward = 255

func (f folding) class() runeClass      { return runeClass(f >> 29) }
func (f folding) combiningClass() uint8 { return uint8(f >> 21) }
func (f folding) character() rune       { return rune(f % (1 << 21)) }

var (
	// foldings caches computeFolding; 0 means unknown. Only the pages of characters that occur take memory.
	foldings [unicode.MaxRune + 1]atomic.Uint32
	// expansions maps each character that has classExpansion in foldings to its []folding.
	expansions sync.Map

	caseFolder = cases.Fold() // Stateless, so safe for concurrent use.
)

func findFolding(character rune) folding {
	if cached := foldings[character].Load(); cached != 0 {
		return folding(cached)
	}
	return computeFolding(character)
}

func findExpansion(character rune) []folding {
	parts, _ := expansions.Load(character)
	return parts.([]folding)
}

// computeFolding also caches its result.
func computeFolding(character rune) folding {
	var parts []folding
	for _, part := range foldCharacter(character) {
		combiningClass := norm.NFC.PropertiesString(string(part)).CCC()
		if norm.NFC.QuickSpanString(string(part)) == 0 {
			combiningClass = composesBackward
		}
		parts = append(parts, folding(classifyRune(part))<<29|folding(combiningClass)<<21|folding(part))
	}
	result := parts[0]
	if len(parts) > 1 {
		expansions.Store(character, parts)
		result = folding(classExpansion) << 29
	}
	foldings[character].Store(uint32(result))
	return result
}

// foldCharacter applies NFKC, case folding and replaceCharacter. The result is not empty.
func foldCharacter(character rune) string {
	if character == thaiSaraAm || strings.ContainsRune(optionalSymbols, character) {
		return string(character)
	}
	// Case folding alone swaps the two cases of Cherokee.
	folded := strings.ToLower(caseFolder.String(norm.NFKD.String(replaceCharacter(character))))
	var replaced strings.Builder
	for _, composed := range norm.NFKC.String(folded) {
		parts := string(composed)
		if !unicode.Is(unicode.Cyrillic, composed) { // й and ї are letters of their own.
			parts = norm.NFD.String(parts)
		}
		for offset, part := range parts {
			if offset == 0 || !isIgnored(part) {
				replaced.WriteString(replaceCharacter(part))
			}
		}
	}
	return norm.NFC.String(replaced.String())
}
