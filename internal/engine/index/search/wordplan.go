package search

import (
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/segment"
	"github.com/feeddb/feeddb/internal/engine/text"
)

// wordPlan is the part of a segmentPlan for a query.TextMatch.
type wordPlan struct {
	limits     qualityLimits // For which the plan was made.
	isIndexed  bool          // The segment has the terms and the vocabulary of the query's fuzzy fields.
	hasLengths bool          // It has the terms of entity.LengthKey.
	// listsProveWords is set if every rank has the sure words exactly, and each of words whose exact list it is in.
	listsProveWords bool
	words           []wordLists // Of the words that any rank matches, except those that textMatcher.text requires.
	// sureCount is the number of the other words that every rank of the plan may match.
	sureCount int
	// minListedCount is the number of words that a rank needs besides the sure ones.
	minListedCount int
	// minPenalty is the lowest sum of penalties of a rank that matches all words.
	minPenalty  int
	lengthLists [len(entity.LengthClasses)]*clause // Filled on demand.
	scan        wordScan
}

// wordLists holds, for each way in which a word can match, the ranks for which it may do so in this or a better way. An empty clause is nil.
// The lists of all start with those of prefix.
type wordLists struct {
	exact, prefix, all *clause
	index              int // In WordQuery.Words.
}

// getLists returns the lists that add the ranks with penalty, which is at most one edit.
func (w *wordLists) getLists(penalty text.Penalty) []segment.List {
	switch {
	case penalty == text.PenaltyExact && w.exact != nil:
		return w.exact.lists
	case penalty == text.PenaltyPrefix && w.prefix != nil && w.prefix != w.exact:
		return w.prefix.lists
	case penalty == text.PenaltyOneEdit && w.prefix == nil:
		return w.all.lists
	case penalty == text.PenaltyOneEdit:
		return w.all.lists[len(w.prefix.lists):]
	}
	return nil
}

// findMinPenalty returns the lowest penalty that the word has for any rank.
func (w *wordLists) findMinPenalty() text.Penalty {
	switch {
	case w.exact != nil:
		return text.PenaltyExact
	case w.prefix != nil:
		return text.PenaltyPrefix
	}
	return text.PenaltyOneEdit
}

// planWords follows the clauses of the required terms. It adds those of the other words, and reports whether anything can still match.
func (s *segmentPlanner) planWords(plan *segmentPlan) bool {
	m, words := &s.words, s.words.plans.allocate()
	minQuality := s.computeMinQuality(plan.segment.Bound(plan.firstRank) + s.sources.maxBoost)
	*words = wordPlan{
		words: words.words[:0], scan: words.scan,
		isIndexed: plan.segment.FuzzyFields.ContainsAll(m.FuzzyFields), hasLengths: len(plan.segment.FuzzyFields) > 0,
	}
	words.listsProveWords = words.isIndexed && !slices.ContainsFunc(m.Words, needsText)
	plan.words = words
	minMatches := m.findMinMatches(minQuality)
	if !s.findExactLists(plan, minMatches) || !s.findInexactLists(plan, minQuality) {
		return false
	}
	if !s.areListsExact(words) {
		plan.pending |= checkText
	}
	words.minListedCount = minMatches - words.sureCount
	return !s.timer.hasExpired && s.planLengths(plan, minQuality) && s.addWordClauses(plan)
}

// findExactLists fills words, sureCount and minPenalty as far as whole words tell. It reports whether a rank may have minMatches words.
func (s *segmentPlanner) findExactLists(plan *segmentPlan, minMatches int) bool {
	m, words := &s.words, plan.words
	spareCount := len(m.Words) - minMatches
	for index := 0; index < len(m.Words) && spareCount >= 0; index++ {
		word, lists := &m.Words[index], wordLists{index: index}
		if m.RequiresExactly(word) || (word.IsFuzzy() && !words.isIndexed) {
			words.sureCount++
			continue
		}
		if list, isFound := s.findRarestList(plan, word.Terms); isFound {
			lists.exact = s.newClause(false)
			lists.exact.lists = append(lists.exact.lists, list)
		} else if !word.IsFuzzy() {
			spareCount--
			continue
		}
		words.words, words.minPenalty = append(words.words, lists), words.minPenalty+int(lists.estimateMinPenalty(word))
	}
	return spareCount >= 0
}

