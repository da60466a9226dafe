package tier

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

const (
	// A rule is added, or grows by growthFactor, once minMissCount unproven queries have asked for it within one window.
	minMissCount = 4
	growthFactor = 4
	// The window of specific rules is longer, because most searches that repeat at all do so every few seconds or less.
	generalMissWindow, specificMissWindow = 10 * time.Second, 30 * time.Second
	// A window also ends once maxWindowMisses distinct rules have been asked for, which take about 1 MiB.
	maxWindowMisses = 1 << 15
	// A query asks for a rule for each key of its sources and filters, if it has at most maxDemandedKeys.
	maxDemandedKeys = 16

	// The sizes of rules are these parts of CopyOptions.SizeBytes. A general rule has no terms.
	initialGeneralDivisor  = 20
	initialSpecificDivisor = 2048
	maxSpecificDivisor     = 32
	specificShareDivisor   = 4 // All specific rules together. The general rules share the rest.

	// A rule is removed after ruleTimeout without use. If another needs its memory, the rules of a collection are
	// removed after replacementTimeout, and a specific rule after the window in which it could be earned again.
	ruleTimeout                = 2 * time.Minute
	replacementTimeout         = 10 * time.Second
	specificReplacementTimeout = specificMissWindow
)

// profileKey identifies a definition of a rank profile.
type profileKey struct {
	collection schema.CollectionID
	name       string
	version    uint64
}

func newProfileKey(plan *query.Plan) profileKey {
	return profileKey{plan.Collection, plan.Profile.Name, plan.Profile.Version}
}

// rule is a router's state of one rule. Copy.mutex guards sizeBytes and usedAt.
type rule struct {
	ruleDefinition
	profile profileKey
	terms   []uint64
	// phrases is the rule's text if its terms do not decide a match. The rule then bounds only queries with that text.
	phrases string
	isUsed  atomic.Bool // Since the last ExpireRules.
	usedAt  time.Time
}

func (r *rule) isGeneral() bool { return len(r.terms) == 0 }

func (r *rule) markUsed() {
	if !r.isUsed.Load() {
		r.isUsed.Store(true)
	}
}

// indexedRule is a rule with its index in the demand.rules from which a trie was built.
type indexedRule struct {
	*rule
	index int
}

// demand holds the rules, and the counts from which they arise.
type demand struct {
	// Invariant: each profile that has a rule has exactly one general rule.
	rules        []*rule
	tries        map[profileKey]*termTrie[indexedRule] // Immutable.
	rulesByPlan  map[string]*rule
	rulesVersion uint64
	// indexOverheadBytes is the part of the general rules' share that the indexes took when the rules last changed.
	indexOverheadBytes int

	generalMisses, specificMisses missCounter
	encodedPlan                   []byte
}

// missCounter counts the demands for each rule within a window of time. The zero value is ready.
type missCounter struct {
	counts      map[uint64]uint8 // By the hash of a rule's plan.
	windowStart time.Time
}

// recordMiss reports whether it is the last of minMissCount demands for the rule with encodedPlan.
func (m *missCounter) recordMiss(encodedPlan []byte, window time.Duration, now time.Time) (isDue bool) {
	if m.counts == nil {
		m.counts = map[uint64]uint8{}
	}
	if len(m.counts) >= maxWindowMisses || now.Sub(m.windowStart) > window {
		clear(m.counts)
		m.windowStart = now
	}
	hash := xxhash.Sum64(encodedPlan)
	count := (m.counts[hash] + 1) % minMissCount
	m.counts[hash] = count
	return count == 0
}

func sumSizes(rules []*rule) (sizeBytes int) {
	for _, r := range rules {
		sizeBytes += r.sizeBytes
	}
	return sizeBytes
}

// RecordOutcome reports whether the copy proved all shards that it searched. Failures decide what it loads.
func (s *Search) RecordOutcome(isProven bool, now time.Time) {
	s.proofRate.recordOutcome(isProven, s.yieldCount)
	if !isProven {
		s.recordMisses(now)
	} else if s.shouldGrowForEstimate() {
		s.copy.recordGeneralMiss(s.plan, now)
	}
}

