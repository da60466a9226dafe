package ranking

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/feeddb/feeddb/internal/index/entity"
	"github.com/feeddb/feeddb/internal/index/segment"
	"github.com/feeddb/feeddb/internal/prefetch"
)

// Head is a copy of the best entries of a view that pass a frequently used filter, from all segments.
// A search reads it as a few consecutive cache lines, and usually opens no segment. It holds bounds
// and not scores, so it is as current as its view.
type Head struct {
	Key []uint64 // Identifies the filter and the fields of the columns.
	// Segment has columns but no posting lists, and is on the Go heap.
	Segment
	Entries    []HeadEntry // By rank.
	SampleRows [][]uint64  // The words of a few entities, from which to estimate other filters.
	// ResumeRanks holds for each segment of the view the first rank that the head does not cover.
	// ResumeBound is the highest bound at those ranks.
	ResumeRanks []uint32
	ResumeBound float64
}

// HeadEntry is a rank of a segment that has columns.
type HeadEntry struct {
	Source *Segment
	Rank   uint32
	slot   entity.Slot
}

// FillHead copies entries, which are in descending order of their bounds, and the columns of fields.
func (r *Ranking) FillHead(head *Head, view *View, entries []HeadEntry, fields []*entity.Field) {
	for index := range entries {
		entries[index].slot = entries[index].Source.Slot(entries[index].Rank)
	}
	for index := range entries {
		r.PrefetchPlacement(entries[index].slot)
	}
	entries = slices.DeleteFunc(entries, func(entry HeadEntry) bool {
		generation := r.LoadGeneration(entry.slot)
		return entry.Source.Generation < generation && generation <= view.Generation
	})
	head.Entries = entries
	// Whatever makes one of the remaining entries outdated goes to the view's open memtable or a later one.
	head.Segment.Segment, head.Generation = segment.NewEmpty(len(entries)), view.Generation-1
	head.slots.Items, head.IDKeys.Items = make([]uint32, len(entries)), make([]uint64, len(entries))
	for rank, entry := range entries {
		head.slots.Items[rank], head.IDKeys.Items[rank] = entry.slot, entry.Source.IDKeys.Items[entry.Rank]
	}
	head.bounds = make([]float64, 0, findStep(uint32(len(entries)))+1)
	for rank := 0; rank < len(entries); rank = findStepStart(len(head.bounds)) {
		head.bounds = append(head.bounds, entries[rank].Source.Bound(entries[rank].Rank))
	}
	head.bounds = append(head.bounds, math.Inf(-1))
	head.untiedBounds = head.bounds // Tied entries of different segments are in no order.
	for _, field := range fields {
		head.Terms = append(head.Terms, make([]TermColumn, max(0, int(field.ID)+1-len(head.Terms)))...)
		head.Terms[field.ID] = copyColumn(entries, field)
	}
}

func copyColumn(entries []HeadEntry, field *entity.Field) TermColumn {
	column := TermColumn{Width: 1}
	for _, entry := range entries {
		column.Width = max(column.Width, entry.Source.Terms[field.ID].Width)
	}
	column.Hashes.Items = make([]uint16, column.Width*len(entries))
	for rank, entry := range entries {
		source := &entry.Source.Terms[field.ID]
		for element, hash := range source.Hashes.Items[int(entry.Rank)*source.Width:][:source.Width] {
			column.Hashes.Items[rank*column.Width+element] = hash
		}
	}
	return column
}

// Prefetch loads the first rankCount entries.
func (h *Head) Prefetch(rankCount int) {
	rankCount = min(rankCount, h.Len())
	prefetch.Slice(h.bounds[:findStep(uint32(rankCount))])
	for id := range h.Terms {
		prefetch.Slice(h.Terms[id].Hashes.Items[:rankCount*h.Terms[id].Width])
	}
	prefetch.Slice(h.IDKeys.Items[:rankCount])
	prefetch.Slice(h.slots.Items[:rankCount])
}

const (
	maxHeads = 64
	// minHeadUses is the search with one filter, counted within a view, that builds its head.
	minHeadUses = 4
)

// headCache is a lock-free hash table that never evicts. A view is replaced several times a second under load.
type headCache [maxHeads]struct {
	hash     atomic.Uint64
	useCount atomic.Int32
	head     atomic.Pointer[Head]
}

// FindHead returns the head for key, or nil. It calls build for a key that has become frequent.
func (v *View) FindHead(key []uint64, build func() *Head) *Head {
	hash := uint64(1)
	for _, word := range key {
		hash = entity.TermKey(0, hash>>32^hash^word)
	}
	for probe := range uint64(8) {
		entry := &v.heads[(hash>>32+probe)%maxHeads]
		if entry.hash.Load() == 0 {
			entry.hash.CompareAndSwap(0, hash)
		}
		if entry.hash.Load() != hash {
			continue
		}
		if entry.head.Load() == nil && entry.useCount.Add(1) == minHeadUses {
			entry.head.Store(build())
		}
		if head := entry.head.Load(); head != nil && slices.Equal(head.Key, key) {
			return head
		}
		break
	}
	return nil
}