// estimateMinPenalty is findMinPenalty while only exact is known. It is never higher.
func (w *wordLists) estimateMinPenalty(word *text.Word) text.Penalty {
	if w.exact == nil && word.IsPrefix {
		return text.PenaltyPrefix
	}
	return w.findMinPenalty()
}

// findInexactLists completes words, minPenalty and limits. It reports whether a rank may have enough words for minQuality.
func (s *segmentPlanner) findInexactLists(plan *segmentPlan, minQuality float64) bool {
	m, words := &s.words, plan.words
	words.limits = m.findLimits(minQuality, words.minPenalty)
	if !words.mayHaveQuality(m, minQuality) {
		return false
	}
	unread, spareCount := words.words, words.sureCount+len(words.words)-words.limits.minMatches
	words.words, words.minPenalty = unread[:0], 0
	for index := 0; index < len(unread) && spareCount >= 0; index++ {
		lists := unread[index]
		s.uniteWordLists(plan, &lists, lists.estimateMinPenalty(&m.Words[lists.index])+words.limits.maxExtraPenalty)
		if lists.all != nil {
			words.words, words.minPenalty = append(words.words, lists), words.minPenalty+int(lists.findMinPenalty())
		} else {
			spareCount--
		}
	}
	return spareCount >= 0 && words.mayHaveQuality(m, minQuality)
}

// mayHaveQuality reports whether a rank that has all words of the plan with minPenalty can have minQuality.
func (w *wordPlan) mayHaveQuality(m *wordMatcher, minQuality float64) bool {
	return m.Quality(w.sureCount+len(w.words), w.minPenalty, 1) >= minQuality
}

// areListsExact reports whether the clauses of a plan prove a match, so that the search need not read any text.
func (s *segmentPlanner) areListsExact(plan *wordPlan) bool {
	m := &s.words
	for index := range m.Words {
		word := &m.Words[index]
		if needsText(*word) || m.expansions[index].prefixKind == prefixCut {
			return false
		}
		if word.IsFuzzy() && !(plan.isIndexed && m.hasOnlyFuzzyFields) {
			return false
		}
	}
	return m.Weight == 0
}

// needsText reports whether the list of word has entities that lack it.
func needsText(word text.Word) bool { return len(word.Terms) > 1 || word.NeedsVerification() }

// applyExactLists tells the kept row of a current entry at rank what the lists of whole words know of it.
func (s *segmentPlanner) applyExactLists(plan *segmentPlan, rank uint32, row *scoredRow) {
	m, words := &s.words, plan.words
	if words == nil || row.pending&checkText == 0 || m.hasOnlyFuzzyFields {
		return
	}
	exactCount := words.sureCount
	for index := range words.words {
		exactCount += toInt(words.words[index].exact.containsRank(plan, rank))
	}
	s.timer.chargeTime(len(words.words) * probeNanoseconds)
	row.inexactWordCount = uint16(len(m.Words) - exactCount)
	if m.Weight == 0 && words.listsProveWords && exactCount >= m.WordQuery.MinWords {
		row.pending &^= checkText
	}
}

// uniteWordLists adds the prefixes and typos to lists, unless their penalties exceed maxPenalty.
func (s *segmentPlanner) uniteWordLists(plan *segmentPlan, lists *wordLists, maxPenalty text.Penalty) {
	index := lists.index
	word := &s.words.Words[index]
	lists.prefix = lists.exact
	if word.IsPrefix && maxPenalty >= text.PenaltyPrefix {
		expanded, base := s.expandPrefix(index), lists.exact
		if s.words.hasOnlyFuzzyFields && len(word.Terms) == 1 {
			base = nil // The word is a prefix of itself.
		}
		lists.prefix = s.uniteLists(plan, base, expanded.prefixKeys)
	}
	lists.all = lists.prefix
	if word.MaxEdits > 0 && maxPenalty >= text.PenaltyOneEdit {
		lists.all = s.uniteLists(plan, lists.prefix, s.expandTypos(index))
	}
	for _, added := range [...]*clause{lists.exact, lists.prefix, lists.all} {
		if added != nil {
			added.firstWord, added.isOfWords = int(plan.firstRank/64), true
			added.finish(int(plan.rankCount))
		}
	}
}

