package hlc

import (
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
)

// Level states how many clocks support a node's estimate of the cluster's time.
type Level byte

const (
	// LevelUnknown means that no two machines have agreed on the time. The node dates no op.
	LevelUnknown Level = iota
	// LevelLocal means that most of the machines in reach have agreed, or that a saved time has broken their tie.
	// The node dates ops, but does nothing irreversible.
	LevelLocal
	// LevelConfirmed means that most of all storage machines have agreed.
	LevelConfirmed
)

// Reading is a node's estimate of the cluster's time at one instant.
type Reading struct {
	Time  time.Time
	Level Level
	// Jump is how far Time has recently moved against the monotonic clock. It may be a fault or a correction.
	Jump time.Duration
}

// GetSafeTime returns a time that has passed whether or not Jump was a fault. Only this time may cause anything irreversible.
func (r Reading) GetSafeTime() (safeTime time.Time, isConfirmed bool) {
	return r.Time.Add(-max(r.Jump, 0)), r.Level == LevelConfirmed
}

// Add returns the Reading after elapsed.
func (r Reading) Add(elapsed time.Duration) Reading {
	r.Time = r.Time.Add(elapsed)
	return r
}

// AppendTo encodes the Reading relative to wall, which the receiver knows.
func (r Reading) AppendTo(buffer []byte, wall time.Time) []byte {
	buffer = codec.AppendVarint(append(buffer, byte(r.Level)), r.Time.UnixMicro()-wall.UnixMicro())
	return codec.AppendVarint(buffer, r.Jump.Microseconds())
}

// DecodeReading is the inverse of Reading.AppendTo.
func DecodeReading(reader *codec.Reader, wall time.Time) Reading {
	level := Level(reader.Bounded(int(LevelConfirmed)))
	return Reading{time.UnixMicro(wall.UnixMicro() + reader.Varint()), level, time.Duration(reader.Varint()) * time.Microsecond}
}
