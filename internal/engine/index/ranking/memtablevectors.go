package ranking

import (
	"sync/atomic"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/ivf"
	"github.com/feeddb/feeddb/internal/engine/index/simd"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// No inverted file has the entries of a memtable, so a search with a similarity needs the cosine of each. From a row and
// its record that takes several cache misses. The searches therefore share a copy of the vectors, which they extend themselves.

// memtableVectors is that copy, of the first field that a search has asked for. It is safe for concurrent use.
type memtableVectors struct {
	// A published copy has whole blocks, so an extension writes only memory that no reader of an earlier one uses.
	published atomic.Pointer[copiedVectors]
	isClaimed atomic.Bool // Set while one search extends it.
}

type copiedVectors struct {
	ivf.Matrix
	field schema.FieldID
}

// LoadMemtableVectors returns the vectors in field of the first entries of the view's memtable with generation, or nil.
// Each is unknown, or the entry's. The caller is within an epoch.
func (r *Ranking) LoadMemtableVectors(view *View, generation Generation, field *entity.Field) *ivf.Matrix {
	memtable := view.Memtables[len(view.Memtables)-1]
	for index := 0; memtable.generation != generation; index++ {
		memtable = view.Memtables[index]
	}
	vectors, length := &memtable.vectors, int(memtable.length.Load())&^(simd.BlockLength-1)
	copied := vectors.published.Load()
	isOutdated := copied == nil || (copied.field == field.ID && copied.Len() < length)
	if isOutdated && vectors.isClaimed.CompareAndSwap(false, true) {
		if vectors.published.Load() == copied {
			copied = r.extendVectors(copied, memtable, length, field)
			vectors.published.Store(copied)
		}
		vectors.isClaimed.Store(false)
	}
	if copied == nil || copied.field != field.ID {
		return nil
	}
	return &copied.Matrix
}

// extendVectors returns previous, which may be nil, with the vectors of the entries before length.
func (r *Ranking) extendVectors(previous *copiedVectors, memtable *Memtable, length int, field *entity.Field) *copiedVectors {
	extended, layout := new(copiedVectors), r.store.Layout()
	if previous != nil {
		*extended = *previous
	} else {
		*extended = copiedVectors{ivf.NewMatrix(field.Dimensions, length), field.ID}
	}
	for start := extended.Len(); start < length; start += simd.BlockLength {
		entries := memtable.entries[start:][:simd.BlockLength]
		for index := range entries {
			layout.PrefetchRow(entries[index].Slot())
			r.store.PrefetchRecord(entries[index].Record, entity.TypicalRecordBytes+field.Dimensions)
		}
		for index := range entries {
			extended.Append(r.findEntryVector(layout, &entries[index], field))
		}
	}
	return extended
}

// findEntryVector returns nil if the entity has no vector, or another record than the entry. Memory is reused only
// after the searches that could miss the entry's replacement have ended.
func (r *Ranking) findEntryVector(layout *entity.Layout, entry *MemtableEntry, field *entity.Field) []byte {
	if layout.LoadReference(entry.Slot()) != entry.Record {
		return nil
	}
	body, _ := r.store.Record(entry.Record).Body(field)
	return body
}
