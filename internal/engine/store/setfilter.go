package store

import (
	"math/bits"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// A remove of an absent element enlarges a set until it is reclaimed, but only removes can shrink one.
// So the measurement of sets that are near their limit records their elements, and admission needs no read.

// elementFilter is a Bloom filter of the added elements of one set, with one bit for each byte of the set.
type elementFilter []uint64

func newElementFilter(set crdt.Set) (elementFilter, error) {
	filter, cursor := make(elementFilter, 1+len(set)/64), set.NewCursor()
	for yielder := (concurrency.Yielder{}); cursor.Next(); yielder.Advance(8) {
		if !cursor.Removed && !cursor.IsHidden() {
			word, mask := filter.locateElement(cursor.Fingerprint)
			*word |= mask
		}
	}
	return filter, cursor.Err()
}

func (f elementFilter) locateElement(fingerprint uint64) (word *uint64, mask uint64) {
	index, _ := bits.Mul64(fingerprint, uint64(len(f)))
	return &f[index], 1<<(fingerprint%64) | 1<<(fingerprint>>6%64) | 1<<(fingerprint>>12%64) | 1<<(fingerprint>>18%64)
}

func (f elementFilter) mayContainElement(value []byte) bool {
	if len(f) == 0 {
		return false
	}
	word, mask := f.locateElement(shard.Fingerprint(value))
	return *word&mask == mask
}

// elementFilters holds the filters of the sets of one entity. It is immutable.
type elementFilters map[schema.FieldID]elementFilter

// removesPresentElements reports whether at least half of the elements of an op without adds are probably in their sets.
func (f elementFilters) removesPresentElements(op *operation.Op) bool {
	presentCount, totalCount := 0, 0
	for changes := range op.ChunkSetChanges() {
		totalCount += len(changes)
		for _, change := range changes {
			if f[change.Field].mayContainElement(change.Bytes) {
				presentCount++
			}
		}
	}
	return 2*presentCount >= totalCount
}
