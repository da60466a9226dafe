package identity

import (
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/operation"
)

type fakeDisk struct {
	buckets   map[Bucket][]byte
	loadCount int
}

func (d *fakeDisk) loadBuckets(start, end Bucket) (records []byte, _ error) {
	for bucket := start; bucket < end; bucket++ {
		d.loadCount++
		records = append(records, d.buckets[bucket]...)
	}
	return records, nil
}

func (d *fakeDisk) storeRuns(runs []Run) {
	for _, run := range runs {
		d.buckets[run.Bucket] = append(d.buckets[run.Bucket], run.Records...)
	}
}

func newIdentity(unixMilli int, hash uint64) operation.Identity {
	return operation.Identity{High: uint64(unixMilli)<<16 | hash%3, Low: hash / 3}
}

func TestTableMatchesMap(t *testing.T) {
	for seed := range uint64(20) {
		random, disk, budget := rand.New(rand.NewPCG(seed, 0)), &fakeDisk{buckets: map[Bucket][]byte{}}, &Budget{LimitBytes: 4096, FilterLimitBytes: int64(seed%4) << 12}
		table, expected := NewTable(budget, disk.loadBuckets, 0), map[operation.Identity]bool{}
		drawIdentity := func() operation.Identity {
			return newIdentity(511*random.IntN(40)<<(seed%3*2), random.Uint64N(100)<<random.IntN(2)*31)
		}
		runLookups := func() {
			for range random.IntN(500) {
				identity := drawIdentity()
				found, _ := table.Contains(identity)
				if isNew, _ := table.Insert(identity); found != expected[identity] || isNew == found {
					t.Fatalf("seed %d: identity %v: found = %t and isNew = %t, expected found = %t", seed, identity, found, isNew, expected[identity])
				}
				expected[identity] = true
			}
		}
		var batch Batch
		insertBatch := func() {
			batch.Reset(0)
			var duplicates, expectedDuplicates []uint32
			for tag := range random.Uint32N(100) {
				identity := drawIdentity()
				batch.Add(identity, tag)
				if expected[identity] {
					expectedDuplicates = append(expectedDuplicates, tag)
				}
				expected[identity] = true
			}
			for !batch.IsEmpty() {
				if _, err := batch.InsertBucket(table, func(tag uint32) { duplicates = append(duplicates, tag) }); err != nil {
					t.Fatal(err)
				}
			}
			slices.Sort(duplicates)
			if !slices.Equal(duplicates, expectedDuplicates) {
				t.Fatalf("seed %d: duplicates of a batch = %v, expected %v", seed, duplicates, expectedDuplicates)
			}
		}
		for range 20 {
			runLookups()
			insertBatch()
			runs, storedEnd := table.Freeze()
			if random.IntN(4) == 0 { // A restart.
				table.DropBefore(math.MaxUint64)
				table = NewTable(budget, disk.loadBuckets, storedEnd)
			} else {
				insertBatch()
				runLookups()
			}
			disk.storeRuns(runs)
			table.ReleaseFrozen()
		}
		table.DropBefore(math.MaxUint64)
		if budget.UsedBytes() != 0 {
			t.Fatalf("seed %d: an empty table uses %d bytes of its budget", seed, budget.UsedBytes())
		}
	}
}

func TestFreshIdentitiesNeedNoDiskAndBoundedMemory(t *testing.T) {
	random, disk, budget := rand.New(rand.NewPCG(1, 0)), &fakeDisk{buckets: map[Bucket][]byte{}}, &Budget{LimitBytes: 256 << 10, FilterLimitBytes: 1 << 20}
	table := NewTable(budget, disk.loadBuckets, 0)
	const durationMillis, skewMillis = 300_000, 1000
	for now := range durationMillis {
		if isNew, err := table.Insert(newIdentity(now+random.IntN(skewMillis), random.Uint64())); !isNew {
			t.Fatalf("a new identity at %d ms was not inserted: error %v", now, err)
		}
		if now%30_000 == 29_999 {
			runs, _ := table.Freeze()
			disk.storeRuns(runs)
			table.ReleaseFrozen()
		}
	}
	if disk.loadCount != 0 || budget.UsedBytes() > 2*budget.LimitBytes {
		t.Errorf("%d loads and %d bytes, expected no load and about %d bytes", disk.loadCount, budget.UsedBytes(), budget.LimitBytes)
	}
	for now := range durationMillis { // The other side of a split, merged later.
		if _, err := table.Insert(newIdentity(now+random.IntN(skewMillis), random.Uint64())); err != nil {
			t.Fatal(err)
		}
	}
	if disk.loadCount > len(disk.buckets) {
		t.Errorf("the merge made %d loads, expected at most one for each of %d buckets", disk.loadCount, len(disk.buckets))
	}
}

func TestScatteredIdentitiesRarelyLoadABucket(t *testing.T) {
	const bucketCount, storedCount, laggingCount = 1000, 50_000, 20_000
	random, disk, budget := rand.New(rand.NewPCG(1, 0)), &fakeDisk{buckets: map[Bucket][]byte{}}, &Budget{FilterLimitBytes: 1 << 20}
	table := NewTable(budget, disk.loadBuckets, 0)
	saveTable := func() {
		runs, _ := table.Freeze()
		disk.storeRuns(runs)
		table.ReleaseFrozen()
	}
	var inserted []operation.Identity
	for index := range storedCount + laggingCount {
		if index == storedCount {
			saveTable()
		}
		inserted = append(inserted, newIdentity(random.IntN(bucketCount<<bucketShift), random.Uint64()))
		if isNew, err := table.Insert(inserted[index]); !isNew {
			t.Fatalf("new identity %d was not inserted: error %v", index, err)
		}
	}
	if disk.loadCount > laggingCount/10 {
		t.Errorf("%d insertions loaded %d buckets, expected at most a tenth of that", laggingCount, disk.loadCount)
	}
	for index, identity := range inserted {
		if isNew, err := table.Insert(identity); isNew || err != nil {
			t.Fatalf("identity %d was inserted twice: error %v", index, err)
		}
	}
	for range maxIdleFreezeCount + 1 {
		saveTable()
	}
	if sizeBytes := budget.filterBytes.Load(); sizeBytes != 0 {
		t.Errorf("idle filters use %d bytes, expected 0", sizeBytes)
	}
}

func TestTruncatedBucketIsAnError(t *testing.T) {
	table := NewTable(&Budget{}, func(_, _ Bucket) ([]byte, error) { return make([]byte, RecordSize+1), nil }, 1)
	if _, err := table.Insert(newIdentity(1, 1)); !errors.Is(err, codec.ErrMalformed) {
		t.Errorf("error = %v, expected ErrMalformed", err)
	}
}