// findRarestList returns the shortest list of terms, or false if the segment lacks one of them.
func (s *segmentPlanner) findRarestList(plan *segmentPlan, terms []uint64) (_ segment.List, isFound bool) {
	var rarest *segment.Term
	plan.lookupCount += len(terms)
	s.timer.chargeTime(len(terms) * cursorNanoseconds)
	for _, term := range terms {
		found := plan.segment.FindTerm(entity.TermKey(entity.TextField, term))
		if found == nil {
			return segment.List{}, false
		}
		if rarest == nil || plan.segment.CountRanks(found) < plan.segment.CountRanks(rarest) {
			rarest = found
		}
	}
	return plan.segment.List(rarest), true
}

// uniteLists returns a clause with the lists of base, which may be nil, and those of keys. It returns base if the segment has none of keys.
func (s *segmentPlanner) uniteLists(plan *segmentPlan, base *clause, keys []uint64) *clause {
	target := plan.segment
	s.terms, plan.lookupCount = s.terms[:0], plan.lookupCount+len(keys)
	for batch := range slices.Chunk(keys, maxBatchLength) {
		for _, key := range batch {
			target.PrefetchTerm(key)
		}
		for _, key := range batch {
			if term := target.FindTerm(key); term != nil {
				target.PrefetchList(term)
				s.terms = append(s.terms, term)
			}
		}
		s.timer.chargeTime(len(batch) * 2 * lookupNanoseconds)
	}
	if len(s.terms) == 0 {
		return base
	}
	union := s.newClause(false)
	if base != nil {
		union.lists = append(union.lists, base.lists...)
	}
	for _, term := range s.terms {
		union.lists = append(union.lists, target.List(term))
	}
	return union
}

// planLengths adds the clause of the texts that are short enough for minQuality, and reports whether anything can still match.
func (s *segmentPlanner) planLengths(plan *segmentPlan, minQuality float64) bool {
	m, words := &s.words, plan.words
	if words.limits.minMatches < len(m.Words) {
		return true
	}
	words.limits = m.findLimits(minQuality, words.minPenalty)
	if !words.hasLengths || words.limits.lengthClass == anyLength {
		return true
	}
	short := s.findLengthList(plan, words.limits.lengthClass)
	return short != nil && plan.addClause(short)
}

// findLengthList returns the ranks with a text of a class of entity.LengthClasses or shorter, or nil if there are none.
func (s *segmentPlanner) findLengthList(plan *segmentPlan, class int) *clause {
	known := &plan.words.lengthLists[class]
	if *known == nil {
		if *known = s.uniteLists(plan, nil, []uint64{entity.LengthKey(class)}); *known != nil {
			(*known).finish(int(plan.rankCount))
		}
	}
	return *known
}

// addWordClauses requires minListedCount of the plan's words, and reports whether anything can still match.
func (s *segmentPlanner) addWordClauses(plan *segmentPlan) bool {
	words, minCount := plan.words.words, plan.words.minListedCount
	switch {
	case minCount <= 0:
		return true
	case minCount == len(words):
		return !slices.ContainsFunc(words, func(lists wordLists) bool { return !plan.addClause(lists.all) })
	}
	quorum := s.newClause(false)
	for _, lists := range words {
		quorum.members = append(quorum.members, lists.all)
	}
	quorum.minMembers, quorum.counts, quorum.isOfWords = minCount, &s.words.quorumScratch, true
	return plan.addClause(quorum)
}
