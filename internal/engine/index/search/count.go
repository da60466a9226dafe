package search

import (
	"math"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const (
	// sampledMatchCount is the size of the samples of all nodes together. It gives a standard error of 1.5%.
	sampledMatchCount    = 4500
	minSampledMatchCount = 256 // Of one node.
	// maxSampleRate is the rate from which a round tests all candidates. An estimate is then at least sampledMatchCount /
	// maxSampleRate, which is so far above api.MaxExactCount that chance cannot take a lower count there.
	maxSampleRate = 0.25
)

const _ = uint(sampledMatchCount/maxSampleRate - api.MaxExactCount*7/4)

// counter counts the matches of a plan, at a cost that does not grow with their number.
//
// A round finds each match with the probability rate. It is a search without a threshold or a limit, of which only a sample of the
// candidates is evaluated, so it matches exactly what a search does. The first round would find enough matches if all entities
// were one. Each further round raises the rate by what the last one lacked, and starts afresh. A few matches thus end at the rate 1.
type counter struct {
	*searcher
	random     *rand.Rand
	sources    []query.Source // Those of the plan, which the searcher tests as a filter.
	sampleSize int            // The matches that a round must find.

	// The current round.
	rate        float64
	matchCounts []int // By shard.
	matchCount  int
	batch       []candidate
}

var counterPool = sync.Pool{New: func() any {
	return &counter{searcher: new(searcher), random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
}}

// Count appends a query.Tally of plan, which is a result of query.Plan.IsolateCount, to hits.Report. The deadline is no error.
// order is any ranking of store, or nil. The caller is within an epoch of store, in which it obtained order.
func Count(store *entity.Store, order *ranking.Ranking, plan *query.Plan, scope *query.Scope, hits *query.Hits) error {
	c := counterPool.Get().(*counter)
	defer counterPool.Put(c)
	c.store, c.layout, c.ranking, c.plan, c.scope = store, store.Layout(), preferWordRanking(order), plan, scope
	if !c.hasPlanFields() {
		return query.ErrSchemaUnknown
	}
	sourceless := *plan
	sourceless.Sources, sourceless.SumsBoosts = nil, false
	c.plan, c.sources = &sourceless, plan.Sources
	c.sampleSize = max(sampledMatchCount*min(scope.Shards.Len(), plan.Counting.ShardCount)/plan.Counting.ShardCount, minSampledMatchCount)
	tally := c.runRounds(&hits.Candidates)
	hits.Report = tally.AppendTo(hits.Report)
	return nil
}

func (c *counter) runRounds(candidateCount *int) query.Tally {
	var previous query.Tally
	previousCount, scansCounters := 0, false
	c.rate = 1
	if !c.plan.HasIDs {
		c.raiseRate(int(c.store.SlotCount()))
	}
	for {
		c.runRound(scansCounters)
		*candidateCount += c.candidateCount
		switch {
		case c.timer.hasExpired && c.isUsableEstimate(previousCount, previous.SampleRate):
			return previous
		case c.timer.hasExpired && previousCount > c.matchCount:
			return query.Tally{MatchCounts: previous.MatchCounts}
		case c.timer.hasExpired:
			return query.Tally{MatchCounts: c.matchCounts}
		case c.rate == 1 || c.matchCount >= c.sampleSize:
			return query.Tally{SampleRate: c.rate, MatchCounts: c.matchCounts}
		}
		previous, previousCount = query.Tally{SampleRate: c.rate, MatchCounts: slices.Clone(c.matchCounts)}, c.matchCount
		c.raiseRate(c.matchCount + 1)
		scansCounters = scansCounters || c.isCounterScanCheaper(float64(c.candidateCount)*c.rate/previous.SampleRate)
	}
}

// raiseRate scales the rate, at which a round finds matchCount matches, so that the next one finds a few more than it needs.
func (c *counter) raiseRate(matchCount int) {
	if c.rate *= 1.25 * float64(c.sampleSize) / float64(max(matchCount, 1)); c.rate >= maxSampleRate {
		c.rate = 1
	}
}

// isUsableEstimate reports whether a sample that is too small is still better than a lower bound. Its error is at most twice as large.
func (c *counter) isUsableEstimate(matchCount int, rate float64) bool {
	return 4*matchCount >= c.sampleSize && float64(matchCount) >= rate*float64(c.sampleSize)/maxSampleRate
}

// isCounterScanCheaper compares a round over the bitmaps of the counters with one that evaluates candidateCount rows.
func (c *counter) isCounterScanCheaper(candidateCount float64) bool {
	if c.counters.selector.IsEmpty() {
		return false
	}
	return float64(c.counters.estimateScan(c.store, 1+c.rate*candidateNanoseconds)) < candidateCount*candidateNanoseconds
}

func (c *counter) runRound(scansCounters bool) {
	c.matchCounts, c.matchCount = append(c.matchCounts[:0], make([]int, c.store.ShardCount)...), 0
	if !c.prepareSearch(c.sampleSize) || !c.addSourceFilter(c.sources) {
		return
	}
	c.maxBonus = 0 // No score matters.
	c.top.reset(c.store, math.MaxInt32, math.Inf(-1), 0)
	c.top.sortsInBulk = true
	picker := c.newPicker(c.rate)
	switch {
	case c.plan.HasIDs:
		c.searchIDs()
	case scansCounters:
		c.visitCounterSlots(func(slots []entity.Slot) {
			c.timer.chargeTime(len(slots))
			for index := range picker.pick(len(slots)) {
				c.sampleSlot(slots[index])
			}
		})
	case c.ranking != nil:
		c.sampleRanking()
	default:
		for slot := range picker.pick(int(c.store.SlotCount())) {
			c.sampleSlot(entity.Slot(slot))
		}
	}
	c.evaluateSlots()
	c.tallyHits()
}

func (c *counter) sampleSlot(slot entity.Slot) {
	if c.addSlot(slot); len(c.slots) == 0 {
		c.tallyHits()
	}
}

// tallyHits counts and discards the hits so far. The batch of rows must be empty.
func (c *counter) tallyHits() {
	for _, found := range c.top.hits {
		c.matchCounts[shard.ForFingerprint(found.row.IDKey, len(c.matchCounts))]++
	}
	c.matchCount, c.top.hits = c.matchCount+len(c.top.hits), c.top.hits[:0]
	c.resetRows(c.layout, &c.scorer)
}
