package entity

import (
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// Values holds copies of an entity's values in reusable memory. The zero value is ready.
type Values struct {
	ByField []schema.Value // Indexed by FieldID.
	memory  []byte
}

// Decode is the inverse of Encode.
func (l *Layout) Decode(values *Values, words []uint64, record Record) {
	values.ByField, values.memory = values.ByField[:0], values.memory[:0]
	for index := range l.Fields {
		start := len(values.memory)
		values.memory = l.Fields[index].appendValue(values.memory, words, record)
		values.ByField = append(values.ByField, values.memory[start:])
	}
}

// appendValue appends the field's schema.Value, which is empty if it is absent.
func (f *Field) appendValue(buffer []byte, words []uint64, record Record) []byte {
	switch {
	case f.Type.HasSetRecord():
	case !f.IsFixedWidth():
		if body, isPresent := record.Body(f); isPresent {
			return codec.AppendRaw(append(codec.Grow(buffer, 1+len(body)), byte(f.Type)), body)
		}
	case f.Type == schema.TypeCounter:
		return codec.AppendUint64(append(buffer, byte(f.Type)), words[f.Position])
	case words[f.Position] == 0:
	case f.Type == schema.TypeNumber:
		return codec.AppendUint64(append(buffer, byte(f.Type)), ^words[f.Position])
	default:
		buffer = codec.AppendUint64(append(buffer, byte(f.Type)), uint64(f.Int64(words)))
		if extractScoreTimeFlag(words[f.Position]) != 0 {
			scoreTime, _ := record.Body(f.scoreTime)
			return append(buffer, scoreTime...)
		}
	}
	return buffer
}

// AreWellFormed reports whether values have the types and sizes that Decode and LoadExactStates give.
func (l *Layout) AreWellFormed(values []schema.Value) bool {
	for id, value := range values {
		if id >= len(l.Fields) || !value.IsAbsent() && !l.Fields[id].isWellFormed(value) {
			return false
		}
	}
	return true
}

func (f *Field) isWellFormed(value schema.Value) bool {
	const wordBytes = 8
	switch sizeBytes := len(value) - 1; {
	case value.Type() != f.Type:
		return false
	case f.Type == schema.TypeKeywords:
		return countKeywords(value.Bytes()) >= 0
	case f.Type == schema.TypeVector:
		return value.IsVector(f.Dimensions)
	case f.Type == schema.TypeTimestamp:
		return sizeBytes == wordBytes || sizeBytes == 2*wordBytes
	case f.HalfLife > 0:
		return sizeBytes == wordBytes+decay.CounterSize
	default:
		return sizeBytes == wordBytes || !f.IsFixedWidth()
	}
}
