package text

import (
	"bytes"
	"slices"
)

// Penalty tells how a word has matched.
type Penalty uint8

// The penalties. Their values are part of the formula of Quality.
const (
	PenaltyExact Penalty = iota
	PenaltyPrefix
	PenaltyOneEdit
	PenaltyTwoEdits
	Unmatched
)

// maxScannedTerms is the number of terms of a query from which sorting those of a text is faster than scanning them for each.
const maxScannedTerms = 64

// Match accumulates how the text fields of one entity match a WordQuery.
type Match struct {
	penalties []Penalty // By word, the lowest in any field.
	closeness float64   // The highest of any field.
}

// Reset starts the match of another entity.
func (m *Match) Reset(query *WordQuery) {
	m.penalties, m.closeness = m.penalties[:0], 0
	for range query.Words {
		m.penalties = append(m.penalties, Unmatched)
	}
}

// MatchField adds the value of one text field to match. Prefixes and typos apply only if isFuzzy is set.
func (a *Analyzer) MatchField(query *WordQuery, match *Match, text []byte, isFuzzy bool) {
	forms := a.ListForms(query.secret, text)
	isSorted := query.termCount > maxScannedTerms
	if isSorted {
		slices.Sort(a.terms)
	}
	lacksTerm := func(term uint64) bool {
		if !isSorted {
			return !slices.Contains(a.terms, term)
		}
		_, isFound := slices.BinarySearch(a.terms, term)
		return !isFound
	}
	matchedLetters := 0
	for index := range query.Words {
		word, penalty := &query.Words[index], Unmatched
		if !slices.ContainsFunc(word.Terms, lacksTerm) && word.hasPhrasesIn(a.normalized) {
			penalty = PenaltyExact
		} else if isFuzzy && word.IsFuzzy() {
			penalty = word.findLowestPenalty(forms)
		}
		if penalty != Unmatched {
			match.penalties[index], matchedLetters = min(match.penalties[index], penalty), matchedLetters+word.letterCount
		}
	}
	if matchedLetters > 0 {
		match.closeness = max(match.closeness, query.computeCloseness(a.normalized, matchedLetters))
	}
}

// CountExactWords returns the number of words that the fields so far have as whole words.
func (m *Match) CountExactWords() (count int) {
	for _, penalty := range m.penalties {
		if penalty == PenaltyExact {
			count++
		}
	}
	return count
}

// MayRaiseCloseness reports false only if text has too many letters to be closer to query than the fields of match.
// It reads only the first words of a long text.
func (a *Analyzer) MayRaiseCloseness(query *WordQuery, match *Match, text []byte) bool {
	const sampledBytes = 128
	end := bytes.LastIndexByte(text[:min(len(text), sampledBytes)], ' ') // No normalization reaches across a space.
	return len(text) <= sampledBytes || end < 0 || query.BoundCloseness(a.CountLetters(text[:end])) > match.closeness
}

func (w *Word) findLowestPenalty(forms *Forms) Penalty {
	lowest := Unmatched
	for index, sketch := range forms.ListSketches() {
		if !w.mayMatch(sketch) {
			continue
		}
		spelling := forms.getSpelling(index)
		if w.IsPrefix && bytes.HasPrefix(spelling, w.Spelling) {
			return PenaltyPrefix
		}
		if w.MaxEdits > 0 && lowest > PenaltyOneEdit && w.MatchesWithTypos(spelling) {
			lowest = PenaltyTwoEdits
			if w.MaxEdits == 1 || isWithinEdits(w.Spelling, spelling, 1) {
				lowest = PenaltyOneEdit
			}
		}
	}
	return lowest
}

// MatchesWithTypos reports whether the spelling of a form is within MaxEdits of the word.
func (w *Word) MatchesWithTypos(spelling []byte) bool {
	return !isTag(spelling) && isWithinEdits(w.Spelling, spelling, w.MaxEdits)
}

func (q *WordQuery) computeCloseness(normalized []byte, matchedLetters int) float64 {
	letterCount := countLetters(normalized)
	if letterCount == q.letterCount && hasLetters(normalized, q.letters) {
		return 1
	}
	return float64(matchedLetters) / float64(max(letterCount, q.letterCount)+1)
}

// hasLetters reports whether normalized consists of letters, in their order, and of anything that is no letter.
func hasLetters(normalized, letters []byte) bool {
	for _, current := range normalized {
		if !isSegmentByte[current] {
			continue
		}
		if len(letters) == 0 || letters[0] != current {
			return false
		}
		letters = letters[1:]
	}
	return len(letters) == 0
}

// BoundCloseness returns the highest closeness of a field that has at least minLetters letters.
func (q *WordQuery) BoundCloseness(minLetters int) float64 {
	if minLetters <= q.letterCount {
		return 1
	}
	return float64(q.letterCount) / float64(minLetters+1)
}

// Quality returns the quality of a match of matchedCount words, whose penalties add up to penaltySum. It is above 0, and at most 1.
//
// The fraction is in (0, 1], so one more word outweighs everything else. The closeness is in (0, 1], so one point
// of penalty outweighs it.
func (q *WordQuery) Quality(matchedCount, penaltySum int, closeness float64) float64 {
	return (float64(matchedCount-1) + 1/(float64(2+penaltySum)-closeness)) / float64(len(q.Words))
}

// Evaluate reports whether the fields so far match query, and with which quality.
func (m *Match) Evaluate(query *WordQuery) (quality float64, isMatch bool) {
	matchedCount, penaltySum := 0, 0
	for _, penalty := range m.penalties {
		if penalty != Unmatched {
			matchedCount, penaltySum = matchedCount+1, penaltySum+int(penalty)
		}
	}
	if matchedCount < query.MinWords {
		return 0, false
	}
	return query.Quality(matchedCount, penaltySum, m.closeness), true
}
