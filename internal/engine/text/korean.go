package text

import (
	"bytes"
	"iter"
	"strings"
	"unicode/utf8"
)

// Korean attaches particles to a noun, and often omits the spaces in a compound noun. So a query of
// two or more syllables matches as a substring, and its stem matches with any particles or none.

const (
	syllableBytes    = len("가")
	maxParticleBytes = 4 * syllableBytes // Of a series of particles.
)

// particleFlags says which endings of the previous syllable a particle follows, and whether another particle can follow it.
type particleFlags uint8

const (
	afterVowel particleFlags = 1 << iota
	afterRieul
	afterOtherConsonant
	chainable

	afterConsonant = afterRieul | afterOtherConsonant
	afterAny       = afterVowel | afterConsonant
)

var particles = func() map[string]particleFlags {
	flagsByParticle := map[string]particleFlags{}
	for flags, list := range map[particleFlags]string{
		afterVowel:                          "가 는 를 랑",
		afterVowel | chainable:              "와",
		afterVowel | afterRieul | chainable: "로",
		afterConsonant:                      "이 은 을 이랑",
		afterConsonant | chainable:          "과",
		afterOtherConsonant | chainable:     "으로",
		afterAny:                            "의 도",
		afterAny | chainable:                "들 에 에서 에게 한테 께서 만 부터 까지 처럼 보다 마다 조차",
	} {
		for particle := range strings.FieldsSeq(list) {
			flagsByParticle[particle] = flags
		}
	}
	return flagsByParticle
}()

// classifyEnding returns the flag for the last syllable of text.
func classifyEnding(text []byte) particleFlags {
	const finalConsonantCount, rieulIndex = 28, 8
	switch syllable, _ := utf8.DecodeLastRune(text); (syllable - '가') % finalConsonantCount {
	case 0:
		return afterVowel
	case rieulIndex:
		return afterRieul
	default:
		return afterOtherConsonant
	}
}

// isParticleSeries reports whether suffix consists of zero or more particles that can follow ending.
func isParticleSeries(ending particleFlags, suffix []byte) bool {
	if len(suffix) > maxParticleBytes {
		return false
	}
	for length := syllableBytes; length <= len(suffix); length += syllableBytes {
		first, rest := suffix[:length], suffix[length:]
		flags := particles[string(first)]
		continuesSeries := func() bool { return flags&chainable != 0 && isParticleSeries(classifyEnding(first), rest) }
		if flags&ending != 0 && (len(rest) == 0 || continuesSeries()) {
			return true
		}
	}
	return len(suffix) == 0
}

// findStems iterates over the results of removing particles from a word of a query, the shortest first.
// It skips endings that are as likely to be part of the noun, as in 고양이, 경기도 and 휴가.
func findStems(word []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for length := max(syllableBytes, len(word)-maxParticleBytes); length < len(word); length += syllableBytes {
			stem, suffix := word[:length], word[length:]
			first, _ := utf8.DecodeRune(suffix)
			mayEndNoun := string(suffix) == "이" || string(suffix) == "도"
			isAmbiguous := mayEndNoun || length == syllableBytes && !strings.ContainsRune("은는을를에으", first)
			if !isAmbiguous && isParticleSeries(classifyEnding(stem), suffix) && !yield(stem) {
				return
			}
		}
	}
}

// mayBeAttachedParticle reports whether the Hangul at text[start] is attached to a word of another script,
// as in PS5를, C++를 or "BTS"를. After a number, 만 and 도 are units.
func mayBeAttachedParticle(text []byte, start int) bool {
	if text[start-1] != scriptBoundary {
		return strings.IndexByte(`+#%'")]`, text[start-1]) >= 0 && (isSegmentByte[text[start-2]] || text[start-2] == '+')
	}
	beforeDigits := bytes.TrimRight(text[:start-1], "0123456789")
	isNumber := len(beforeDigits) < start-1 && !isLowerCase(beforeDigits[len(beforeDigits)-1])
	first, _ := utf8.DecodeRune(text[start:])
	return !isNumber || first != '만' && first != '도'
}

// addKoreanWord adds the pairs of syllables of word. A single syllable is a term only if it is the stem.
func (t *tokenizer) addKoreanWord(word []byte, followsOtherWord bool) {
	if t.query == nil {
		if stem := word[:syllableBytes]; isParticleSeries(classifyEnding(stem), word[syllableBytes:]) {
			t.addTerm(stem)
		}
		t.addPairs(word)
		return
	}
	if followsOtherWord && isParticleSeries(afterAny, word) {
		return
	}
	stem := word
	for stem = range findStems(word) {
		break
	}
	switch len(stem) {
	case syllableBytes:
		t.addTerm(stem)
	case len(word):
		t.addPairs(word)
	default:
		t.addGrams(stem, 2)
		t.query.inflectedWords = append(append(t.query.inflectedWords, word...), separator)
	}
}

// containsInflection reports whether normalized contains word, or a stem of it that only particles follow.
func containsInflection(normalized, word []byte) bool {
	for stem := range findStems(word) {
		for _, rest, found := bytes.Cut(normalized, stem); found; _, rest, found = bytes.Cut(rest, stem) {
			length := 0
			for length <= maxParticleBytes && isSegmentByte[rest[length]] {
				length++
			}
			if isParticleSeries(classifyEnding(stem), rest[:length]) {
				return true
			}
		}
	}
	return bytes.Contains(normalized, word)
}
