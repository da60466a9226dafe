package text

import (
	"iter"
	"unicode/utf8"

	"github.com/dchest/siphash"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// Forms holds the terms of a text that a prefix or a typo can match, with their spellings: words, compounds and tags.
// The other terms, those of emoji, Korean and unspaced scripts, are single symbols or already match as substrings.
type Forms struct {
	spellings []byte
	ends      []int // In spellings.
	terms     []uint64
	sketches  []Sketch // Empty until ListSketches.
}

func (f *Forms) reset() {
	*f = Forms{spellings: f.spellings[:0], ends: f.ends[:0], terms: f.terms[:0], sketches: f.sketches[:0]}
}

func (f *Forms) add(spelling []byte, term uint64) {
	if classifySegment(spelling) == classWord {
		f.spellings = append(f.spellings, spelling...)
		f.ends, f.terms = append(f.ends, len(f.spellings)), append(f.terms, term)
	}
}

// All iterates over the terms and their spellings, with repeats.
func (f *Forms) All() iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for index, term := range f.terms {
			if !yield(term, f.getSpelling(index)) {
				return
			}
		}
	}
}

func (f *Forms) getSpelling(index int) []byte {
	if index == 0 {
		return f.spellings[:f.ends[0]]
	}
	return f.spellings[f.ends[index-1]:f.ends[index]]
}

// ListSketches returns the sketches of the spellings, in their order.
func (f *Forms) ListSketches() []Sketch {
	for index := len(f.sketches); index < len(f.ends); index++ {
		f.sketches = append(f.sketches, NewSketch(f.getSpelling(index)))
	}
	return f.sketches
}

// ListForms returns the forms of text. The result is valid until the next call of any method.
func (a *Analyzer) ListForms(secret shard.Secret, text []byte) *Forms {
	a.forms.reset()
	a.tokenizer.forms = &a.forms
	a.ListTerms(secret, text)
	a.tokenizer.forms = nil
	return &a.forms
}

// CountLetters returns the number of letters, digits and symbols in the normalized form of text.
func (a *Analyzer) CountLetters(text []byte) int { return countLetters(a.normalize(text)) }

// CountAnalyzedLetters is CountLetters for the text of the last call of any method.
func (a *Analyzer) CountAnalyzedLetters() int { return countLetters(a.normalized) }

var startsLetter = func() (table [256]uint8) {
	for index := range table {
		if isSegmentByte[index] && utf8.RuneStart(byte(index)) {
			table[index] = 1
		}
	}
	return table
}()

func countLetters(normalized []byte) (count int) {
	for _, current := range normalized {
		count += int(startsLetter[current])
	}
	return count
}

// isTag reports whether the spelling of a form starts with a sign, as that of a hashtag does.
func isTag(spelling []byte) bool { return !isSegmentByte[spelling[0]] }

// CutPrefix returns the first characterCount characters of spelling, or nil if it has fewer.
func CutPrefix(spelling []byte, characterCount int) []byte {
	end := 0
	for ; characterCount > 0 && end < len(spelling); characterCount-- {
		_, size := utf8.DecodeRune(spelling[end:])
		end += size
	}
	if characterCount > 0 {
		return nil
	}
	return spelling[:end]
}

// HashSpelling returns the term of a form, or of a prefix of one.
func HashSpelling(secret shard.Secret, spelling []byte) uint64 {
	return siphash.Hash(secret[0], secret[1], spelling)
}
