package text

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"github.com/feeddb/feeddb/internal/model/shard"
)

// The lengths, in letters, from which a word matches as a prefix, at one edit, and at two.
const (
	MinPrefixLetters  = 2
	minOneEditLetters = 4
	MinTwoEditLetters = 8
	// maxTypoWords is the number of words, at the start of a query, that can match with typos.
	maxTypoWords = 10
)

// Tolerance tells which matches a WordQuery accepts besides those of a Query.
type Tolerance struct {
	Prefix, Typos bool
	MinWords      int // 0 requires all words.
}

// Word is a word, a compound, a tag, a symbol, or a run of Korean or an unspaced script.
type Word struct {
	Query // Matches the texts that have the word exactly.
	// Spelling is the word's most specific form. It is empty if no prefix or typo can apply.
	Spelling []byte
	Sketch   Sketch // Of Spelling.
	// IsPrefix is set if the word also matches the forms that start with Spelling, and MaxEdits is positive if it matches similar ones.
	IsPrefix    bool
	MaxEdits    int
	letterCount int
	characters  CharacterSet // Of Spelling.
}

// IsFuzzy reports whether the word also matches other spellings.
func (w *Word) IsFuzzy() bool { return w.IsPrefix || w.MaxEdits > 0 }

func (w *Word) isRepeatOf(other *Word) bool {
	return slices.Equal(w.Terms, other.Terms) && bytes.Equal(w.phrases, other.phrases) && bytes.Equal(w.inflectedWords, other.inflectedWords)
}

func (w *Word) allowsPrefix() bool {
	return len(w.Spelling) > 0 && countLetters(w.Spelling) >= MinPrefixLetters
}

func (w *Word) computeMaxEdits() int {
	if len(w.Spelling) == 0 || isTag(w.Spelling) || slices.ContainsFunc(w.Spelling, isDigit) {
		return 0
	}
	switch letterCount := countLetters(w.Spelling); {
	case letterCount >= MinTwoEditLetters:
		return 2
	case letterCount >= minOneEditLetters:
		return 1
	}
	return 0
}

// WordQuery is a search text whose words match one by one.
type WordQuery struct {
	Words    []Word // Distinct. Only a blank search text has none.
	MinWords int    // From 1 to len(Words), unless there are none.
	// letters holds the letters of the whole search text, of which there are letterCount.
	letters     []byte
	letterCount int
	termCount   int // Of all words.
	secret      shard.Secret
	splitter    wordSplitter
}

// RequiresExactly reports whether every match has all terms of word.
func (q *WordQuery) RequiresExactly(word *Word) bool {
	return q.MinWords == len(q.Words) && !word.IsFuzzy()
}

// ListRequiredTerms replaces query with the terms that every match has.
func (q *WordQuery) ListRequiredTerms(query *Query) {
	query.CopyFrom(&Query{secret: q.secret})
	for index := range q.Words {
		if word := &q.Words[index]; q.RequiresExactly(word) {
			query.Terms = append(query.Terms, word.Terms...)
		}
	}
	query.sortTerms()
}

// ParseWords replaces query with the parsed form of text, and reuses its memory.
func (a *Analyzer) ParseWords(secret shard.Secret, query *WordQuery, text []byte, tolerance Tolerance) {
	query.Words, query.MinWords, query.termCount, query.secret = query.Words[:0], 0, 0, secret
	if len(bytes.TrimSpace(text)) == 0 {
		return
	}
	normalized, splitter, t := a.normalize(text), &query.splitter, &a.tokenizer
	query.letters = slices.DeleteFunc(append(query.letters[:0], normalized...), func(current byte) bool { return !isSegmentByte[current] })
	query.letterCount = utf8.RuneCount(query.letters)

	splitter.reset(query, tolerance.Typos)
	a.forms.reset()
	t.forms, t.splitter = &a.forms, splitter
	a.terms = t.appendTerms(secret, a.terms[:0], normalized, &splitter.pending.Query)
	splitter.visitOffset(t, len(normalized)-len(padding))
	t.forms, t.splitter = nil, nil

	if len(query.Words) == 0 { // The text has only punctuation or optional symbols, which count as one word.
		a.ParseQuery(secret, &splitter.pending.Query, text)
		splitter.pending.letterCount = query.letterCount
		splitter.keepPending()
	}
	last := &query.Words[splitter.lastIndex]
	last.IsPrefix = tolerance.Prefix && last.allowsPrefix()
	query.MinWords = len(query.Words)
	if tolerance.MinWords > 0 {
		query.MinWords = min(tolerance.MinWords, len(query.Words))
	}
}

// wordSplitter follows the tokenizer through a search text, and takes its terms at the end of each word.
type wordSplitter struct {
	query       *WordQuery
	allowsTypos bool
	pending     Word     // Receives the phrases of the current word.
	wordStart   int      // The offset of the current word in the normalized text.
	wordCount   int      // With repeats.
	lastIndex   int      // In query.Words, of the last word so far.
	firstTerms  []uint64 // Of query.Words, to find repeats quickly among a thousand.
}

func (s *wordSplitter) reset(query *WordQuery, allowsTypos bool) {
	s.query, s.allowsTypos, s.wordStart, s.wordCount, s.firstTerms = query, allowsTypos, 0, 0, s.firstTerms[:0]
	s.resetPending()
}

func (s *wordSplitter) resetPending() {
	s.pending = Word{Query: s.pending.Query, Spelling: s.pending.Spelling[:0]}
	s.pending.CopyFrom(&Query{})
}

// visitOffset is called with each offset at which the tokenizer continues, and with the end of the text.
func (s *wordSplitter) visitOffset(t *tokenizer, offset int) {
	if isWithinWord := len(t.compound.text) > 0 || offset < t.tagEnd; isWithinWord {
		return
	}
	if len(t.terms) > 0 {
		s.finishWord(t, offset)
		t.terms = t.terms[:0]
		t.forms.reset()
	}
	s.wordStart = offset
}

func (s *wordSplitter) finishWord(t *tokenizer, end int) {
	word := &s.pending
	word.Terms, word.letterCount = append(word.Terms, t.terms...), countLetters(t.text[s.wordStart:end])
	word.sortTerms()
	for _, spelling := range t.forms.All() {
		if len(spelling) > len(word.Spelling) {
			word.Spelling = append(word.Spelling[:0], spelling...)
		}
	}
	if outlastsTag := s.wordStart < t.tagEnd && countLetters(t.text[t.tagEnd:end]) > 0; outlastsTag { // As in #don't, which no one form spells.
		word.Spelling = word.Spelling[:0]
	}
	word.Sketch, word.characters = NewSketch(word.Spelling), NewCharacterSet(word.Spelling)
	if s.allowsTypos && s.wordCount < maxTypoWords {
		word.MaxEdits = word.computeMaxEdits()
	}
	s.keepPending()
}

// keepPending adds the pending word to the query, unless that has it.
func (s *wordSplitter) keepPending() {
	words := s.query.Words
	s.wordCount, s.lastIndex = s.wordCount+1, len(words)
	for index, term := range s.firstTerms {
		if term == s.pending.Terms[0] && s.pending.isRepeatOf(&words[index]) {
			s.lastIndex = index
		}
	}
	if s.lastIndex == len(words) {
		words, s.firstTerms = slices.Grow(words, 1)[:len(words)+1], append(s.firstTerms, s.pending.Terms[0])
		words[s.lastIndex], s.pending = s.pending, words[s.lastIndex] // An exchange keeps the memory of both.
		s.query.Words, s.query.termCount = words, s.query.termCount+len(words[s.lastIndex].Terms)
	}
	s.resetPending()
}
