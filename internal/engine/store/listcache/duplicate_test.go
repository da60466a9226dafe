package listcache

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// cachedSet applies ops to one set and to its cached list, as the store does.
type cachedSet struct {
	crdt.History
	cache    *Cache
	field    schema.Field
	elements []crdt.Element
}

func (s *cachedSet) AddVersion(_ schema.FieldID, element crdt.Element) {
	element = crdt.NewElement(element.Value, element.Stamp, element.Removed)
	s.elements = append(s.elements, element)
	s.cache.Update(crdt.SeededHash{}, []Write{NewOrderedWrite(hasher, 0, &s.field, &element)})
}

func (s *cachedSet) applyOp(op *operation.Op, unixMillis int64) {
	stamp := crdt.StampOf(op, hlc.FromTime(time.UnixMilli(unixMillis)), 1)
	s.AddVersion(0, crdt.ElementOf(&op.Changes[0], stamp.ForWrites(op)))
	if op.IsDuplicate {
		crdt.AddDuplicateElements(op, stamp, s)
	}
}

// countMissesWithResends checks every hit against the merged set. A third of the ops are copies of recent ones, with any timestamp nearby.
func countMissesWithResends(t *testing.T, seed uint64, ttl time.Duration, removeShare float64) uint64 {
	const skewMillis = 30
	random, set := rand.New(rand.NewPCG(seed, 0)), cachedSet{cache: newTestCache(t, 1<<20), field: schema.Field{Type: schema.TypeSet, TTL: ttl}}
	var ops []operation.Op
	for now := int64(1000); now < 1600; now += 1 + random.Int64N(6) {
		op := operation.Op{Identity: operation.Identity{Low: random.Uint64()}, Changes: []operation.Change{{Kind: operation.KindAdd, Bytes: fmt.Append(nil, random.IntN(2+int(seed%30)))}}}
		if random.Float64() < removeShare {
			op.Changes[0].Kind = operation.KindRemove
		}
		if len(ops) > 0 && random.IntN(3) == 0 {
			op = ops[len(ops)-1-random.IntN(min(len(ops), 4))]
			op.IsDuplicate = true
		}
		op.WindowMillis, ops = 1+random.Uint32N(2*skewMillis), append(ops, op)
		set.applyOp(&op, now-random.Int64N(skewMillis))
		expected, _ := crdt.BuildSet(nil, set.elements).SummarizeForQueries(hasher, nil, ttl, now)
		if lists, isCached := set.cache.Lookup(crdt.SeededHash{}, onlyField, now, nil); !isCached {
			set.cache.Insert(0, crdt.SeededHash{}, []Set{{0, expected}}, nil)
		} else if !bytes.Equal(lists[0], expected.Keys) {
			t.Fatalf("seed %d, ttl %v at %d ms: list = %x, expected %x", seed, ttl, now, lists[0], expected.Keys)
		}
	}
	return set.cache.Statistics().MissCount
}

func TestResentAddsKeepAListCachedAndExact(t *testing.T) {
	for seed := range uint64(100) {
		countMissesWithResends(t, seed, 0, 0.15)
		countMissesWithResends(t, seed, 100*time.Millisecond, 0.05)
		if missCount := countMissesWithResends(t, seed, time.Hour, 0); missCount != 1 {
			t.Errorf("seed %d: resent adds caused %d misses, expected only the first", seed, missCount)
		}
	}
}
