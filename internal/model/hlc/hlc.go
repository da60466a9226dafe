// Package hlc implements hybrid logical clocks.
package hlc

import "time"

const logicalBits = 20

// Timestamp holds Unix milliseconds in its high 44 bits and a logical counter in its low 20 bits.
type Timestamp uint64

// FromTime returns the lowest Timestamp of the millisecond that contains t.
func FromTime(t time.Time) Timestamp { return Timestamp(max(t.UnixMilli(), 0)) << logicalBits }

// SubtractMillis returns the timestamp that is millis earlier and has the same logical counter, or 1 if there is none above 0.
func (t Timestamp) SubtractMillis(millis uint32) Timestamp {
	return t - min(Timestamp(millis)<<logicalBits, t-1)
}

// UnixMilli returns the physical component.
func (t Timestamp) UnixMilli() int64 { return int64(t >> logicalBits) }

// Time returns the physical component.
func (t Timestamp) Time() time.Time { return time.UnixMilli(t.UnixMilli()) }