// recordMisses asks for the rules that might have proven the page.
func (s *Search) recordMisses(now time.Time) {
	c := s.copy
	c.mutex.Lock()
	defer c.mutex.Unlock()
	demanded := query.Plan{Collection: s.plan.Collection, Profile: s.plan.Profile}
	// A general rule serves every query of its profile, so others arise only once it cannot grow.
	if mayGrow := c.recordMiss(&demanded, now); mayGrow {
		return
	}
	var alternatives []*query.Condition
	for index := range s.plan.Filters {
		if filter := &s.plan.Filters[index]; isSingleTerm(filter, s.fields) {
			demanded.Filters = append(demanded.Filters, *filter)
		} else if hasTerms(filter, s.fields) {
			alternatives = append(alternatives, filter)
		}
	}
	demanded.Text = s.plan.GetRequiredText()
	if len(s.requiredTerms) > 0 && c.recordMiss(&demanded, now) {
		return
	}
	for index := range s.plan.Sources {
		if source := &s.plan.Sources[index].Condition; hasTerms(source, s.fields) {
			alternatives = append(alternatives, source)
		}
	}
	s.recordKeyMisses(demanded, alternatives, now)
}

// recordKeyMisses asks for a rule for each key of conditions, together with the terms of base.
func (s *Search) recordKeyMisses(base query.Plan, conditions []*query.Condition, now time.Time) {
	keyCount := 0
	for _, condition := range conditions {
		keyCount += s.scope.ResolveKeys(condition).Len()
	}
	if keyCount > maxDemandedKeys {
		return
	}
	for _, condition := range conditions {
		for key := range slices.Chunk(s.scope.ResolveKeys(condition), 8) {
			demanded := base
			demanded.Filters = append(base.Filters, query.Condition{Operator: query.OperatorIn, Field: condition.Field, Keys: key})
			s.copy.recordMiss(&demanded, now)
		}
	}
}

func (c *Copy) recordGeneralMiss(plan *query.Plan, now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.recordMiss(&query.Plan{Collection: plan.Collection, Profile: plan.Profile}, now)
}

// recordMiss counts one demand for the rule with plan, and reports whether that rule is absent or below its largest size.
func (c *Copy) recordMiss(plan *query.Plan, now time.Time) (mayGrow bool) {
	c.encodedPlan = plan.AppendTo(c.encodedPlan[:0])
	known := c.rulesByPlan[string(c.encodedPlan)]
	if known != nil && known.sizeBytes >= c.getMaxSize(known) {
		return false
	}
	misses, window := &c.specificMisses, specificMissWindow
	if len(plan.Filters) == 0 && len(plan.Text) == 0 {
		misses, window = &c.generalMisses, generalMissWindow
	}
	switch {
	case !misses.recordMiss(c.encodedPlan, window, now):
	case known == nil:
		c.addRule(plan, now)
	case c.isLoaded(known, now):
		c.resizeRule(known, known.sizeBytes*growthFactor, now)
	}
	return true
}

func (c *Copy) getMaxSize(r *rule) int {
	if r.isGeneral() {
		return (c.SizeBytes - c.SizeBytes/specificShareDivisor - c.indexOverheadBytes) / max(len(c.tries), 1)
	}
	return c.SizeBytes / maxSpecificDivisor
}

// isLoaded reports whether most nodes have sent the rule at its present size.
func (c *Copy) isLoaded(r *rule, now time.Time) bool {
	loadedCount := 0
	for _, follower := range c.followers {
		if follower.published.isUsable(now) && follower.published.bounds[r.id].sizeBytes == r.sizeBytes {
			loadedCount++
		}
	}
	return 4*loadedCount > 3*len(c.followers)
}

