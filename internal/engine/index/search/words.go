package search

import (
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/engine/index/vocabulary"
	"github.com/feeddb/feeddb/internal/engine/text"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

const (
	// maxCompletions is the number of words up to which a long prefix unites their lists. Beyond it the search reads
	// the list of the prefix's first characters, and tests the texts.
	maxCompletions = 2048
	// The estimated costs of matching a byte of text, and of testing the words of a memtable entry.
	matchByteNanoseconds  = 12
	entryWordsNanoseconds = 25
)

// A posting list proves only that an entity had a term when its segment was built. So textMatcher holds the analyzed query,
// and tests the current text of a candidate against it.
type textMatcher struct {
	searchState

	text      text.Query
	words     wordMatcher
	analyzer  text.Analyzer
	unmatched text.Query // The part of text that the values read so far of one record lack.
}

// wordMatcher executes a query.TextMatch. An entity's texts decide whether it matches and with which quality.
// The index only spares the search most of those that cannot enter the result: see wordplan.go and wordbounds.go.
type wordMatcher struct {
	*query.TextMatch // Nil unless the plan has one. textMatcher.text then holds only the terms that every match has.
	text.WordQuery
	// hasOnlyFuzzyFields is set if every text field is in FuzzyFields. The lists of words do not tell the fields apart.
	hasOnlyFuzzyFields bool
	expansions         []expansion // By word.
	typoFinder         vocabulary.TypoFinder
	match              text.Match
	quality            float64 // Of the last record that matchesWords has accepted.
	replanTrigger      geometricTrigger
	plans              pool[wordPlan]
	quorumScratch      []uint64
	candidates         candidateTable
	listReader         listReader
	// The records that matchesWords has tested in this search, and the estimated cost of their texts.
	testedCount, testedNanoseconds int
}

// expansion holds the dictionary keys of the other spellings that a word matches in the view of the search.
// Each kind is looked up when the first segment needs it.
type expansion struct {
	exactSignature        ranking.Signature
	prefixKeys, typoKeys  []uint64
	hasPrefixes, hasTypos bool
	prefixKind            prefixKind
}

type prefixKind uint8

const (
	prefixWords   prefixKind = iota // The keys are those of the words that start with the prefix.
	prefixIndexed                   // The one key is that of the prefix.
	prefixCut                       // The one key is that of its first characters, so its list has entities that do not match.
)

func (m *wordMatcher) isActive() bool { return m.TextMatch != nil }

// hasText reports whether the search has a condition on the text fields.
func (s *textMatcher) hasText() bool { return len(s.text.Terms) > 0 || s.words.isActive() }

// prepareText sets text and words.
func (s *textMatcher) prepareText() {
	m, planned := &s.words, &s.plan.TextMatch
	m.TextMatch = nil
	if planned.IsSet() {
		s.analyzer.ParseWords(s.store.Secret, &m.WordQuery, s.plan.Text, text.Tolerance{Prefix: planned.Prefix, Typos: planned.Typos, MinWords: planned.MinWords})
	}
	if !planned.IsSet() || len(m.Words) == 0 {
		s.analyzer.ParseQuery(s.store.Secret, &s.text, s.plan.Text)
		return
	}
	m.TextMatch, m.testedCount, m.testedNanoseconds = planned, 0, 0
	m.ListRequiredTerms(&s.text)
	m.hasOnlyFuzzyFields = !slices.ContainsFunc(s.layout.Fields, func(field entity.Field) bool {
		return field.Type == schema.TypeText && !m.FuzzyFields.Contains(field.ID)
	})
	m.expansions = slices.Grow(m.expansions[:0], len(m.Words))[:len(m.Words)]
	for index := range m.Words {
		s.keys = s.keys[:0]
		for _, term := range m.Words[index].Terms {
			s.keys = append(s.keys, entity.TermKey(entity.TextField, term))
		}
		reused := &m.expansions[index]
		*reused = expansion{exactSignature: ranking.NewSignature(s.keys), prefixKeys: reused.prefixKeys[:0], typoKeys: reused.typoKeys[:0]}
	}
}

// matchesWords reports whether record matches, and sets quality if so. It is false once the search has expired.
// At least inexactWordCount words of the query are whole words of none of its fields.
//
// The fuzzy fields come first. They are usually short titles, and decide most matches without the long descriptions beside them.
func (s *textMatcher) matchesWords(record entity.Record, inexactWordCount int) bool {
	m := &s.words
	m.match.Reset(&m.WordQuery)
	m.testedCount++
	for field, body := range s.layout.ListTextFields(record) {
		if m.FuzzyFields.Contains(field) {
			s.matchField(body, true)
		}
	}
	for field, body := range s.layout.ListTextFields(record) {
		if !m.FuzzyFields.Contains(field) && s.needsWholeWords(body, len(m.Words)-inexactWordCount) {
			s.matchField(body, false)
		}
	}
	quality, isMatch := m.match.Evaluate(&m.WordQuery)
	m.quality = quality
	return isMatch && !s.timer.hasExpired
}

func (s *textMatcher) matchField(body []byte, isFuzzy bool) {
	m := &s.words
	nanoseconds := len(m.Words)*lookupNanoseconds + len(body)*matchByteNanoseconds
	m.testedNanoseconds += nanoseconds
	s.timer.chargeTime(nanoseconds)
	analyzer := s.acquireAnalyzer(len(body))
	if !s.timer.hasExpired {
		analyzer.MatchField(&m.WordQuery, &m.match, body, isFuzzy)
	}
	s.releaseAnalyzer(analyzer)
}

// estimateCandidateTime returns the nanoseconds that reading and testing the texts of one more candidate take.
func (m *wordMatcher) estimateCandidateTime() int {
	const typicalTextBytes = 64
	return memtableCandidateNanoseconds + (m.testedNanoseconds+typicalTextBytes*matchByteNanoseconds)/(m.testedCount+1)
}

// needsWholeWords reports whether a field that is not fuzzy can change the match or its bonus. The entity has at most maxExactCount of the words exactly.
func (s *textMatcher) needsWholeWords(body []byte, maxExactCount int) bool {
	m := &s.words
	_, isMatch := m.match.Evaluate(&m.WordQuery)
	switch {
	case maxExactCount == 0, isMatch && m.Weight == 0:
		return false
	case m.match.CountExactWords() < maxExactCount:
		return true
	default:
		return m.Weight > 0 && s.analyzer.MayRaiseCloseness(&m.WordQuery, &m.match, body)
	}
}

// computeBonus returns the part of the bonus for the last record that matchesWords has accepted.
func (m *wordMatcher) computeBonus() float64 {
	return float64(m.Weight * m.quality) // The conversion forbids a fused multiply-add.
}

// mayMatchEntry reports false only if the memtable entry with sequence, whose base score is at most bound, cannot enter the result.
func (s *rowEvaluator) mayMatchEntry(sequence ranking.Sequence, bound float64) bool {
	m, words := &s.words, s.view.FindWords(sequence)
	if s.timer.chargeTime(entryWordsNanoseconds + len(m.Words)*probeNanoseconds) {
		return false
	}
	spareCount := len(m.Words) - m.findMinMatches(s.computeMinQuality(bound+s.sources.maxBoost))
	for index := 0; index < len(m.Words) && spareCount >= 0; index++ {
		spareCount -= toInt(!words.MayMatch(&m.Words[index], &m.expansions[index].exactSignature))
	}
	return spareCount >= 0
}

// expandPrefix returns the expansion of the word at index, with its prefixKeys.
func (s *textMatcher) expandPrefix(index int) *expansion {
	word, expanded := &s.words.Words[index], &s.words.expansions[index]
	if expanded.hasPrefixes {
		return expanded
	}
	expanded.hasPrefixes = true
	if text.CutPrefix(word.Spelling, entity.MaxIndexedPrefix+1) == nil {
		expanded.prefixKeys, expanded.prefixKind = append(expanded.prefixKeys, entity.PrefixKey(s.store.Secret, word.Spelling)), prefixIndexed
		return expanded
	}
	isComplete := s.view.Vocabulary.VisitCompletions(word.Spelling, maxCompletions, func(spelling []byte) {
		expanded.prefixKeys = append(expanded.prefixKeys, entity.WordKey(s.store.Secret, spelling))
	})
	s.timer.chargeTime(len(expanded.prefixKeys) * lookupNanoseconds)
	if !isComplete {
		key := entity.PrefixKey(s.store.Secret, text.CutPrefix(word.Spelling, entity.MaxIndexedPrefix))
		expanded.prefixKeys, expanded.prefixKind = append(expanded.prefixKeys, key), prefixCut
	}
	return expanded
}

// expandTypos returns the typoKeys of the word at index.
func (s *textMatcher) expandTypos(index int) []uint64 {
	expanded := &s.words.expansions[index]
	if !expanded.hasTypos {
		s.words.typoFinder.VisitTypos(s.view.Vocabulary, &s.words.Words[index], s.timer.chargeTime, func(spelling []byte) {
			expanded.typoKeys = append(expanded.typoKeys, entity.WordKey(s.store.Secret, spelling))
		})
		expanded.hasTypos = true
	}
	return expanded.typoKeys
}
