package text

import (
	"bytes"
	"slices"

	"github.com/feeddb/feeddb/internal/model/shard"
)

// CopyFrom replaces q with a copy of source, and reuses its memory.
func (q *Query) CopyFrom(source *Query) {
	q.Terms, q.secret = append(q.Terms[:0], source.Terms...), source.secret
	q.phrases = append(q.phrases[:0], source.phrases...)
	q.inflectedWords = append(q.inflectedWords[:0], source.inflectedWords...)
}

// IsEmpty reports whether every text matches q.
func (q *Query) IsEmpty() bool { return len(q.Terms) == 0 && !q.NeedsVerification() }

// ListTerms is AppendTerms into the analyzer's own buffer. The result is valid until the next call of any method.
func (a *Analyzer) ListTerms(secret shard.Secret, text []byte) []uint64 {
	a.terms = a.AppendTerms(secret, a.terms[:0], text)
	return a.terms
}

// RemoveMatched removes from query the terms and phrases that text has. Several texts match together if they leave it empty.
func (a *Analyzer) RemoveMatched(query *Query, text []byte) {
	normalized := a.normalize(text)
	query.phrases = removeContained(query.phrases, normalized, bytes.Contains)
	query.inflectedWords = removeContained(query.inflectedWords, normalized, containsInflection)
	if len(query.Terms) == 0 {
		return
	}
	a.terms = a.tokenizer.appendTerms(query.secret, a.terms[:0], normalized, nil)
	for _, term := range a.terms {
		if index, found := slices.BinarySearch(query.Terms, term); found {
			query.Terms = slices.Delete(query.Terms, index, index+1)
		}
	}
}

// removeContained filters, in place, words that are each followed by separator.
func removeContained(words, normalized []byte, contains func(normalized, word []byte) bool) []byte {
	kept := words[:0]
	for word := range bytes.FieldsSeq(words) {
		if !contains(normalized, word) {
			kept = append(append(kept, word...), separator)
		}
	}
	return kept
}
