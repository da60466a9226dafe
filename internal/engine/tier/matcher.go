package tier

import (
	"math"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/model/query"
)

// nodeRule is a storage node's state of one rule.
type nodeRule struct {
	id   uint64
	plan query.Plan
	// requestedBytes is the size that the copy asks for, and loadedBytes the one that bound results from.
	requestedBytes, loadedBytes int
	// nextBound replaces bound when the rule's load ends. Without a load it is unknownTail.
	bound, nextBound bound
	profile          *profileScore
	meanEntityBytes  int // Of the last load. It sets the limit of the next one's search.

	// Since the last load began:
	loadedAt     time.Time
	changeCount  int // The value of ruleMatcher.changeCount then.
	removalCount int // The value of ruleMatcher.removalCount then.
	addedBytes   int // The size of the entities that have passed the bound.
	// isUrgent is set until a general rule is loaded for a subscription that replaces a source. No other node is loading, so it takes the region's steps, without pauses.
	isUrgent bool
}

func (r *nodeRule) isGeneral() bool { return len(r.plan.Filters) == 0 && len(r.plan.Text) == 0 }

// profileScore is shared by the rules of one rank profile.
type profileScore struct {
	ranking.Scorer
	score float64 // Of the row that was last passed to findRules.
	// No rule needs an entity below minScore, and no rule with terms one below minTermScore.
	minScore, minTermScore float64
}

// ruleMatcher finds the rules that need an entity.
type ruleMatcher struct {
	rules        []*nodeRule
	changeCount  int // The writes that the selection has seen.
	removalCount int // The members that have left the index, as expired ones do.

	// These are derived from the rules that have a bound. isCompiled is cleared when one is lowered.
	isCompiled bool
	trie       termTrie[*nodeRule]
	profiles   []*profileScore
	hasText    bool

	// These are valid from prepareMatcher until the epoch ends.
	store  *entity.Store
	layout *entity.Layout
	row    entity.Row

	terms        entity.Terms
	matchedRules []*nodeRule // The last result of findRules.
}

func (m *ruleMatcher) prepareMatcher(store *entity.Store) {
	m.store, m.layout = store, store.Layout()
	m.layout.ResizeRow(&m.row)
}

// readRow reports whether the entity is still in its slot. It uses the newest layout, so that it reads no op in part.
func (m *ruleMatcher) readRow(location entity.Location) bool {
	for {
		exists := m.layout.ReadRow(location.Slot, &m.row)
		if m.layout == m.store.Layout() {
			return exists && m.row.IDKey == location.IDKey
		}
		m.prepareMatcher(m.store)
	}
}

func (m *ruleMatcher) compileRules() {
	m.isCompiled, m.trie, m.profiles, m.hasText = true, termTrie[*nodeRule]{}, nil, false
	var parser termParser
	for _, rule := range m.rules {
		minScore := min(rule.bound.score, rule.nextBound.score)
		if minScore == unknownTail.score {
			continue // No search has validated its fields yet.
		}
		terms := parser.appendRequiredTerms(nil, &rule.plan, m.layout.Fields, m.layout.Secret())
		m.trie.insert(terms, rule)
		m.hasText = m.hasText || len(parser.text.Terms) > 0
		rule.profile = m.ensureProfile(rule)
		rule.profile.minScore = min(rule.profile.minScore, minScore)
		if len(terms) > 0 {
			rule.profile.minTermScore = min(rule.profile.minTermScore, minScore)
		}
	}
}

func (m *ruleMatcher) ensureProfile(rule *nodeRule) *profileScore {
	definition := &rule.plan.Profile
	for _, profile := range m.profiles {
		if profile.Profile.Name == definition.Name && profile.Profile.Version == definition.Version {
			return profile
		}
	}
	added := &profileScore{Scorer: ranking.NewScorer(definition, m.layout.Fields), minScore: math.Inf(1), minTermScore: math.Inf(1)}
	m.profiles = append(m.profiles, added)
	return added
}

// findRules returns the rules that the entity in row matches, and whose bound or next bound it precedes.
func (m *ruleMatcher) findRules() []*nodeRule {
	if !m.isCompiled {
		m.compileRules()
	}
	mayMatch, needsTerms := false, false
	for _, profile := range m.profiles {
		profile.score = profile.Score(profile.Sum(m.row.Words), &m.row)
		mayMatch, needsTerms = mayMatch || profile.score >= profile.minScore, needsTerms || profile.score >= profile.minTermScore
	}
	m.matchedRules, m.terms.Keys = m.matchedRules[:0], m.terms.Keys[:0]
	if !mayMatch {
		return nil
	}
	record := m.store.Record(m.row.Record)
	switch {
	case needsTerms && m.row.Record.IsLarge() && estimateSize(record) > maxEntityBytes:
		// Reading its terms for each write would cost too much, so it counts as a match of every rule.
		m.matchedRules = append(m.matchedRules, m.rules...)
	case needsTerms:
		m.extractTerms(record)
		fallthrough
	default:
		m.matchedRules = m.trie.appendSubsets(m.matchedRules, m.terms.Keys)
	}
	m.matchedRules = slices.DeleteFunc(m.matchedRules, func(rule *nodeRule) bool {
		return rule.profile == nil || !(rule.bound.follows(rule.profile.score, record.ID()) || rule.nextBound.follows(rule.profile.score, record.ID()))
	})
	return m.matchedRules
}

func (m *ruleMatcher) extractTerms(record entity.Record) {
	if m.hasText {
		m.layout.ExtractTerms(&m.terms, m.row.Words, record)
	}
	for index := 0; index < len(m.layout.Fields) && !m.hasText; index++ {
		if field, start := &m.layout.Fields[index], len(m.terms.Keys); field.HasTerms() {
			m.terms.Keys = field.AppendKeys(m.terms.Keys, m.row.Words, record)
			for position, key := range m.terms.Keys[start:] {
				m.terms.Keys[start+position] = entity.TermKey(field.ID, key)
			}
		}
	}
	slices.Sort(m.terms.Keys)
	m.terms.Keys = slices.Compact(m.terms.Keys)
}
