// Package text turns text into the terms that the index stores and that queries look up.
//
// Normalization folds the spellings of a word into one, and the tokenizer derives terms from the
// result. A text matches a query if it has all of the query's terms and phrases.
// A WordQuery also matches by prefixes, typos or only some of its words. docs/search.md lists the rules.
package text

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"github.com/feeddb/feeddb/internal/model/shard"
)

// hashTerm is keyed, so that users cannot choose words whose hashes collide. The key is the cluster's secret,
// and not a seed of the process, because saved indexes hold terms.
func (t *tokenizer) hashTerm(term []byte) uint64 { return HashSpelling(t.secret, term) }

// addGrams adds every substring of run that has gramLength characters.
func (t *tokenizer) addGrams(run []byte, gramLength int) {
	for start, end, length := 0, 0, 0; end < len(run); {
		_, size := utf8.DecodeRune(run[end:])
		end += size
		length++
		if length >= gramLength {
			t.addTerm(run[start:end])
			_, size = utf8.DecodeRune(run[start:])
			start += size
		}
	}
}

// Analyzer holds the buffers of text analysis. Its zero value is ready. It is not safe for concurrent use.
type Analyzer struct {
	normalized, composed []byte
	terms                []uint64
	tokenizer            tokenizer
	forms                Forms
}

// AppendTerms appends the 64-bit hashes of the terms of text, with repeats.
func (a *Analyzer) AppendTerms(secret shard.Secret, terms []uint64, text []byte) []uint64 {
	return a.tokenizer.appendTerms(secret, terms, a.normalize(text), nil)
}

// Query is a parsed search text.
type Query struct {
	// Terms are distinct and ascending. A matching text has all of them.
	// Only a blank search text has none, and it matches every text.
	Terms []uint64
	// phrases holds the unspaced runs of three or more characters, and inflectedWords the Korean words
	// with particles. Each is normalized and followed by separator.
	phrases, inflectedWords []byte
	secret                  shard.Secret // The key of Terms.
}

// NeedsVerification reports whether a text can have all of Terms and still not match.
func (q *Query) NeedsVerification() bool { return len(q.phrases)+len(q.inflectedWords) > 0 }

// ParseQuery replaces query with the parsed form of text, and reuses its memory.
func (a *Analyzer) ParseQuery(secret shard.Secret, query *Query, text []byte) {
	query.secret = secret
	query.Terms, query.phrases, query.inflectedWords = query.Terms[:0], query.phrases[:0], query.inflectedWords[:0]
	if len(bytes.TrimSpace(text)) == 0 {
		return
	}
	query.Terms = a.tokenizer.appendTerms(secret, query.Terms, a.normalize(text), query)
	if len(query.Terms) == 0 {
		query.Terms = append(query.Terms, a.tokenizer.optionalTerms...)
	}
	if len(query.Terms) == 0 {
		query.Terms = append(query.Terms, a.tokenizer.hashTerm(nil)) // No text has the empty term.
	}
	query.sortTerms()
}

func (q *Query) sortTerms() {
	slices.Sort(q.Terms)
	q.Terms = slices.Compact(q.Terms)
}

// ContainsPhrases is Matches for a text that is known to have all of the query's terms.
func (a *Analyzer) ContainsPhrases(query *Query, text []byte) bool {
	return query.hasPhrasesIn(a.normalize(text))
}

func (q *Query) hasPhrasesIn(normalized []byte) bool {
	for phrase := range bytes.FieldsSeq(q.phrases) {
		if !bytes.Contains(normalized, phrase) {
			return false
		}
	}
	for word := range bytes.FieldsSeq(q.inflectedWords) {
		if !containsInflection(normalized, word) {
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
	a.terms = a.tokenizer.appendTerms(query.secret, a.terms[:0], a.normalized, nil)
	for _, term := range query.Terms {
		if !slices.Contains(a.terms, term) {
			return false
		}
	}
	return true
}
