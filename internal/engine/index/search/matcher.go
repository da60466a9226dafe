package search

import (
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/engine/text"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// sourceMatcher finds all sources of a composed plan that an entity matches. A position is an index in BoostBounds.Order.
type sourceMatcher struct {
	query.BoostBounds
	sourceSet                    // Holds the sources with a field that can affect a hit, by descending position.
	positions       []int        // Of sourceSet.conditions.
	testedPositions []int        // Of the catch-all and text sources, which no key leads to.
	texts           []text.Query // By position.
	sourcesPerKey   []int        // For each of sourceSet.fields, the number of sources that one key can add to a boost.
	// testedBoost bounds the sum of the boosts of testedPositions, and the rounding errors of any sum.
	testedBoost float64
	matches     []int
	// For the positions that a sourceMask holds.
	catchAllMask sourceMask
	maskBoosts   [maxMaskedSources]float64
	weightedSources
}

func (s *sourceClassifier) getSource(position int) *query.Source {
	return &s.plan.Sources[s.matcher.Order[position]]
}

func (s *sourceClassifier) resolveSource(position int, boost float64) condition {
	resolved := s.resolveCondition(&s.getSource(position).Condition, boost)
	if resolved.operator == query.OperatorText {
		resolved.text = &s.matcher.texts[position]
	}
	return resolved
}

func (s *sourceClassifier) prepareMatcher() {
	m := &s.matcher
	m.Compute(s.plan, s.scope, s.valueCounts)
	m.conditions, m.positions, m.testedPositions, m.testedBoost = m.conditions[:0], m.positions[:0], m.testedPositions[:0], 0
	m.texts = slices.Grow(m.texts[:0], len(m.Order))[:len(m.Order)]
	m.catchAllMask, m.weightedSources = 0, weightedSources{hasWeights: s.plan.HasWeightedSource()}
	for position, index := range slices.Backward(m.Order) {
		source := &s.plan.Sources[index]
		isUnneeded := !s.needsAllSources() && math.IsInf(m.BySource[index], -1)
		if isUnneeded ||
			(source.Operator == query.OperatorIn && len(s.scope.ResolveKeys(&source.Condition)) == 0) {
			continue
		}
		m.testedBoost += math.Abs(source.Boost) * 0x1p-40
		if position < maxMaskedSources {
			m.maskBoosts[position] = source.Boost
			m.weightedMask |= sourceMask(toInt(source.IsWeighted)) << position
		}
		switch source.Operator {
		case query.OperatorAll:
			m.catchAllMask |= 1 << position
			m.testedPositions, m.testedBoost = append(m.testedPositions, position), m.testedBoost+source.Boost
			continue
		case query.OperatorText:
			m.testedPositions, m.testedBoost = append(m.testedPositions, position), m.testedBoost+max(source.Boost, 0)
			s.analyzer.ParseQuery(s.store.Secret, &m.texts[position], source.Text)
		}
		m.conditions, m.positions = append(m.conditions, s.resolveSource(position, max(source.Boost, 0))), append(m.positions, position)
	}
	m.prepareFields()
	m.sourcesPerKey = m.sourcesPerKey[:0]
	for _, field := range m.fields {
		count := 1
		if s.needsAllSources() {
			count = m.CountSourcesPerKey(s.plan, s.scope, field.ID)
		}
		m.sourcesPerKey = append(m.sourcesPerKey, count)
	}
}

// classifyRow sets the source and the boost of a row, unless the head has. It returns the result of the row's group.
func (s *sourceClassifier) classifyRow(row *scoredRow) *topHits {
	if row.template == nil {
		record := s.store.Record(row.Record)
		matches := s.findSources(row.Words, record)
		if len(matches) == 0 {
			row.boost = math.Inf(-1)
			return &s.top
		}
		row.sourcePosition, row.boost = uint16(matches[0]), s.computeRowBoost(matches, row.Words, record)
		row.tag.ValueKey = 0
	}
	group := &s.groups[s.getSource(int(row.sourcePosition)).Group]
	if group.top.limit == 0 {
		row.boost = math.Inf(-1)
	}
	row.tag.Group, row.tag.Omissions, row.valueRank = group.index, 0, 0
	return &group.top
}

// findSources returns the ascending positions of the sources that an entity matches. Unless needsAllSources holds,
// it may leave out any but the first. The result is valid until the next call.
func (s *sourceClassifier) findSources(words []uint64, record entity.Record) []int {
	m := &s.matcher
	m.assignLevels()
	m.matches = m.matches[:0]
	for index := range m.fields {
		if field := &m.fields[index]; field.Type != schema.TypeText {
			s.keys = field.AppendKeys(s.keys[:0], words, record)
			for _, key := range s.keys {
				s.timer.chargeTime(m.matchKey(field, key, m.sourcesPerKey[index]) * postingNanoseconds)
			}
		}
	}
	for _, position := range m.testedPositions {
		if source := s.getSource(position); source.Operator == query.OperatorAll || s.containsText(record, source.Field, &m.texts[position]) {
			m.matches = append(m.matches, position)
		}
	}
	slices.Sort(m.matches)
	return slices.Compact(m.matches)
}

// matchKey adds the first maxCount sources that list key to matches. It returns the number of sources that it tested.
func (m *sourceMatcher) matchKey(field *sourceField, key uint64, maxCount int) (testCount int) {
	level := int(m.levels[field.findIndex(key)])
	if level == maxLevel {
		level = len(m.conditions)
	}
	for index := level - 1; index >= 0 && maxCount > 0; index-- {
		testCount++
		if source := &m.conditions[index]; source.field == field.Field && source.keys.Contains(key) {
			m.matches, maxCount = append(m.matches, m.positions[index]), maxCount-1
		}
	}
	return testCount
}

func (s *textMatcher) containsText(record entity.Record, field schema.FieldID, words *text.Query) bool {
	body, present := record.Body(&s.layout.Fields[field])
	if !present {
		return len(words.Terms) == 0
	}
	analyzer := s.acquireAnalyzer(len(body))
	defer s.releaseAnalyzer(analyzer)
	return !s.timer.hasExpired && analyzer.Matches(words, body)
}

// lowerSummedBounds lowers the bounds of candidates to the sum of the boosts that the columns of their segments allow.
func (s *traverser) lowerSummedBounds(candidates []candidate) {
	m := &s.matcher
	m.assignLevels()
	s.timer.chargeTime(len(candidates) * columnNanoseconds)
	for index := range candidates {
		lowered := &candidates[index]
		if target := s.getCursor(*lowered).segment; target != nil && s.getCursor(*lowered).sums == nil && m.hasColumns(&target.Columns) {
			lowered.bound = min(lowered.bound, target.Bound(lowered.rank)+m.sumColumnBoosts(&target.Columns, lowered.rank))
		}
	}
}

func (m *sourceMatcher) sumColumnBoosts(columns *ranking.Columns, rank uint32) float64 {
	sum := m.testedBoost
	for index := range m.fields {
		field, fieldSum := &m.fields[index], 0.0
		column := &columns.Terms[field.ID]
		hashes := column.Hashes.Items[int(rank)*column.Width:][:column.Width]
		if hashes[0] == ranking.OverflowHash {
			return math.Inf(1)
		}
		for _, hash := range hashes {
			fieldSum += m.boosts[m.levels[hash&field.mask|field.offset]]
		}
		sum += fieldSum * float64(m.sourcesPerKey[index])
	}
	return sum
}

// queueTextSource is queueSource for a source with text. Its cursor reads the ranks that have all terms in any text field.
func (s *segmentPlanner) queueTextSource(plan *segmentPlan, source *condition) bool {
	if plan.segment.LacksWords {
		s.hasMetWordless = true
		return false
	}
	s.terms = s.terms[:0]
	for _, key := range source.text.Terms {
		if slices.Contains(s.text.Terms, key) { // The plan has its clause.
			continue
		}
		s.timer.chargeTime(lookupNanoseconds)
		term := plan.segment.FindTerm(entity.TermKey(entity.TextField, key))
		if term == nil {
			return true
		}
		s.terms = append(s.terms, term)
		if plan.segment.CountRanks(term) < plan.segment.CountRanks(s.terms[0]) {
			s.terms[0], s.terms[len(s.terms)-1] = term, s.terms[0]
		}
	}
	if len(s.terms) == 0 {
		return false
	}
	added := task{plan: plan, term: s.terms[0], boost: source.boost}
	added.cursor = s.openCursor(&added)
	added.cursor.clauses = slices.Clip(added.cursor.clauses)
	for _, term := range s.terms[1:] {
		word := s.newClause(false)
		word.lists = append(word.lists, plan.segment.List(term))
		word.finish(int(plan.rankCount))
		added.cursor.clauses = append(added.cursor.clauses, word)
	}
	s.queueTask(added, added.cursor.nextRank)
	return true
}
