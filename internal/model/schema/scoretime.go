package schema

import (
	"encoding/binary"
	"slices"
	"time"
)

// MaxScoreTimeAhead is the most by which a timestamp, as a rank profile's time_field, counts as later than its write.
const MaxScoreTimeAhead = 10 * time.Minute

const fixedValueBytes = 9

// WithScoreTime returns the value as an index holds it, if it was written at writeUnixMillis. A timestamp
// more than MaxScoreTimeAhead later is followed by that limit, its score time. Other values are unchanged.
// A score time is derived from replicated state, and is neither stored on disk nor part of a digest.
func (v Value) WithScoreTime(writeUnixMillis int64) Value {
	limit := writeUnixMillis*1000 + MaxScoreTimeAhead.Microseconds()
	if !v.IsTimestamp() || v.Int64() <= limit {
		return v
	}
	return binary.LittleEndian.AppendUint64(slices.Clip(v), uint64(limit))
}

// CutScoreTime is the inverse of WithScoreTime. scoreTime is empty, or Unix microseconds in 8 little-endian bytes.
func (v Value) CutScoreTime() (stored Value, scoreTime []byte) {
	if !v.IsTimestamp() {
		return v, nil
	}
	return v[:fixedValueBytes], v[fixedValueBytes:]
}

// IsTimestamp reports whether the value is a timestamp that is not absent.
func (v Value) IsTimestamp() bool { return !v.IsAbsent() && v.Type() == TypeTimestamp }
