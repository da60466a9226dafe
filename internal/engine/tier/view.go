package tier

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// maxViewAge bounds how far the lag that a view reports exceeds the lag of the latest updates.
const maxViewAge = 25 * time.Millisecond

// source is what one node's last update says about its shards.
type source struct {
	freshness
	asOf        time.Time // The instant of freshness, or an earlier one.
	leaseExpiry time.Time
	bounds      map[uint64]ruleBound // By rule id. It is immutable.
}

// getExpiry returns when the lease ends or a current shard may become stale, after which only the node can answer.
func (s *source) getExpiry() time.Time {
	return selectEarlier(s.leaseExpiry, s.asOf.Add(stream.StaleAfter-s.currentLag))
}

func (s *source) isUsable(now time.Time) bool { return now.Before(s.getExpiry()) }

// tail holds the bounds of some shards.
type tail struct {
	shards shard.Set
	bounds map[uint64]ruleBound
}

func (t *tail) getBound(ruleID uint64) bound {
	if loaded, isLoaded := t.bounds[ruleID]; isLoaded {
		return loaded.bound
	}
	return unknownTail
}

// view is the state of the usable sources and of the rules at one instant, so that a query does no work for each node.
type view struct {
	generation        uint64
	createdAt, expiry time.Time
	coverage          stream.Coverage // At createdAt.
	remoteShards      shard.Set       // Those whose source holds no writes for the copy.
	currentLag        time.Duration   // The MaxLag of the shards that are not stale.
	tails             []tail
	tries             map[profileKey]*termTrie[indexedRule]
	highestBounds     []atomic.Pointer[bound]             // Over all tails, by indexedRule.index. Each is computed on first use.
	valueCounts       []atomic.Pointer[query.ValueCounts] // Likewise.
}

func (c *Copy) getView(now time.Time) *view {
	if current := c.view.Load(); current != nil && now.Before(current.expiry) {
		return current
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	v := &view{
		generation: c.generation.Load(), createdAt: now, expiry: now.Add(maxViewAge), tails: make([]tail, 0, len(c.followers)),
		tries: c.tries, highestBounds: make([]atomic.Pointer[bound], len(c.rules)),
		valueCounts: make([]atomic.Pointer[query.ValueCounts], len(c.rules)),
	}
	for _, follower := range c.followers {
		s := &follower.published
		shards := s.current.Union(s.stale)
		if shards.IsEmpty() || !s.isUsable(now) {
			continue
		}
		v.tails, v.expiry = append(v.tails, tail{shards, s.bounds}), selectEarlier(v.expiry, s.getExpiry())
		v.coverage.Serving, v.coverage.Stale = v.coverage.Serving.Union(shards), v.coverage.Stale.Union(s.stale)
		if !follower.holdsWrites {
			v.remoteShards = v.remoteShards.Union(shards)
		}
		v.currentLag = max(v.currentLag, s.currentLag+now.Sub(s.asOf))
		v.coverage.MaxLag = max(v.coverage.MaxLag, max(s.currentLag, s.staleLag)+now.Sub(s.asOf))
	}
	c.view.Store(v)
	return v
}

func (v *view) getHighestBound(rule indexedRule) bound {
	if known := v.highestBounds[rule.index].Load(); known != nil {
		return *known
	}
	highest := emptyTail
	for index := range v.tails {
		highest = selectHigher(highest, v.tails[index].getBound(rule.id))
	}
	v.highestBounds[rule.index].Store(&highest)
	return highest
}

// getValueCounts returns the counts that hold for all tails of a general rule.
func (v *view) getValueCounts(general indexedRule) *query.ValueCounts {
	if known := v.valueCounts[general.index].Load(); known != nil {
		return known
	}
	highest := new(query.ValueCounts)
	for index := range v.tails {
		loaded := v.tails[index].bounds[general.id].valueCounts
		for field := range len(loaded) {
			highest[field] = max(highest[field], loaded[field])
		}
		for field := 0; loaded == "" && field < len(highest); field++ {
			highest[field] = math.MaxUint8
		}
	}
	v.valueCounts[general.index].Store(highest)
	return highest
}
