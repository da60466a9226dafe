package text

import (
	"bytes"
	"hash/maphash"
	"iter"
	"slices"
	"unicode/utf8"
)

// termSeed is random, so that users cannot choose words whose hashes collide. Terms never leave the process.
var termSeed = maphash.MakeSeed()

func hashTerm(term []byte) uint64 { return maphash.Bytes(termSeed, term) }

// splitTokens iterates over the tokens of normalized text, and tells whether each is an unspaced run.
func splitTokens(normalized []byte) iter.Seq2[[]byte, bool] {
	return func(yield func([]byte, bool) bool) {
		for remaining := normalized; len(remaining) > 0; {
			end := bytes.IndexByte(remaining, separator)
			if token := remaining[:end]; end > 0 && !yield(token, token[0] >= utf8.RuneSelf && isUnspaced(token)) {
				return
			}
			remaining = remaining[end+1:]
		}
	}
}

func isUnspaced(token []byte) bool {
	first, _ := utf8.DecodeRune(token)
	return classifyRune(first) == classUnspaced
}

// appendGrams appends the hash of every substring of run that has gramLength characters.
func appendGrams(terms []uint64, run []byte, gramLength int) []uint64 {
	for start, end, length := 0, 0, 0; end < len(run); {
		_, size := utf8.DecodeRune(run[end:])
		end += size
		if length++; length >= gramLength {
			terms = append(terms, hashTerm(run[start:end]))
			_, size = utf8.DecodeRune(run[start:])
			start += size
		}
	}
	return terms
}

// AppendTerms appends the 64-bit hashes of the terms of text, with repeats:
// every word, and every character and pair of adjacent characters of an unspaced run.
func (a *Analyzer) AppendTerms(terms []uint64, text []byte) []uint64 {
	return appendNormalizedTerms(terms, a.normalize(text))
}

func appendNormalizedTerms(terms []uint64, normalized []byte) []uint64 {
	for token, unspaced := range splitTokens(normalized) {
		if unspaced {
			terms = appendGrams(appendGrams(terms, token, 1), token, 2)
		} else {
			terms = append(terms, hashTerm(token))
		}
	}
	return terms
}

// Query is a parsed search text. One without tokens matches every text.
type Query struct {
	// Terms are distinct and ascending. A matching text has all of them.
	Terms []uint64
	// phrases holds the unspaced runs of three or more characters, in normalized form.
	phrases []byte
}

// NeedsVerification reports whether a text can have all of Terms and still not match.
func (q *Query) NeedsVerification() bool { return len(q.phrases) > 0 }

// ParseQuery replaces query with the parsed form of text, and reuses its memory.
func (a *Analyzer) ParseQuery(query *Query, text []byte) {
	query.Terms, query.phrases = query.Terms[:0], query.phrases[:0]
	for token, unspaced := range splitTokens(a.normalize(text)) {
		if unspaced && utf8.RuneCount(token) > 2 {
			query.Terms = appendGrams(query.Terms, token, 2)
			query.phrases = append(append(query.phrases, token...), separator)
		} else {
			query.Terms = append(query.Terms, hashTerm(token))
		}
	}
	slices.Sort(query.Terms)
	query.Terms = slices.Compact(query.Terms)
}

// ContainsPhrases is Matches for a text that is known to have all of the query's terms.
func (a *Analyzer) ContainsPhrases(query *Query, text []byte) bool {
	normalized := a.normalize(text)
	for phrase := range splitTokens(query.phrases) {
		if !bytes.Contains(normalized, phrase) {
			return false
		}
	}
	return true
}

// Matches reports whether text contains every token of query.
func (a *Analyzer) Matches(query *Query, text []byte) bool {
	if !a.ContainsPhrases(query, text) {
		return false
	}
	a.terms = appendNormalizedTerms(a.terms[:0], a.normalized)
	for _, term := range query.Terms {
		if !slices.Contains(a.terms, term) {
			return false
		}
	}
	return true
}
