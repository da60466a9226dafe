package entity

import (
	"encoding/binary"

	"github.com/feeddb/feeddb/internal/index/jsonformat"
	"github.com/feeddb/feeddb/internal/schema"
)

// AppendFieldsJSON appends a JSON object with those of fields that the entity has.
func (l *Layout) AppendFieldsJSON(buffer []byte, fields []schema.FieldID, words []uint64, record Record) []byte {
	buffer = append(buffer, '{')
	for _, id := range fields {
		switch field := &l.Fields[id]; {
		case field.Type == schema.TypeCounter:
			buffer = append(jsonformat.AppendInt(append(buffer, field.jsonKey...), int64(words[field.Position])), ',')
		case field.IsFixedWidth():
			if words[field.Position] != 0 {
				buffer = append(field.appendWordJSON(append(buffer, field.jsonKey...), words), ',')
			}
		case field.Type != schema.TypeSet:
			if body, present := record.Body(field); present {
				buffer = append(field.appendBodyJSON(append(buffer, field.jsonKey...), body), ',')
			}
		}
	}
	return closeJSON(buffer, '}')
}

// closeJSON ends an object or array whose members are each followed by a comma.
func closeJSON(buffer []byte, delimiter byte) []byte {
	if last := len(buffer) - 1; buffer[last] == ',' {
		buffer = buffer[:last]
	}
	return append(buffer, delimiter)
}

func (f *Field) appendWordJSON(buffer []byte, words []uint64) []byte {
	if f.Type == schema.TypeNumber {
		return jsonformat.AppendNumber(buffer, f.Float64(words))
	}
	value := [9]byte{byte(f.Type)}
	binary.LittleEndian.PutUint64(value[1:], uint64(f.Int64(words)))
	return schema.Value(value[:]).AppendJSON(buffer)
}

func (f *Field) appendBodyJSON(buffer, body []byte) []byte {
	switch f.Type {
	case schema.TypeJSON:
		return append(buffer, body...)
	case schema.TypeKeywords:
		buffer = append(buffer, '[')
		for keyword := range f.Keywords(body) {
			buffer = append(jsonformat.AppendString(buffer, keyword), ',')
		}
		return closeJSON(buffer, ']')
	default:
		return jsonformat.AppendString(buffer, body)
	}
}
