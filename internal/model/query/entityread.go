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
	Collection     schema.CollectionID
	ClearedVersion uint64 // Of the collection.
	ID             []byte
	// Fields restricts the read if HasFields is set.
	Fields          []schema.FieldID
	HasFields       bool
	IncludesDeleted bool
	// Cutoff is that of the collection's retention, if HasCutoff is set. Otherwise the node uses its own clock.
	Cutoff    int64
	HasCutoff bool
	// ReserveBytes is like that of a Scope. It is not encoded.
	ReserveBytes func(sizeBytes int) error
}

// HasField reports whether the read covers a field.
func (r *EntityRead) HasField(id schema.FieldID) bool {
	return !r.HasFields || slices.Contains(r.Fields, id)
}

// AppendTo encodes the read. An empty id announces options and precedes the real one.
func (r *EntityRead) AppendTo(buffer []byte) []byte {
	buffer = append(buffer, byte(r.Collection))
	selectsContent := r.HasFields || r.IncludesDeleted || r.HasCutoff
	if selectsContent || r.ClearedVersion != 0 || len(r.ID) == 0 {
		buffer = codec.AppendBool(codec.AppendBool(codec.AppendBytes(buffer, ""), r.IncludesDeleted), r.HasFields)
		buffer = codec.AppendVarint(codec.AppendBool(AppendIndexes(buffer, r.Fields), r.HasCutoff), r.Cutoff)
		buffer = codec.AppendUvarint(buffer, r.ClearedVersion)
	}
	return codec.AppendBytes(buffer, r.ID)
}

// ReadEntityRead decodes the output of AppendTo.
func ReadEntityRead(reader *codec.Reader) EntityRead {
	read := EntityRead{Collection: schema.CollectionID(reader.Byte()), ID: reader.Bytes()}
	if len(read.ID) == 0 {
		read.IncludesDeleted, read.HasFields, read.Fields = reader.Bool(), reader.Bool(), ReadIndexes(reader, read.Fields)
		read.HasCutoff, read.Cutoff, read.ClearedVersion, read.ID = reader.Bool(), reader.Varint(), reader.Uvarint(), reader.Bytes()
	}
	return read
}
