package query

import (
	"bytes"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// ExportPosition is where an export continues. Every replica orders shards, ids and set elements
// in the same way, so any of them can continue. The zero value is the start.
type ExportPosition struct {
	Shard shard.ID // The shard count at the end of the export.
	ID    []byte   // The last entity that was read. Empty at the start of a shard.
	// IsInSet means that the line of ID is incomplete, and ends with Element of the set Field.
	IsInSet bool
	Field   schema.FieldID
	Element []byte
}

// AppendTo encodes the position.
func (p *ExportPosition) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendBytes(codec.AppendUvarint(buffer, p.Shard), p.ID)
	return codec.AppendBytes(append(codec.AppendBool(buffer, p.IsInSet), byte(p.Field)), p.Element)
}

// ReadExportPosition decodes the output of AppendTo. The result does not alias the input.
func ReadExportPosition(reader *codec.Reader) ExportPosition {
	return ExportPosition{
		Shard: shard.ID(reader.Bounded(shard.MaxCount)), ID: bytes.Clone(reader.Bytes()),
		IsInSet: reader.Bool(), Field: schema.FieldID(reader.Byte()), Element: bytes.Clone(reader.Bytes()),
	}
}
