package identity

import (
	"fmt"
	"iter"
	"slices"

	"github.com/feeddb/feeddb/internal/base/radixsort"
	"github.com/feeddb/feeddb/internal/model/operation"
)

// slotsPerBatchMember keeps a batch's hash table so sparse that the processor predicts nearly every probe.
const slotsPerBatchMember = 12

// Batch inserts the identities of a backlog into a Table, one bucket at a time. It hashes only its own
// members and streams the table's records past them, so it caches no bucket and allocates only the new records.
// Call Reset, Add, and then InsertBucket until IsEmpty. A Batch reuses its memory.
type Batch struct {
	members []batchMember
	// A span is a series of members of one bucket. Its Key is the bucket, and its Index that of its first member.
	spans, pendingSpans []radixsort.Pair
	isSorted            bool
	sorter              radixsort.Sorter
	slots               []uint32 // 1 + the index of a member of the current bucket, or 0. Linear probing.
}

type batchMember struct {
	record        // Zero for a duplicate, which then matches nothing.
	tag    uint32 // With spanStartFlag.
}

const spanStartFlag = 1 << 31

// Reset empties the batch and sizes it for expectedCount identities.
func (b *Batch) Reset(expectedCount int) {
	if cap(b.members) < expectedCount {
		b.members = make([]batchMember, 0, expectedCount+expectedCount/4)
	}
	b.members, b.spans, b.pendingSpans, b.isSorted = b.members[:0], b.spans[:0], nil, false
}

// Add adds an identity. tag, which is below 1<<31, is how InsertBucket reports it as a duplicate.
func (b *Batch) Add(identity operation.Identity, tag uint32) {
	bucket, key := splitIdentity(identity)
	if len(b.spans) == 0 || b.spans[len(b.spans)-1].Key != uint64(bucket) {
		b.spans = append(b.spans, radixsort.Pair{Key: uint64(bucket), Index: uint32(len(b.members))})
		b.pendingSpans, tag = b.spans, tag|spanStartFlag
	}
	b.members = append(b.members, batchMember{})
	added := &b.members[len(b.members)-1] // Copying a whole struct would stall on the recent stores to its fields.
	added.hashLow, added.hashHigh, added.high, added.tag = key.hashLow, key.hashHigh, key.high, tag
}

// IsEmpty reports whether every identity has been inserted.
func (b *Batch) IsEmpty() bool { return len(b.pendingSpans) == 0 }

// InsertBucket inserts the identities of the batch's earliest remaining bucket, and returns the end of that bucket in
// Unix milliseconds. It calls reportDuplicate for each identity that the table already has or that repeats another.
func (b *Batch) InsertBucket(table *Table, reportDuplicate func(tag uint32)) (end int64, err error) {
	if !b.isSorted {
		b.sorter.Sort(b.spans)
		b.isSorted = true
	}
	var spans []radixsort.Pair
	spans, b.pendingSpans = radixsort.CutGroup(b.pendingSpans)
	bucket := Bucket(spans[0].Key)
	if cached := table.cache[bucket]; cached != nil {
		table.evictBucket(cached)
	}
	known, err := table.readRecords(bucket)
	if err != nil {
		return 0, fmt.Errorf("load identity bucket %d: %w", bucket, err)
	}
	if newCount := b.removeDuplicates(spans, known, reportDuplicate); newCount > 0 {
		records := slices.Grow(table.active[bucket], newCount*RecordSize)
		for index := range b.listMembers(spans) {
			if member := &b.members[index]; member.high != 0 {
				records = member.appendTo(records)
			}
		}
		table.addToFilter(bucket, records[len(table.active[bucket]):])
		table.active[bucket] = records
	}
	return int64(bucket+1) << bucketShift, nil
}

// listMembers iterates over the indexes of the members of spans.
func (b *Batch) listMembers(spans []radixsort.Pair) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for _, span := range spans {
			for index := span.Index; index == span.Index || int(index) < len(b.members) && b.members[index].tag < spanStartFlag; index++ {
				if !yield(index) {
					return
				}
			}
		}
	}
}

func (b *Batch) removeDuplicates(spans []radixsort.Pair, known bucketParts, reportDuplicate func(tag uint32)) (newCount int) {
	for range b.listMembers(spans) {
		newCount++
	}
	b.slots = append(b.slots[:0], make([]uint32, newCount*slotsPerBatchMember)...)
	removeMember := func(member *batchMember) {
		member.record, newCount = record{}, newCount-1
		reportDuplicate(member.tag &^ spanStartFlag)
	}
	for index := range b.listMembers(spans) {
		if slot := b.findSlot(b.members[index].record); *slot == 0 {
			*slot = index + 1
		} else {
			removeMember(&b.members[index])
		}
	}
	for _, records := range known {
		for ; len(records) > 0; records = records[RecordSize:] {
			if slot := *b.findSlot(decodeRecord(records)); slot != 0 {
				removeMember(&b.members[slot-1])
			}
		}
	}
	return newCount
}

// findSlot returns the slot of the member that equals key, or the empty slot where it belongs.
func (b *Batch) findSlot(key record) *uint32 {
	for index := key.computeHomeIndex(len(b.slots)); ; {
		if slot := &b.slots[index]; *slot == 0 || b.members[*slot-1].record == key {
			return slot
		}
		index++
		if index == len(b.slots) {
			index = 0
		}
	}
}
