package head

import (
	"encoding/binary"
	"slices"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// MaxFilterKeys is the length of the longest list of a Filter.
const MaxFilterKeys = 4

// Definition is what the searches that share a head have in common.
type Definition struct {
	Filters      []Filter
	SourceFields []schema.FieldID // Ascending. Each has terms.
	OutputFields []schema.FieldID
	// If HasValueField is set, each copy has the result of entity.Field.ComputeValueKey for the keyword field ValueField.
	ValueField    schema.FieldID
	HasValueField bool
	// If HasVectorField is set, each run has the vectors of VectorField, and Filters require one.
	VectorField    schema.FieldID
	HasVectorField bool
}

// Filter accepts the entities whose field has one of Keys.
type Filter struct {
	Field schema.FieldID
	Keys  query.KeyList
}

// AppendKey appends bytes that are equal only for equal definitions.
func (d *Definition) AppendKey(key []byte) []byte {
	key = query.AppendIndexes(query.AppendIndexes(key, d.SourceFields), d.OutputFields)
	key = append(codec.AppendBool(key, d.HasValueField), byte(d.ValueField))
	key = append(codec.AppendBool(key, d.HasVectorField), byte(d.VectorField))
	for _, filter := range d.Filters {
		key = codec.AppendBytes(binary.LittleEndian.AppendUint16(key, uint16(filter.Field)), filter.Keys)
	}
	return key
}

// Clone returns a copy that shares no memory.
func (d *Definition) Clone() Definition {
	cloned := Definition{slices.Clone(d.Filters), slices.Clone(d.SourceFields), slices.Clone(d.OutputFields), d.ValueField, d.HasValueField, d.VectorField, d.HasVectorField}
	for index := range cloned.Filters {
		cloned.Filters[index].Keys = slices.Clone(d.Filters[index].Keys)
	}
	return cloned
}

// PassesFilters tests an entity. It overwrites keys, and returns that memory for the next call.
func (d *Definition) PassesFilters(layout *entity.Layout, words []uint64, record entity.Record, keys []uint64) (passes bool, _ []uint64) {
	for _, filter := range d.Filters {
		keys = layout.Fields[filter.Field].AppendKeys(keys[:0], words, record)
		if !slices.ContainsFunc(keys, filter.Keys.Contains) {
			return false, keys
		}
	}
	return true, keys
}

// AppendTerms appends the term keys of an entity's source fields, with repeats.
func (d *Definition) AppendTerms(keys []uint64, layout *entity.Layout, words []uint64, record entity.Record) []uint64 {
	for _, field := range d.SourceFields {
		start := len(keys)
		keys = layout.Fields[field].AppendKeys(keys, words, record)
		for index := start; index < len(keys); index++ {
			keys[index] = entity.TermKey(field, keys[index])
		}
	}
	return keys
}

// AppendTemplate appends the template of an entity's output fields, or nothing if that would exceed maxTemplateBytes.
func (d *Definition) AppendTemplate(buffer []byte, layout *entity.Layout, row *entity.Row, record entity.Record) []byte {
	if len(record) > maxTemplateBytes && layout.MeasureBodies(d.OutputFields, record) > maxTemplateBytes {
		return buffer
	}
	if extended := layout.AppendTemplate(buffer, d.OutputFields, row, record); len(extended)-len(buffer) <= maxTemplateBytes {
		return extended
	}
	return buffer
}
