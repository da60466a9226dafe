package index

import (
	"bytes"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// expiryScanSlots is the number of slots that one call of AppendExpiredIDs reads, in about 50 µs.
const expiryScanSlots = 4096

func isExpired(field *entity.Field, words []uint64, cutoff int64) bool {
	key, present := field.Key(words)
	return !present || key < query.IntegerKey(cutoff)
}

// ContainsUnexpired reports whether the index holds id, and retention, which may be nil, shows it at cutoff.
func (x *Index) ContainsUnexpired(id []byte, retention *schema.Retention, cutoff int64) bool {
	if retention == nil || x.IsRetired() {
		return x.Contains(id)
	}
	w := x.beginWrite(id)
	defer w.finish()
	return w.handle.Exists && !isExpired(&w.change.Layout.Fields[retention.Field], w.previous.Words, cutoff)
}

// AppendExpiredIDs appends the ids that have expired at cutoff in some slots from start on. next is 0 after the last slot.
func (x *Index) AppendExpiredIDs(ids [][]byte, retention *schema.Retention, cutoff int64, start entity.Slot) (_ [][]byte, next entity.Slot) {
	defer x.store.Epochs.Exit(x.store.Epochs.Enter())
	if x.isClosed.Load() {
		return ids, 0
	}
	var row entity.Row
	for _, store := range x.listEntityStores() {
		defer store.Epochs.Exit(store.Epochs.Enter())
		layout, end := store.Layout(), min(start+expiryScanSlots, store.SlotCount())
		layout.ResizeRow(&row)
		for slot := start; slot < end; slot++ {
			if layout.ReadRow(slot, &row) && isExpired(&layout.Fields[retention.Field], row.Words, cutoff) {
				ids = append(ids, bytes.Clone(store.Record(row.Record).ID()))
			}
		}
		if end == start+expiryScanSlots {
			next = end
		}
	}
	return ids, next
}
