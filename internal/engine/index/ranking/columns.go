package ranking

import (
	"math"

	"github.com/feeddb/feeddb/internal/base/offheap"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/model/schema"
)

const (
	// OverflowHash stands for the elements of a value that do not fit in its column.
	OverflowHash = math.MaxUint16

	maxColumnWidth   = 16
	widthSampleCount = 256
)

// HashTerm returns the value that a TermColumn holds for a term key.
func HashTerm(key uint64) uint16 { return uint16(key >> 48) }

// Columns is a forward index of a segment. When a query's sources match many of the top entities,
// reading those in rank order is much cheaper than opening a posting list for every term.
type Columns struct {
	IDKeys offheap.Buffer[uint64] // By rank.
	Terms  []TermColumn           // By FieldID. Width is 0 for a field without terms.
}

// TermColumn holds Width hashes for each rank, padded with zeros.
type TermColumn struct {
	Width  int
	Hashes offheap.Buffer[uint16]
}

// newColumns returns empty columns that are as wide as the values of the first entries.
func (r *Ranking) newColumns(entries []buildEntry) Columns {
	columns := Columns{IDKeys: offheap.NewBuffer[uint64](len(entries)), Terms: make([]TermColumn, len(r.store.Layout().Fields))}
	var row entity.Row
	var keys []uint64
	r.forEachBatch(entries[:min(len(entries), widthSampleCount)], &row, func(layout *entity.Layout, _ int, batch []buildEntry) {
		for _, entry := range batch {
			for id := range columns.Terms {
				if field := &layout.Fields[id]; field.Type == schema.TypeKeywords && layout.ReadRow(entry.slot(), &row) {
					keys = field.AppendKeys(keys[:0], row.Words, r.store.Record(row.Record))
					columns.Terms[id].Width = max(columns.Terms[id].Width, len(keys))
				}
			}
		}
	})
	for id := range columns.Terms {
		if column := &columns.Terms[id]; r.store.Layout().Fields[id].HasTerms() {
			column.Width = min(max(column.Width, 1), maxColumnWidth)
			column.Hashes = offheap.NewBuffer[uint16](column.Width * len(entries))
		}
	}
	return columns
}

func (c *Columns) setRank(rank int, idKey uint64, terms *entity.Terms) {
	c.IDKeys.Items[rank] = idKey
	for id := range c.Terms {
		column := &c.Terms[id]
		if column.Width == 0 {
			continue
		}
		hashes := column.Hashes.Items[rank*column.Width:][:column.Width]
		keys := terms.GetFieldKeys(schema.FieldID(id))
		if len(keys) > len(hashes) {
			hashes[0] = OverflowHash
			continue
		}
		for index, key := range keys {
			hashes[index] = HashTerm(key)
		}
	}
}

func (c *Columns) free() {
	c.IDKeys.Free()
	for id := range c.Terms {
		c.Terms[id].Hashes.Free()
	}
}
