package tier

import (
	"math"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/engine/index"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

const (
	// maxYields ends a search after about 4 ms. The storage nodes have more cores for it.
	maxYields     = 16
	yieldInterval = 250 * time.Microsecond
	maxHitsBytes  = 4 << 20
	maxAttempts   = 3
	// maxProvenKeys bounds the keys of a query's conditions. A proof looks up each of them without yielding.
	maxProvenKeys = 1 << 18
	// minBoundedNodes is the number of nodes from which minimum scores save them more than a search of the copy costs.
	minBoundedNodes = 24
)

// Search runs one query on a Copy. It is not safe for concurrent use. The zero value is ready for Begin, and can be reused.
type Search struct {
	// Yield, if not nil, is called by a long search about every yieldInterval.
	Yield func()
	// TimeLimit, if positive, ends a search before maxYields does.
	TimeLimit time.Duration

	copy         *Copy
	plan         *query.Plan
	excludeStale bool
	index        *index.Index
	fields       []entity.Field
	view         *view
	trie         *termTrie[indexedRule]
	termParser
	requiredTerms []uint64
	proofRate     *proofRate

	scope        query.Scope
	hits         query.Hits
	yieldCount   int
	tailEstimate tailEstimate

	terms        []uint64
	matchedRules []indexedRule
	boostBounds  query.BoostBounds // Of the tails, if hasBoostBounds is true.
}

// Begin prepares a query without ids. It returns the shards for which a search is worthwhile.
func (s *Search) Begin(c *Copy, plan *query.Plan, hasViewer, excludeStale bool, now time.Time) shard.Set {
	s.copy, s.plan, s.excludeStale = c, plan, excludeStale
	if plan.IncludesDeleted { // The copy has none.
		return shard.Set{}
	}
	if !s.openView(now) {
		c.recordGeneralMiss(plan, now)
		return shard.Set{}
	}
	known := c.collections.Load()
	s.index = known.indexes[plan.Collection]
	if s.index == nil || known.catalog.HasOtherCollection(plan.Collection, plan.ClearedVersion) { // The collection has just been deleted.
		return shard.Set{}
	}
	s.fields = s.index.Fields()
	s.requiredTerms = s.appendRequiredTerms(s.requiredTerms[:0], plan, s.fields, s.index.Hasher().Secret)
	general := s.trie.values[0]
	general.markUsed()
	s.proofRate = c.proofRates.findRate(plan, hasViewer)
	if !s.mayBoundCalls() && !s.proofRate.isWorthSearching(len(s.view.tails), hasViewer) {
		return shard.Set{}
	}
	shards := storageapi.SelectReadable(&s.view.coverage, excludeStale)
	for index := 0; index < len(s.view.tails) && s.view.getHighestBound(general) == unknownTail; index++ {
		if loading := &s.view.tails[index]; loading.getBound(general.id) == unknownTail {
			shards = shards.Subtract(loading.shards)
		}
	}
	return shards
}

// mayBoundCalls reports whether a search that proves nothing is still worth the minimum scores that it gives the groups.
// Those come from spare candidates, which a group has if values are capped and only its own cap ends it.
func (s *Search) mayBoundCalls() bool {
	caps, cappedCount := &s.plan.Caps, 0
	if caps.ValueHits == 0 || len(s.view.tails) < minBoundedNodes {
		return false
	}
	for _, maxHits := range caps.GroupHits[1:] {
		cappedCount += maxHits
	}
	return caps.CountGroups() > 2 && cappedCount == caps.PageLimit() && s.proofRate.hasShortFailures()
}

// openView reports whether the plan's profile has rules.
func (s *Search) openView(now time.Time) bool {
	s.view = s.copy.getView(now)
	s.trie = s.view.tries[newProfileKey(s.plan)]
	return s.trie != nil
}

// SearchShards returns the best hits that the copy holds of those of shards that it can serve, which coverage names.
// The hits are valid until the next call.
func (s *Search) SearchShards(shards shard.Set, lists []query.KeyList, limit int, now time.Time) (query.Hits, stream.Coverage) {
	if s.scope.Yield == nil {
		s.scope.Yield = s.yieldOrStop
	}
	s.yieldCount, s.tailEstimate = 0, tailEstimate{}
	keyCount := (&query.Scope{ViewerLists: lists}).CountKeys(s.plan)
	for attempt := 0; attempt < maxAttempts && keyCount <= maxProvenKeys && s.openView(now); attempt++ {
		if s.index != s.copy.collections.Load().indexes[s.plan.Collection] { // It was dropped since Begin, and the view may be of its successor.
			break
		}
		coverage := s.view.coverage
		coverage.Serving = storageapi.SelectReadable(&coverage, s.excludeStale).Intersect(shards)
		coverage.Stale = coverage.Stale.Intersect(coverage.Serving)
		if coverage.Stale.IsEmpty() {
			coverage.MaxLag = s.view.currentLag
		}
		coverage.MaxLag += max(now.Sub(s.view.createdAt), 0)
		s.scope = query.Scope{Shards: coverage.Serving, Limit: limit, ViewerLists: lists, MaxBytes: maxHitsBytes, Yield: s.scope.Yield}
		s.hits.Reset()
		s.setTailBound()
		if err := s.index.Search(s.plan, &s.scope, &s.hits); err != nil {
			s.proofRate.recordOutcome(false, s.yieldCount)
			break
		}
		if s.view.generation == s.copy.generation.Load() {
			if s.hasBoostBounds() {
				s.boostBounds.Compute(s.plan, &s.scope, s.view.getValueCounts(s.trie.values[0]))
			}
			s.adoptTailEstimate()
			return s.hits, coverage
		}
	}
	return query.Hits{}, stream.Coverage{}
}

// ListRemoteShards returns the shards that the copy followed in another region at the last SearchShards, which must have served some.
func (s *Search) ListRemoteShards() shard.Set { return s.view.remoteShards }

func (s *Search) yieldOrStop() {
	s.yieldCount++
	if s.yieldCount >= maxYields || (s.TimeLimit > 0 && time.Duration(s.yieldCount)*yieldInterval >= s.TimeLimit) {
		s.scope.Deadline = time.Unix(0, 1)
	} else if s.Yield != nil {
		s.Yield()
	}
}

// FindUnproven returns those of shards whose tail may hold a hit of group that precedes last, which is nil for a short page.
// shards must be among those of the last SearchShards.
func (s *Search) FindUnproven(shards shard.Set, group int, last *query.Hit) shard.Set {
	maxBonus := s.scope.ComputeMaxBonus(s.plan)
	return s.removeUnlikelyShards(s.findUnprovenWithBonus(shards, group, last, maxBonus), group, last, maxBonus)
}

// findUnprovenWithBonus is FindUnproven for a tail in which no bonus exceeds maxBonus.
func (s *Search) findUnprovenWithBonus(shards shard.Set, group int, last *query.Hit, maxBonus float64) (unproven shard.Set) {
	if last != nil && maxBonus != 0 {
		last = &query.Hit{Score: query.SubtractBonus(last.Score, maxBonus)}
	}
	maxBoost := s.findMaxBoost(group)
	shards = s.restrictByFilters(shards, last, maxBoost)
	if len(s.plan.Sources) == 0 {
		return shards
	}
	for index := 0; index < len(s.plan.Sources) && unproven != shards; index++ {
		if boost := s.getMaxBoost(index, group); !math.IsInf(boost, -1) {
			remaining := s.restrictByFilters(shards.Subtract(unproven), last, boost)
			unproven = unproven.Union(s.restrictByCondition(remaining, &s.plan.Sources[index].Condition, last, boost))
		}
	}
	return unproven
}

// getMaxBoost returns the highest boost of a tail entity of group that belongs to the source at index, or -Inf if there is none.
func (s *Search) getMaxBoost(index, group int) float64 {
	switch source := &s.plan.Sources[index]; {
	case source.Group != group:
		return math.Inf(-1)
	case s.hasBoostBounds():
		return s.boostBounds.BySource[index]
	default:
		return source.Boost
	}
}

func (s *Search) hasBoostBounds() bool { return s.plan.SumsBoosts || s.plan.Caps.IsSet() }

func (s *Search) findMaxBoost(group int) float64 {
	if len(s.plan.Sources) == 0 {
		return 0
	}
	maxBoost := math.Inf(-1)
	for index := range s.plan.Sources {
		maxBoost = max(maxBoost, s.getMaxBoost(index, group))
	}
	return maxBoost
}

// restrictByFilters returns those of shards whose tail may hold a match of the text and the filters that precedes last with boost.
func (s *Search) restrictByFilters(shards shard.Set, last *query.Hit, boost float64) shard.Set {
	shards = s.restrictByTerms(shards, s.requiredTerms, last, boost)
	for index := range s.plan.Filters {
		if filter := &s.plan.Filters[index]; !isSingleTerm(filter, s.fields) {
			shards = s.restrictByCondition(shards, filter, last, boost)
		}
	}
	return shards
}

// restrictByCondition is restrictByTerms for the entities that have the required terms and any one of a condition.
func (s *Search) restrictByCondition(shards shard.Set, condition *query.Condition, last *query.Hit, boost float64) (unproven shard.Set) {
	if !hasTerms(condition, s.fields) {
		return shards
	}
	keys := s.scope.ResolveKeys(condition)
	for index := 0; index < keys.Len() && unproven != shards; index++ {
		unproven = unproven.Union(s.restrictByTerms(shards, s.addRequiredTerms(condition, keys.At(index)), last, boost))
	}
	return unproven
}

// addRequiredTerms returns the required terms and that of one key. They are valid until the next call.
func (s *Search) addRequiredTerms(condition *query.Condition, key uint64) []uint64 {
	s.terms = append(append(s.terms[:0], s.requiredTerms...), entity.TermKey(condition.Field, key))
	slices.Sort(s.terms)
	return slices.Compact(s.terms)
}

// restrictByTerms returns those of shards for which no rule excludes that an entity of the tail with terms precedes last with boost.
func (s *Search) restrictByTerms(shards shard.Set, terms []uint64, last *query.Hit, boost float64) shard.Set {
	if shards.IsEmpty() {
		return shards
	}
	minScore := s.plan.Profile.MinScore()
	s.matchedRules = s.trie.appendSubsets(s.matchedRules[:0], terms)
	for _, rule := range s.matchedRules {
		if rule.phrases != "" && rule.phrases != string(s.plan.GetRequiredText()) {
			continue
		}
		if !s.view.getHighestBound(rule).mayPrecede(last, boost, minScore) {
			rule.markUsed()
			return shard.Set{}
		}
		for index := range s.view.tails {
			if proven := &s.view.tails[index]; !proven.getBound(rule.id).mayPrecede(last, boost, minScore) {
				shards = shards.Subtract(proven.shards)
			}
		}
	}
	return shards
}
