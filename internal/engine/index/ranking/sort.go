package ranking

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/offheap"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/model/query"
	"golang.org/x/sync/errgroup"
)

// buildEntry is an entity on its way into a segment.
type buildEntry struct {
	key        uint64 // Ascends as the score descends.
	taggedSlot uint32 // With risingFlag.
	weight     uint32
}

func (e *buildEntry) slot() entity.Slot { return e.taggedSlot &^ risingFlag }

func encodeScore(score float64) uint64 { return ^query.NumberKey(score) }

func (e *buildEntry) score() float64 {
	if e.key>>63 == 1 {
		return math.Float64frombits(e.key)
	}
	return math.Float64frombits(^e.key &^ (1 << 63))
}

type sorter struct {
	store   *entity.Store
	scratch []buildEntry
	yielder concurrency.Yielder
}

// sortEntries orders entries by descending score, then by ascending id. throttle may be nil.
func sortEntries(store *entity.Store, entries []buildEntry, parallelism int, throttle *concurrency.Throttle) {
	scratch := offheap.NewBuffer[buildEntry](len(entries))
	defer scratch.Free()
	sorter := sorter{store: store, scratch: scratch.Items, yielder: concurrency.Yielder{Throttle: throttle}}
	if parallelism == 1 {
		sorter.sortByKeyAndID(entries)
		return
	}
	var group errgroup.Group
	group.SetLimit(parallelism)
	ends, _ := sorter.partitionByKey(entries)
	next := uint32(0)
	for _, end := range &ends {
		start := next
		part := sorter
		part.scratch, next = scratch.Items[start:end], end
		group.Go(func() error {
			part.sortByKeyAndID(entries[start:end])
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
}

func (s *sorter) sortByKeyAndID(entries []buildEntry) {
	s.sortByKey(entries)
	s.sortTies(entries, 0)
}

// sortByKey is a most-significant-digit radix sort over the range of keys that occur.
func (s *sorter) sortByKey(entries []buildEntry) {
	if len(entries) <= 24 {
		for next := 1; next < len(entries); next++ {
			entry, position := entries[next], next
			for ; position > 0 && entries[position-1].key > entry.key; position-- {
				entries[position] = entries[position-1]
			}
			entries[position] = entry
		}
		return
	}
	ends, areEqual := s.partitionByKey(entries)
	start := uint32(0)
	for _, end := range &ends {
		if end-start > 1 && !areEqual {
			s.sortByKey(entries[start:end])
		}
		start = end
	}
}

// partitionByKey orders entries by the 8 highest bits that distinguish their keys, and returns the end of each part.
func (s *sorter) partitionByKey(entries []buildEntry) (ends [256]uint32, areEqual bool) {
	lowest, highest := uint64(math.MaxUint64), uint64(0)
	for index := range entries {
		lowest, highest = min(lowest, entries[index].key), max(highest, entries[index].key)
		s.yielder.Advance(1)
	}
	if lowest >= highest {
		ends[len(ends)-1] = uint32(len(entries))
		return ends, true
	}
	shift := uint(max(0, bits.Len64(highest-lowest)-8)) % 64
	for index := range entries {
		ends[uint8((entries[index].key-lowest)>>shift)]++
		s.yielder.Advance(1)
	}
	start := uint32(0)
	for digit, count := range &ends {
		ends[digit], start = start, start+count
	}
	for _, entry := range entries {
		digit := uint8((entry.key - lowest) >> shift)
		s.scratch[ends[digit]] = entry
		ends[digit]++
		s.yielder.Advance(1)
	}
	const stepLength = 4096
	for start := 0; start < len(entries); start += stepLength {
		s.yielder.Advance(copy(entries[start:min(start+stepLength, len(entries))], s.scratch[start:]))
	}
	return ends, false
}

// idKeyBytes is the number of id bytes in a key. The last byte of the key is the remaining length,
// or idKeyBytes+1 if the id continues.
const idKeyBytes = 7

// sortTies orders each run of equal keys by the ids, which agree in their first idOffset bytes.
func (s *sorter) sortTies(entries []buildEntry, idOffset int) {
	for start, end := 0, 0; start < len(entries); start = end {
		key := entries[start].key
		for end < len(entries) && entries[end].key == key {
			end++
			s.yielder.Advance(1)
		}
		if end-start == 1 || (idOffset > 0 && uint8(key) <= idKeyBytes) {
			continue
		}
		tied := entries[start:end]
		for batch := range slices.Chunk(tied, batchLength) {
			s.loadIDKeys(batch, idOffset)
			s.yielder.Advance(8 * len(batch))
		}
		s.sortByKey(tied)
		s.sortTies(tied, idOffset+idKeyBytes)
		for index := range tied {
			tied[index].key = key
			s.yielder.Advance(1)
		}
	}
}

// loadIDKeys may see a slot change its entity. That entry is outdated, so its order is irrelevant.
func (s *sorter) loadIDKeys(entries []buildEntry, idOffset int) {
	defer s.store.Epochs.Exit(s.store.Epochs.Enter())
	layout := s.store.Layout()
	for index := range entries {
		layout.PrefetchRow(entries[index].slot())
	}
	for index := range entries {
		if reference := layout.LoadReference(entries[index].slot()); reference != 0 {
			s.store.PrefetchRecord(reference, idOffset+2*idKeyBytes)
		}
	}
	for index := range entries {
		var key [idKeyBytes + 1]byte
		if reference := layout.LoadReference(entries[index].slot()); reference != 0 {
			id := s.store.Record(reference).ID()
			key[idKeyBytes] = byte(copy(key[:], id[min(idOffset, len(id)):]))
		}
		entries[index].key = binary.BigEndian.Uint64(key[:])
	}
}
