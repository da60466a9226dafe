package query

import (
	"slices"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// DeletedMember follows the fields of a deleted entity in an answer.
const DeletedMember = `,"deleted":true`

// EntityRead names one entity, and the part of it to read.
type EntityRead struct {
	Collection schema.CollectionID
	ID         []byte
	// Fields restricts the read if HasFields is set.
	Fields          []schema.FieldID
	HasFields       bool
	IncludesDeleted bool
	// Cutoff is that of the collection's retention, if HasCutoff is set. Otherwise the node uses its own clock.
	Cutoff    int64
	HasCutoff bool
}

// HasField reports whether the read covers a field.
func (r *EntityRead) HasField(id schema.FieldID) bool {
	return !r.HasFields || slices.Contains(r.Fields, id)
}

// AppendTo encodes the read. Without options, version 0.1.0 can decode it.
func (r *EntityRead) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendBytes(append(buffer, byte(r.Collection)), r.ID)
	if !r.HasFields && !r.IncludesDeleted && !r.HasCutoff {
		return buffer
	}
	buffer = AppendIndexes(codec.AppendBool(codec.AppendBool(buffer, r.IncludesDeleted), r.HasFields), r.Fields)
	return codec.AppendVarint(codec.AppendBool(buffer, r.HasCutoff), r.Cutoff)
}

// ReadEntityRead decodes the output of AppendTo, which must end the input.
func ReadEntityRead(reader *codec.Reader) EntityRead {
	read := EntityRead{Collection: schema.CollectionID(reader.Byte()), ID: reader.Bytes()}
	if reader.Len() > 0 {
		read.IncludesDeleted, read.HasFields, read.Fields = reader.Bool(), reader.Bool(), ReadIndexes(reader, read.Fields)
		read.HasCutoff, read.Cutoff = reader.Bool(), reader.Varint()
	}
	return read
}
