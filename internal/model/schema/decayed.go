package schema

import (
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/decay"
)

// IsDecayed reports whether the field is a decayed counter.
func (f *Field) IsDecayed() bool { return f.HalfLife > 0 && f.Type == TypeCounter }

// AppendValueJSON appends a value of the field that is not absent, as it reads at unixMillis.
func (f *Field) AppendValueJSON(buffer []byte, value Value, unixMillis int64) []byte {
	if !f.IsDecayed() {
		return value.AppendJSON(buffer)
	}
	return AppendJSONNumber(buffer, decay.NewFactor(unixMillis, f.HalfLife).ToValue(decay.Amount(value.Int64())))
}

// AppendExportedJSON is AppendValueJSON, except that a decayed counter is an api.DecayedValue, which keeps its decay when it is written back.
func (f *Field) AppendExportedJSON(buffer []byte, value Value, unixMillis int64) []byte {
	if !f.IsDecayed() {
		return value.AppendJSON(buffer)
	}
	number, unixMillis := decay.Amount(value.Int64()).ToTimedValue(unixMillis, f.HalfLife)
	buffer = append(AppendJSONNumber(append(buffer, `{"value":`...), number), `,"at":`...)
	return append(TimestampValue(time.UnixMilli(unixMillis)).AppendJSON(buffer), '}')
}

// AppendDecayedValue appends the Value of a decayed counter as a store passes it to its index:
// the total, followed by the exact state to which later increments are added.
func AppendDecayedValue(buffer []byte, counter decay.Counter) []byte {
	return counter.AppendTo(codec.AppendUint64(append(buffer, byte(TypeCounter)), uint64(counter.Total())))
}

// DecodeDecayedState returns the exact state in a counter's value, if AppendDecayedValue encoded it.
func (v Value) DecodeDecayedState() (counter decay.Counter, found bool) {
	if len(v) != fixedValueBytes+decay.CounterSize {
		return counter, false
	}
	return decay.DecodeCounter(v[fixedValueBytes:]), true
}
