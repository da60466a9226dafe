package text

import (
	"bytes"
	"unicode"
	"unicode/utf8"
)

const (
	// NFKC splits thaiSaraAm into thaiNikhahit and thaiSaraAa, which is a different vowel.
	thaiSaraAm   = 'ำ'
	thaiSaraAa   = 'า'
	thaiNikhahit = '\u0e4d'

	kanaVoicedMark     = '\u3099'
	kanaSemiVoicedMark = '\u309a'
	arabicTatweel      = '\u0640'
	devanagariNukta    = '\u093c'
)

var unspacedScripts = []*unicode.RangeTable{
	unicode.Han, unicode.Hiragana, unicode.Katakana, unicode.Thai,
	unicode.Bopomofo, unicode.Lao, unicode.Khmer, unicode.Myanmar,
	// Japanese letters that Unicode assigns to no script: 〆, the vertical repeat marks and ー.
	{R16: []unicode.Range16{{Lo: 0x3006, Hi: 0x3006, Stride: 1}, {Lo: 0x3031, Hi: 0x3035, Stride: 1}, {Lo: 0x30fc, Hi: 0x30fc, Stride: 1}}},
}

// isIgnored covers Unicode's default ignorable characters, accents, and optional vowel and cantillation marks.
func isIgnored(character rune) bool {
	switch character {
	case kanaVoicedMark, kanaSemiVoicedMark:
		return false
	case arabicTatweel, devanagariNukta:
		return true
	}
	return unicode.In(character, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point) ||
		unicode.IsMark(character) && unicode.In(character, unicode.Inherited, unicode.Arabic, unicode.Hebrew, unicode.Syriac, unicode.Cyrillic)
}

// replacements holds the equivalences that Unicode normalization lacks. Letters are in lower case.
var replacements = map[rune]string{
	// Punctuation. Invalid UTF-8 decodes as utf8.RuneError.
	0: " ", utf8.RuneError: " ", '\ufffc': " ", '♯': "#", '‐': "-", '־': "-", '٫': ".", '٬': ",",
	'’': "'", '‘': "'", '‛': "'", '´': "'", '′': "'", 'ʼ': "'", 'ʻ': "'", 'ʹ': "'", 'ʾ': "'", 'ʿ': "'", '·': "'", '׳': "'", '״': "'",
	// Latin letters without a decomposition.
	'æ': "ae", 'œ': "oe", 'þ': "th", 'ð': "d", 'đ': "d", 'ø': "o", 'ł': "l", 'ħ': "h", 'ŧ': "t", 'ı': "i", 'ȷ': "j", 'ŋ': "n", 'ǥ': "g",
	'ɓ': "b", 'ɗ': "d", 'ɖ': "d", 'ɛ': "e", 'ə': "e", 'ǝ': "e", 'ƒ': "f", 'ɨ': "i", 'ƙ': "k", 'ɲ': "n", 'ɔ': "o", 'ʉ': "u", 'ƴ': "y", 'ƶ': "z",
	// Small capitals.
	'ᴀ': "a", 'ʙ': "b", 'ᴄ': "c", 'ᴅ': "d", 'ᴇ': "e", 'ꜰ': "f", 'ɢ': "g", 'ʜ': "h", 'ɪ': "i", 'ᴊ': "j", 'ᴋ': "k", 'ʟ': "l", 'ᴍ': "m",
	'ɴ': "n", 'ᴏ': "o", 'ᴘ': "p", 'ꞯ': "q", 'ʀ': "r", 'ꜱ': "s", 'ᴛ': "t", 'ᴜ': "u", 'ᴠ': "v", 'ᴡ': "w", 'ʏ': "y", 'ᴢ': "z",
	// Cyrillic letters whose mark is optional.
	'ё': "е", 'ѐ': "е", 'ѝ': "и",

	'\u0671': "\u0627", // Arabic alef wasla: alef.
	'\u0629': "\u0647", // Teh marbuta: heh.
	'\u06c1': "\u0647", // Heh goal: heh.
	'\u06c3': "\u0647", // Teh marbuta goal: heh.
	'\u06d5': "\u0647", // Ae, the base of heh with yeh above: heh.
	'\u0649': "\u064a", // Alef maksura: yeh.
	'\u06cc': "\u064a", // Farsi yeh: yeh.
	'\u06a9': "\u0643", // Keheh: kaf.
	'\u0901': "\u0902", // Devanagari candrabindu: anusvara.
	// Yiddish ligatures.
	'\u05f0': "\u05d5\u05d5", '\u05f1': "\u05d5\u05d9", '\u05f2': "\u05d9\u05d9",
	// Bengali khanda ta and the Malayalam chillus are also written as a consonant, a virama and a zero-width joiner.
	'ৎ': "ত্", 'ൺ': "ണ്", 'ൻ': "ന്", 'ർ': "ര്", 'ൽ': "ല്", 'ൾ': "ള്", 'ൿ': "ക്",
}

func replaceCharacter(character rune) string {
	switch {
	case replacements[character] != "":
		return replacements[character]
	case '🅐' <= character && character <= '🅩':
		return string('a' + character - '🅐')
	case '🅰' <= character && character <= '🆉':
		return string('a' + character - '🅰')
	case unicode.IsDigit(character):
		// Unicode encodes decimal digits in contiguous runs from 0 to 9.
		zero := character
		for unicode.IsDigit(zero - 1) {
			zero--
		}
		return string('0' + (character-zero)%10)
	default:
		return string(character)
	}
}

// arabicArticles holds the definite article, alone and after the conjunctions and prepositions that attach to it.
var arabicArticles = bytes.Fields([]byte("ال وال بال كال فال لل"))

// trimArabicArticle returns nil unless word is an article followed by at least three letters.
func trimArabicArticle(word []byte) []byte {
	if word[0] < utf8.RuneSelf {
		return nil
	}
	for _, article := range arabicArticles {
		if noun, hasArticle := bytes.CutPrefix(word, article); hasArticle && utf8.RuneCount(noun) >= 3 {
			return noun
		}
	}
	return nil
}
