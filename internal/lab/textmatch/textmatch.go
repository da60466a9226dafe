// Package textmatch is the reference for text_match, from the rules in docs/search.md. It shares no code with the server.
//
// It handles texts that are already normalized, and whose words are separated by spaces: lower-case words, and runs of Han characters.
package textmatch

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/feeddb/feeddb/api"
	"github.com/hbollon/go-edlib"
)

const (
	maxTypoWords = 10
	// Unmatched is above all penalties.
	Unmatched = 4
)

// Field is the value of a text field.
type Field struct {
	Text    string
	IsFuzzy bool
}

// Query is a search text with its options.
type Query struct {
	api.TextMatch
	words, distinctWords []string
}

// NewQuery returns the query for a search text.
func NewQuery(text string, options api.TextMatch) *Query {
	query := &Query{TextMatch: options, words: strings.Fields(text)}
	for _, word := range query.words {
		if !slices.Contains(query.distinctWords, word) {
			query.distinctWords = append(query.distinctWords, word)
		}
	}
	return query
}

// ComputeBonus returns the weighted quality of an entity with fields, and whether it matches.
func (q *Query) ComputeBonus(fields ...Field) (bonus float64, isMatch bool) {
	if len(q.words) == 0 {
		return 0, true
	}
	matchedCount, penaltySum, closeness := 0, 0, 0.0
	matchedLetters := make([]int, len(fields))
	for _, word := range q.distinctWords {
		lowest := Unmatched
		for index, field := range fields {
			if penalty := q.findFieldPenalty(word, field); penalty != Unmatched {
				lowest, matchedLetters[index] = min(lowest, penalty), matchedLetters[index]+utf8.RuneCountInString(word)
			}
		}
		if lowest != Unmatched {
			matchedCount, penaltySum = matchedCount+1, penaltySum+lowest
		}
	}
	if matchedCount < len(q.distinctWords) && (q.MinWords == 0 || matchedCount < q.MinWords) {
		return 0, false
	}
	for index, field := range fields {
		closeness = max(closeness, q.computeCloseness(field.Text, matchedLetters[index]))
	}
	quality := (float64(matchedCount-1) + 1/(float64(2+penaltySum)-closeness)) / float64(len(q.distinctWords))
	return float64(q.Weight * quality), true
}

func (q *Query) computeCloseness(text string, matchedLetters int) float64 {
	own, other := strings.Join(q.words, ""), strings.Join(strings.Fields(text), "")
	if own == other && matchedLetters > 0 {
		return 1
	}
	return float64(matchedLetters) / float64(max(utf8.RuneCountInString(own), utf8.RuneCountInString(other))+1)
}

func (q *Query) findFieldPenalty(word string, field Field) int {
	lowest := Unmatched
	for other := range strings.FieldsSeq(field.Text) {
		if penalty := q.FindPenalty(word, other); penalty == 0 || field.IsFuzzy {
			lowest = min(lowest, penalty)
		}
	}
	return lowest
}

// FindPenalty returns the penalty with which a word of the query matches another word in a fuzzy field, or Unmatched.
func (q *Query) FindPenalty(word, other string) int {
	letterCount := utf8.RuneCountInString(word)
	isLastPrefix := q.Prefix && word == q.words[len(q.words)-1]
	switch {
	case word == other || (isUnspaced(word) && strings.Contains(other, word)):
		return 0
	case isUnspaced(word) || isUnspaced(other):
		return Unmatched
	case isLastPrefix && letterCount >= 2 && strings.HasPrefix(other, word):
		return 1
	case !q.Typos || slices.Index(q.words, word) >= maxTypoWords || strings.ContainsFunc(word, unicode.IsDigit):
		return Unmatched
	}
	maxEdits, otherCount := min(letterCount/4, 2), utf8.RuneCountInString(other)
	if max(letterCount-otherCount, otherCount-letterCount, countAbsentLetters(word, other)) > maxEdits { // This only saves time.
		return Unmatched
	}
	if editCount := edlib.OSADamerauLevenshteinDistance(word, other); editCount <= maxEdits {
		return 1 + editCount
	}
	return Unmatched
}

func countAbsentLetters(word, other string) (count int) {
	for _, letter := range word {
		if !strings.ContainsRune(other, letter) {
			count++
		}
	}
	return count
}

func isUnspaced(word string) bool {
	first, _ := utf8.DecodeRuneInString(word)
	return first >= utf8.RuneSelf && unicode.Is(unicode.Han, first)
}
