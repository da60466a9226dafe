package listcache

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/crdt"
	"github.com/feeddb/feeddb/internal/hlc"
	"github.com/feeddb/feeddb/internal/query"
	"github.com/feeddb/feeddb/internal/schema"
	"github.com/feeddb/feeddb/internal/shard"
	"github.com/feeddb/feeddb/internal/stream"
)

var hasher = &shard.Hasher{Secret: shard.Secret{1, 2}, ShardCount: 7}

var onlyField = []schema.FieldID{0}

// countMisses checks every hit against the merged set while writes arrive up to skewMillis late.
func countMisses(t *testing.T, seed uint64, ttl time.Duration, skewMillis int64) uint64 {
	random, cache := rand.New(rand.NewPCG(seed, 0)), New(1<<20)
	var elements []crdt.Element
	var previous, previousCopy query.KeyList
	for now := int64(1000); now < 2000; now++ {
		stamp := crdt.Stamp{Timestamp: hlc.FromTime(time.UnixMilli(now - random.Int64N(skewMillis+1))), Origin: stream.Origin(random.Uint64())}
		element := crdt.NewElement(fmt.Append(nil, random.IntN(12)), stamp, random.IntN(4) == 0)
		elements = append(elements, element)
		cache.Update(hasher, crdt.KeyHash{}, []Write{{Element: element, TTL: ttl}})
		if random.Uint64N(1+seed*seed) > 0 {
			continue
		}
		expected, _ := crdt.BuildSet(nil, elements).SummarizeForQueries(hasher, nil, ttl, now)
		lists, isCached := cache.Lookup(crdt.KeyHash{}, onlyField, now, nil)
		if !isCached {
			cache.Insert(hasher, 0, crdt.KeyHash{}, 0, expected, ttl, nil)
			continue
		}
		if !bytes.Equal(lists[0], expected.Keys) {
			t.Fatalf("seed %d at %d ms: list = %x, expected %x", seed, now, lists[0], expected.Keys)
		}
		if !bytes.Equal(previous, previousCopy) {
			t.Fatalf("seed %d at %d ms: a list changed after it was returned", seed, now)
		}
		previous, previousCopy = lists[0], bytes.Clone(lists[0])
	}
	return cache.Statistics().MissCount
}

func TestHitsEqualMergedSet(t *testing.T) {
	for seed := range uint64(10) {
		countMisses(t, seed, 0, 5)
		countMisses(t, seed, 40*time.Millisecond, 5)
		countMisses(t, seed, 40*time.Millisecond, 100)
		if missCount := countMisses(t, seed, time.Hour, 0); missCount != 1 {
			t.Errorf("seed %d: writes in timestamp order caused %d misses, expected only the first", seed, missCount)
		}
	}
}

func TestEvictionBoundsSizeAndKeepsBusyEntity(t *testing.T) {
	const limitBytes = 1 << 20
	cache := New(limitBytes)
	for number := range uint64(10_000) {
		cache.Insert(hasher, 0, crdt.KeyHash{Low: number}, 0, crdt.Summary{Keys: make(query.KeyList, 1024), Validity: crdt.UnboundedInterval()}, 0, nil)
		if _, isCached := cache.Lookup(crdt.KeyHash{}, onlyField, 0, nil); !isCached {
			t.Fatalf("the most recently used entity was evicted by entity %d", number)
		}
	}
	if size := cache.Statistics().SizeBytes; size > limitBytes || size < limitBytes/2 {
		t.Errorf("size = %d bytes, expected a little under %d", size, limitBytes)
	}
}

func TestUnreadListDoesNotAccumulateExpiredElements(t *testing.T) {
	const ttl = 100 * time.Millisecond
	cache := New(1 << 30)
	cache.Insert(hasher, 0, crdt.KeyHash{}, 0, crdt.Summary{Validity: crdt.UnboundedInterval()}, ttl, nil)
	for now := int64(1); now < 10_000; now++ {
		element := crdt.NewElement(fmt.Append(nil, now), crdt.Stamp{Timestamp: hlc.FromTime(time.UnixMilli(now))}, false)
		cache.Update(hasher, crdt.KeyHash{}, []Write{{Element: element, TTL: ttl}})
	}
	if size := cache.Statistics().SizeBytes; size > 4096 {
		t.Errorf("size = %d bytes, expected at most 4096 for 100 unexpired elements", size)
	}
}
