package identity

import (
	"fmt"
	"math/bits"
)

// Ops whose op_id times are scattered, as from a lagging queue, would each load a whole bucket to find that they are new.
// After a few such loads, a segment of consecutive buckets gets a Bloom filter, which takes a twentieth of their cached size.

const (
	// segmentShift gives segments of 64 buckets.
	segmentShift = 6
	// A filter is built after minLoadsPerFilter loads between two calls of Freeze, plus one for each recordsPerExtraLoad records of a bucket.
	minLoadsPerFilter   = 4
	recordsPerExtraLoad = 128
	// A load is sequential, and does not count, if the previous bucket has received minSequentialRunSize bytes of records.
	minSequentialRunSize = 32 * RecordSize
	// A filter is dropped after maxIdleFreezeCount calls of Freeze without a search.
	maxIdleFreezeCount = 4

	// A full filter passes about 3% of the absent identities.
	filterBitsPerRecord = 8
	// A filter has spare capacity for a quarter more records, and for three times the first smallFilterCount.
	smallFilterCount = 4096
)

// segment numbers an interval of 1<<segmentShift buckets.
type segment uint64

func (b Bucket) getSegment() segment { return segment(b >> segmentShift) }

func (s segment) getBounds() (start, end Bucket) {
	return Bucket(s << segmentShift), Bucket((s + 1) << segmentShift)
}

// filter is a Bloom filter that sets four bits of one word for each identity.
// Invariant: it has every identity of its segment that is stored, frozen or in Table.active.
type filter struct {
	words           []uint64
	count           int // Of the insertions that changed words.
	idleFreezeCount int
}

func newFilter(recordCount int) *filter {
	capacity := 256 + recordCount + recordCount/4 + 3*min(recordCount, smallFilterCount)
	return &filter{words: make([]uint64, capacity*filterBitsPerRecord/64)}
}

func (f *filter) sizeBytes() int64 { return 8 * int64(len(f.words)) }

func (f *filter) isFull() bool { return f.count*filterBitsPerRecord > 64*len(f.words) }

func (f *filter) findBits(key record) (word *uint64, mask uint64) {
	high, low := bits.Mul64(uint64(key.hashHigh^key.high)<<32|uint64(key.hashLow), 0x9e3779b97f4a7c15)
	index, _ := bits.Mul64(low, uint64(len(f.words)))
	hash := high ^ low
	return &f.words[index], 1<<(hash%64) | 1<<(hash>>6%64) | 1<<(hash>>12%64) | 1<<(hash>>18%64)
}

func (f *filter) mayContain(key record) bool {
	word, mask := f.findBits(key)
	return *word&mask == mask
}

func (f *filter) insert(key record) {
	if word, mask := f.findBits(key); *word&mask != mask {
		*word |= mask
		f.count++
	}
}

func (f *filter) insertRecords(records []byte) {
	for ; len(records) > 0; records = records[RecordSize:] {
		f.insert(decodeRecord(records))
	}
}

// findExcludingFilter returns the filter that proves that an uncached bucket lacks key, or nil.
func (t *Table) findExcludingFilter(bucket Bucket, key record) *filter {
	found := t.filters[bucket.getSegment()]
	if found == nil {
		return nil
	}
	found.idleFreezeCount = 0
	if found.mayContain(key) {
		return nil
	}
	return found
}

// addToFilter takes the records that are being added to Table.active.
func (t *Table) addToFilter(bucket Bucket, records []byte) {
	if found := t.filters[bucket.getSegment()]; found != nil {
		found.insertRecords(records)
	}
}

// countLoad builds the filter of a loaded bucket's segment once that pays, or replaces a full one.
func (t *Table) countLoad(loaded *cachedBucket) error {
	if loaded.bucket >= t.storedEnd || t.predictRunSize(loaded.bucket) >= minSequentialRunSize {
		return nil
	}
	number := loaded.bucket.getSegment()
	if previous := t.filters[number]; previous == nil {
		t.loadCounts[number]++
		if t.loadCounts[number] < minLoadsPerFilter+loaded.set.count/recordsPerExtraLoad {
			return nil
		}
	} else if previous.isFull() {
		t.dropFilter(number)
	} else {
		return nil
	}
	// No filter evicts another: if they do not all fit, each would be rebuilt for a few searches.
	if t.budget.filterBytes.Load() >= t.budget.FilterLimitBytes {
		return nil
	}
	return t.buildFilter(number)
}

func (t *Table) buildFilter(number segment) error {
	start, end := number.getBounds()
	stored, err := t.loadStored(start, end)
	if err != nil {
		return fmt.Errorf("build the filter of buckets %d to %d: %w", start, end-1, err)
	}
	runs, sizeBytes := append(make([][]byte, 0, 1+2<<segmentShift), stored), len(stored)
	for bucket := start; bucket < end; bucket++ {
		runs = append(runs, t.frozen[bucket], t.active[bucket])
		sizeBytes += len(t.frozen[bucket]) + len(t.active[bucket])
	}
	built := newFilter(sizeBytes / RecordSize)
	for _, records := range runs {
		built.insertRecords(records)
	}
	t.filters[number] = built
	t.budget.filterBytes.Add(built.sizeBytes())
	return nil
}

func (t *Table) dropFilter(number segment) {
	t.budget.filterBytes.Add(-t.filters[number].sizeBytes())
	delete(t.filters, number)
}

func (t *Table) dropIdleFilters() {
	clear(t.loadCounts)
	for number, next := range t.filters {
		next.idleFreezeCount++
		if next.idleFreezeCount > maxIdleFreezeCount {
			t.dropFilter(number)
		}
	}
}
