package workload

import (
	"cmp"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/textmatch"
)

// This file holds the searches of a search box. They require FuzzyCaption.

// TextWeight is the weight of their text_match.
const TextWeight = 20

// TypedSearch replaces the Words of a QuerySearch.
type TypedSearch struct {
	Text string
	*textmatch.Query
}

// ComputeTextBonus returns what the text of a search adds to the score of an item with caption, and whether that matches.
func (q *Query) ComputeTextBonus(caption *Words) (bonus float64, isMatch bool) {
	if q.Typed == nil {
		return 0, caption.ContainsAll(&q.Words)
	}
	return q.Typed.ComputeBonus(textmatch.Field{Text: string(AppendCaption(nil, q.Language, caption.Values())), IsFuzzy: true})
}

// WordFilter rejects most captions that a typed search does not match, at a hundredth of the cost of ComputeTextBonus.
// It takes milliseconds to make, so it suits a pass over all items. A nil filter rejects none.
type WordFilter struct {
	matchedWords [WordCount]uint16 // By word of the closed vocabulary: a bit for each distinct word of the search that matches it.
	minWords     int
}

// NewWordFilter returns nil unless the query is a typed search in a spaced script.
func (q *Query) NewWordFilter() *WordFilter {
	if q.Typed == nil || q.Language >= Chinese {
		return nil
	}
	words := slices.Compact(slices.Sorted(strings.FieldsSeq(q.Typed.Text)))
	filter := &WordFilter{minWords: min(cmp.Or(q.Typed.MinWords, len(words)), len(words))}
	for number, spelling := range getVocabulary() {
		for index, word := range words {
			if q.Typed.FindPenalty(word, spelling) != textmatch.Unmatched {
				filter.matchedWords[number] |= 1 << index
			}
		}
	}
	return filter
}

// MayMatch reports false only if the search does not match caption.
func (f *WordFilter) MayMatch(caption *Words) bool {
	if f == nil {
		return true
	}
	matched := uint16(0)
	for _, word := range caption.Values() {
		if word >= WordCount {
			return true
		}
		matched |= f.matchedWords[word]
	}
	return bits.OnesCount16(matched) >= f.minWords
}

// retypeSearch returns search with its words as change leaves them.
func retypeSearch(search Query, options api.TextMatch, change func(words []string)) Query {
	words := strings.Fields(string(AppendCaption(nil, search.Language, search.Words.Values())))
	change(words)
	text := strings.Join(words, " ")
	options.Weight = TextWeight
	search.Words, search.Typed = Words{}, &TypedSearch{text, textmatch.NewQuery(text, options)}
	return search
}

// DrawAutocompleteQuery returns a standard search of whose last word two or more letters have been typed.
func (w *Workload) DrawAutocompleteQuery(random *Random) Query {
	return retypeSearch(w.DrawSearchQuery(random), api.TextMatch{Prefix: true}, func(words []string) {
		last := &words[len(words)-1]
		*last = (*last)[:2+random.Uint32N(uint32(len(*last)-1))]
	})
}

// DrawTypoQuery returns a standard search with a typo in one word, if that is long enough.
func (w *Workload) DrawTypoQuery(random *Random) Query {
	return retypeSearch(w.DrawSearchQuery(random), api.TextMatch{Typos: true}, func(words []string) {
		index := random.Uint32N(uint32(len(words)))
		words[index] = addTypo(random, words[index])
	})
}

// DrawLongTypoQuery returns a search box's query for up to ten words of a caption, each with a typo, of which half must match.
func (w *Workload) DrawLongTypoQuery(random *Random) Query {
	search := w.DrawSearchQuery(random)
	for len(search.Words.Values()) < 10 {
		search.Words = w.Caption(random.Uint32N(uint32(w.ItemCount)), Original)
	}
	search.Words.count = 10
	return retypeSearch(search, api.TextMatch{Prefix: true, Typos: true, MinWords: 5}, func(words []string) {
		for index := range words {
			words[index] = addTypo(random, words[index])
		}
	})
}

// DrawAnyWordQuery returns a search for any of five common words.
func (w *Workload) DrawAnyWordQuery(random *Random) Query {
	return retypeSearch(w.DrawCommonSearchQuery(random), api.TextMatch{MinWords: 1}, func([]string) {})
}

// addTypo applies one edit to an ASCII word of five or more letters.
func addTypo(random *Random, word string) string {
	if len(word) < 5 {
		return word
	}
	letters, position, letter := []byte(word), int(random.Uint32N(uint32(len(word)-1))), byte('a'+random.Uint32N(26))
	switch random.Uint32N(4) {
	case 0:
		letters[position] = letter
	case 1:
		letters = slices.Insert(letters, position, letter)
	case 2:
		letters = slices.Delete(letters, position, position+1)
	default:
		letters[position], letters[position+1] = letters[position+1], letters[position]
	}
	return string(letters)
}

// appendSearchText appends the members "text" and "text_match", each followed by a comma.
func appendSearchText(buffer []byte, query *Query) []byte {
	typed := query.Typed
	if typed == nil {
		return append(appendText(append(buffer, `"text":"`...), query.Language, query.Words.Values(), true), `",`...)
	}
	buffer = strconv.AppendBool(appendStrings(buffer, `"text":"`, typed.Text, `","text_match":{"prefix":`), typed.Prefix)
	buffer = strconv.AppendBool(append(buffer, `,"typos":`...), typed.Typos)
	if typed.MinWords > 0 {
		buffer = strconv.AppendInt(append(buffer, `,"min_words":`...), int64(typed.MinWords), 10)
	}
	return append(strconv.AppendFloat(append(buffer, `,"weight":`...), typed.Weight, 'f', -1, 64), `},`...)
}