func (c *Copy) addRule(plan *query.Plan, now time.Time) {
	if !c.makeRoomForIndex(plan.Collection, now) || c.ensureIndex(plan.Collection) != nil {
		return
	}
	var parser termParser
	copied := c.collections.Load().indexes[plan.Collection]
	added := &rule{
		ruleDefinition: ruleDefinition{id: c.rulesVersion + 1, plan: slices.Clone(c.encodedPlan)}, profile: newProfileKey(plan),
		terms: parser.appendRequiredTerms(nil, plan, copied.Fields(), copied.Hasher().Secret),
	}
	if parser.text.NeedsVerification() {
		added.phrases = string(plan.Text)
	}
	sizeBytes := c.SizeBytes / initialSpecificDivisor
	if added.isGeneral() {
		sizeBytes = c.SizeBytes / initialGeneralDivisor
	}
	if hasGeneral := c.tries[added.profile] != nil; hasGeneral != added.isGeneral() && c.resizeRule(added, max(sizeBytes, 1), now) {
		c.setRules(append(c.rules, added))
	}
}

// resizeRule reports whether the memory was available, after the removal of specific rules that are not in use.
func (c *Copy) resizeRule(resized *rule, sizeBytes int, now time.Time) bool {
	sizeBytes, resized.usedAt = min(sizeBytes, c.getMaxSize(resized)), now
	hasCapacity := func() bool {
		specific := slices.DeleteFunc(slices.Clone(c.rules), (*rule).isGeneral)
		if resized.isGeneral() {
			return len(c.rules) < maxRules
		}
		return len(c.rules) < maxRules-schema.MaxProfiles && sumSizes(specific)+sizeBytes-resized.sizeBytes <= c.SizeBytes/specificShareDivisor
	}
	if !hasCapacity() {
		c.removeRules(func(r *rule) bool { return !r.isGeneral() && now.Sub(r.usedAt) > specificReplacementTimeout })
	}
	if !hasCapacity() {
		return false
	}
	resized.sizeBytes = sizeBytes
	c.rulesVersion++
	return true
}

func (c *Copy) removeRules(shouldRemove func(*rule) bool) {
	if slices.ContainsFunc(c.rules, shouldRemove) {
		c.generation.Add(1) // The nodes will evict entities on which earlier views rely.
		c.setRules(slices.DeleteFunc(c.rules, shouldRemove))
	}
}

func (c *Copy) setRules(rules []*rule) {
	c.rules, c.tries = rules, map[profileKey]*termTrie[indexedRule]{}
	c.rulesByPlan = make(map[string]*rule, len(rules))
	for index, r := range rules {
		c.rulesByPlan[string(r.plan)] = r
		if c.tries[r.profile] == nil {
			c.tries[r.profile] = new(termTrie[indexedRule])
		}
		c.tries[r.profile].insert(r.terms, indexedRule{r, index})
	}
	c.indexOverheadBytes = min(c.collections.Load().measureIndexOverhead(nil), c.SizeBytes/indexShareDivisor)
	for _, r := range rules {
		r.sizeBytes = min(r.sizeBytes, c.getMaxSize(r))
	}
	c.rulesVersion++
	c.view.Store(nil)
}

// ExpireRules removes the rules that no query uses, and reports whether any remain. The driver calls it
// about every 100 ms, and has a Follower for each shard only while it returns true.
func (c *Copy) ExpireRules(now time.Time) (hasRules bool) {
	hasRules = c.removeUnusedRules(now)
	for _, dropped := range c.dropUnusedIndexes() {
		dropped.Close()
	}
	return hasRules
}

func (c *Copy) removeUnusedRules(now time.Time) (hasRules bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, r := range c.rules {
		if r.isUsed.Swap(false) {
			r.usedAt = now
		}
	}
	c.removeRules(func(r *rule) bool {
		return now.Sub(r.usedAt) > ruleTimeout || now.Sub(c.tries[r.profile].values[0].usedAt) > ruleTimeout
	})
	return len(c.rules) > 0
}
