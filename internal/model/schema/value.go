package schema

import (
	"encoding/binary"
	"iter"
	"math"
	"strconv"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/vector"
	"github.com/go-json-experiment/json/jsontext"
)

// Value is an encoded field value: one Type byte and a body. An empty Value is absent (null).
//
//	keyword, text  UTF-8 bytes
//	json           valid JSON text
//	keywords       length-prefixed UTF-8 strings, in the order written
//	vector         a vector.Vector
//	counter        int64
//	timestamp      int64, Unix microseconds
//	boolean        int64, 0 or 1
//	number         finite float64
type Value []byte

// StringValue returns a keyword, text or json value.
func StringValue[T ~string | ~[]byte](valueType Type, text T) Value {
	return append(append(make(Value, 0, 1+len(text)), byte(valueType)), text...)
}

// KeywordsValue returns a keywords value. codec.AppendBytes adds further elements to it.
func KeywordsValue(keywords ...string) Value {
	value := Value{byte(TypeKeywords)}
	for _, keyword := range keywords {
		value = codec.AppendBytes(value, keyword)
	}
	return value
}

func newFixedValue(valueType Type, bits uint64) Value {
	return binary.LittleEndian.AppendUint64(append(make(Value, 0, fixedValueBytes), byte(valueType)), bits)
}

// SetBasisSize is the size of the Value that a set of a counter stores with the initial value. No index holds one.
const SetBasisSize = 25

// CounterValue returns a counter's total.
func CounterValue(total int64) Value { return newFixedValue(TypeCounter, uint64(total)) }

// NumberValue returns a number value.
func NumberValue(number float64) Value { return newFixedValue(TypeNumber, math.Float64bits(number)) }

// TimestampValue returns a timestamp value, truncated to microseconds.
func TimestampValue(t time.Time) Value { return newFixedValue(TypeTimestamp, uint64(t.UnixMicro())) }

// BooleanValue returns a boolean value.
func BooleanValue(value bool) Value {
	if value {
		return newFixedValue(TypeBoolean, 1)
	}
	return newFixedValue(TypeBoolean, 0)
}

// IsAbsent reports whether the value is null.
func (v Value) IsAbsent() bool { return len(v) == 0 }

// Type returns the type of a value that is not absent.
func (v Value) Type() Type { return Type(v[0]) }

// Bytes returns the body of a keyword, text or json value.
func (v Value) Bytes() []byte { return v[1:] }

// Int64 returns the body of a counter, timestamp or boolean value.
func (v Value) Int64() int64 { return int64(binary.LittleEndian.Uint64(v[1:])) }

// Float64 returns the body of a number value.
func (v Value) Float64() float64 { return math.Float64frombits(uint64(v.Int64())) }

// Keywords iterates over the elements of a keywords value, or the one element of a keyword value.
func (v Value) Keywords() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if v.IsAbsent() {
			return
		}
		if v.Type() == TypeKeyword {
			yield(v.Bytes())
			return
		}
		for reader := codec.NewReader(v.Bytes()); reader.Len() > 0; {
			if !yield(reader.Bytes()) {
				return
			}
		}
	}
}

// IsWellFormed reports whether the accessors of the value's type are safe to call.
// It accepts any body of variable length, because the store replaces long ones with references.
func (v Value) IsWellFormed() bool {
	if v.IsAbsent() {
		return true
	}
	switch v.Type() {
	case TypeKeyword, TypeKeywords, TypeText, TypeJSON, TypeVector:
		return true
	case TypeCounter:
		return len(v) == fixedValueBytes || len(v) == SetBasisSize
	case TypeNumber, TypeBoolean, TypeTimestamp:
		return len(v) == fixedValueBytes
	default:
		return false
	}
}

// IsVector reports whether the value is a valid vector with that many dimensions.
func (v Value) IsVector(dimensions int) bool {
	return !v.IsAbsent() && v.Type() == TypeVector && vector.Vector(v.Bytes()).IsValid(dimensions)
}

// AppendJSON appends a value that is not absent as JSON.
func (v Value) AppendJSON(buffer []byte) []byte {
	switch v.Type() {
	case TypeCounter:
		return strconv.AppendInt(buffer, v.Int64(), 10)
	case TypeNumber:
		return AppendJSONNumber(buffer, v.Float64())
	case TypeBoolean:
		return strconv.AppendBool(buffer, v.Int64() != 0)
	case TypeTimestamp:
		return append(time.UnixMicro(v.Int64()).UTC().AppendFormat(append(buffer, '"'), time.RFC3339Nano), '"')
	case TypeJSON:
		return append(buffer, v.Bytes()...)
	case TypeVector:
		return vector.Vector(v.Bytes()).AppendJSON(buffer)
	case TypeKeywords:
		buffer = append(buffer, '[')
		start := len(buffer)
		for keyword := range v.Keywords() {
			if len(buffer) > start {
				buffer = append(buffer, ',')
			}
			buffer = AppendJSONString(buffer, keyword)
		}
		return append(buffer, ']')
	default:
		return AppendJSONString(buffer, v.Bytes())
	}
}

// AppendJSONString appends text as a JSON string. Invalid UTF-8 becomes U+FFFD.
func AppendJSONString[T ~string | ~[]byte](buffer []byte, text T) []byte {
	buffer, _ = jsontext.AppendQuote(buffer, text) // The error only reports that replacement.
	return buffer
}

// AppendJSONNumber appends a finite number in the shortest form that parses to the same value.
func AppendJSONNumber(buffer []byte, number float64) []byte {
	return jsontext.AppendFloat(buffer, number, 64)
}
