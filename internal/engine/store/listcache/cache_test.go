package listcache

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

var hasher = &shard.Hasher{Secret: shard.Secret{1, 2}, ShardCount: 7}

var onlyField = []schema.FieldID{0}

func newTestCache(t *testing.T, limitBytes int) *Cache {
	cache := New(limitBytes)
	t.Cleanup(cache.Close)
	return cache
}

// traffic describes random writes and reads of two sets of each entity. All entities share a stripe.
type traffic struct {
	seed                                 uint64
	ttl                                  time.Duration
	skewMillis                           int64 // How late a write may arrive.
	entityCount, valueCount, stripeBytes int
}

// countMisses checks every hit against the merged set.
func (c traffic) countMisses(t *testing.T) uint64 {
	random, cache := rand.New(rand.NewPCG(c.seed, 0)), newTestCache(t, c.stripeBytes*stripeCount)
	elements := make([][2][]crdt.Element, c.entityCount)
	var previous, previousCopy query.KeyList
	for now := int64(1000); now < 2000; now++ {
		number, field := random.IntN(c.entityCount), schema.FieldID(random.IntN(2))
		entity, set := crdt.SeededHash{0, uint64(number)}, &elements[number][field]
		stamp := crdt.Stamp{Timestamp: hlc.FromTime(time.UnixMilli(now - random.Int64N(c.skewMillis+1))), Origin: stream.Origin(random.Uint64())}
		var writes []Write
		for _, value := range random.Perm(c.valueCount)[:1+random.IntN(2)*random.IntN(10)] {
			element := crdt.NewElement(fmt.Append(nil, value), stamp, random.IntN(4) == 0)
			*set, writes = append(*set, element), append(writes, NewWrite(hasher, field, c.ttl, &element))
		}
		cache.Update(entity, writes)
		if random.Uint64N(1+c.seed*c.seed) > 0 {
			continue
		}
		expected, _ := crdt.BuildSet(nil, *set).SummarizeForQueries(hasher, nil, c.ttl, now)
		lists, isCached := cache.Lookup(entity, []schema.FieldID{field}, now, nil)
		if !isCached {
			cache.Insert(0, entity, []Set{{field, expected}}, nil)
			continue
		}
		if !bytes.Equal(lists[0], expected.Keys) {
			t.Fatalf("%+v at %d ms: list = %x, expected %x", c, now, lists[0], expected.Keys)
		}
		if !bytes.Equal(previous, previousCopy) {
			t.Fatalf("%+v at %d ms: a list changed after it was returned", c, now)
		}
		previous, previousCopy = lists[0], bytes.Clone(lists[0])
	}
	return cache.Statistics().MissCount
}

func TestHitsEqualMergedSet(t *testing.T) {
	for seed := range uint64(10) {
		traffic{seed, 0, 5, 1, 12, 1 << 16}.countMisses(t)
		traffic{seed, 40 * time.Millisecond, 5, 1, 12, 1 << 16}.countMisses(t)
		traffic{seed, 40 * time.Millisecond, 100, 1, 12, 1 << 16}.countMisses(t)
		traffic{seed, 0, 200, 1, 100, 1 << 16}.countMisses(t)
		traffic{seed, 0, 5, 3, 300, 3 << 10}.countMisses(t) // The entities outgrow the stripe.
		if missCount := (traffic{seed, time.Hour, 0, 1, 12, 1 << 16}).countMisses(t); missCount != 2 {
			t.Errorf("seed %d: writes in timestamp order caused %d misses, expected one for each of 2 lists", seed, missCount)
		}
	}
}

func TestGrowingListsAreEvictedOnlyFromFullCache(t *testing.T) {
	const entityCount = 20
	if missCount := (traffic{0, time.Hour, 0, entityCount, 300, 64 << 10}).countMisses(t); missCount != 2*entityCount {
		t.Errorf("writes in timestamp order caused %d misses, expected one for each of %d lists", missCount, 2*entityCount)
	}
	if missCount := (traffic{0, time.Hour, 0, entityCount, 300, 16 << 10}).countMisses(t); missCount <= 2*entityCount || missCount > 700 {
		t.Errorf("a cache of half the lists missed %d of 1000 reads, expected %d to 700", missCount, 2*entityCount+1)
	}
}

func TestEvictionBoundsSizeAndKeepsBusyEntity(t *testing.T) {
	const limitBytes = 1 << 20
	cache := newTestCache(t, limitBytes)
	for number := range uint64(10_000) {
		cache.Insert(0, crdt.SeededHash{number}, []Set{{0, crdt.Summary{Keys: make(query.KeyList, 1024), Validity: crdt.UnboundedInterval()}}}, nil)
		if _, isCached := cache.Lookup(crdt.SeededHash{}, onlyField, 0, nil); !isCached {
			t.Fatalf("the most recently used entity was evicted by entity %d", number)
		}
	}
	if size := cache.Statistics().SizeBytes; size > limitBytes || size < limitBytes/2 {
		t.Errorf("size = %d bytes, expected a little under %d", size, limitBytes)
	}
}

func TestUnreadListDoesNotAccumulateExpiredElements(t *testing.T) {
	const ttl = 100 * time.Millisecond
	cache := newTestCache(t, 1<<30)
	cache.Insert(0, crdt.SeededHash{}, []Set{{0, crdt.Summary{Validity: crdt.UnboundedInterval()}}}, nil)
	for now := int64(1); now < 10_000; now++ {
		element := crdt.NewElement(fmt.Append(nil, now), crdt.Stamp{Timestamp: hlc.FromTime(time.UnixMilli(now))}, false)
		cache.Update(crdt.SeededHash{}, []Write{NewWrite(hasher, 0, ttl, &element)})
	}
	if size := cache.Statistics().SizeBytes; size > 4096 {
		t.Errorf("size = %d bytes, expected at most 4096 for 100 unexpired elements", size)
	}
}

func TestArenaReusesDeadBlocksBeforeItGrows(t *testing.T) {
	cache, random := newTestCache(t, 1<<30), rand.New(rand.NewPCG(1, 0))
	for range 20_000 {
		summary := crdt.Summary{Keys: make(query.KeyList, 8*random.IntN(500)), Validity: crdt.UnboundedInterval()}
		cache.Insert(0, crdt.SeededHash{0, random.Uint64N(200)}, []Set{{0, summary}}, nil)
	}
	if used := &cache.stripes[0].arena; used.end > 2*used.liveBytes {
		t.Errorf("the arena spans %d bytes, expected at most twice its %d live bytes", used.end, used.liveBytes)
	}
}

func TestDelayedWriteInvalidatesOnlyAListWithALaterWriteOfItsElement(t *testing.T) {
	cache := newTestCache(t, 1<<20)
	cache.Insert(0, crdt.SeededHash{}, []Set{{0, crdt.Summary{Validity: crdt.UnboundedInterval()}}}, nil)
	staysCached := func(value int, timestamp hlc.Timestamp, removed bool) bool {
		element := crdt.NewElement(fmt.Append(nil, value), crdt.Stamp{Timestamp: timestamp}, removed)
		cache.Update(crdt.SeededHash{}, []Write{NewWrite(hasher, 0, 0, &element)})
		_, isCached := cache.Lookup(crdt.SeededHash{}, onlyField, 0, nil)
		return isCached
	}
	for value := range 2 * retainedChangeCount {
		staysCached(value, hlc.Timestamp(100+value), false)
	}
	if !staysCached(-1, 50, true) {
		t.Error("an old remove of another element invalidated the list")
	}
	if staysCached(0, 50, true) {
		t.Error("the list stayed cached after a remove that is older than the add of its element")
	}
}
