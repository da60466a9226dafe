package concurrency

import (
	"math"
	"sync/atomic"
	"time"
)

const (
	// minPause is the shortest sleep that is worth a timer. A Slice accumulates shorter ones.
	minPause = time.Millisecond
	// A yield that lasts minContendedYield shows that other work needs the processor.
	minContendedYield = 100 * time.Microsecond
)

// Throttle limits the share of time for which each goroutine of one kind of background work runs.
//
// The Go scheduler has no priorities, so such work would take a whole core that queries need. It therefore
// runs in short slices. After each it yields, or sleeps for as long as its share requires:
//
//	share 1/4   ██░░░░░░██░░░░░░██░░░░░░
//
// The kinds of work differ only in their settings, and in who changes the share or suspends the limit.
// The zero value only yields. A Throttle is safe for concurrent use once its exported fields are set.
type Throttle struct {
	// SliceTime is the least work between two pauses.
	SliceTime time.Duration
	// MaxChargedTime, or SliceTime if that is longer, keeps a slice that was preempted or blocked from causing a long pause.
	MaxChargedTime time.Duration
	// UsesIdleTime omits the pause unless other work has needed the processor after two slices in a row.
	// A single query, or a poll of the network, also delays a yield on a processor that is mostly idle.
	UsesIdleTime bool
	// ContendedPause is added to the pause after a slice if other work needs the processor.
	ContendedPause time.Duration

	idleShare       atomic.Uint64 // The bits of 1 - share.
	suspensionCount atomic.Int32
	suspendedUntil  atomic.Int64 // Nanoseconds since processStart.
}

// Slice is the state of one goroutine under a Throttle. The zero value starts at the first call of EndSlice.
type Slice struct {
	start        time.Time
	owedPause    time.Duration
	wasContended bool // After the previous slice.
}

// Restart begins a slice, after the goroutine has waited for something else.
func (s *Slice) Restart() { s.start = time.Now() }

// NewThrottle returns a Throttle whose goroutines work for sliceTime, and then pause for pause.
func NewThrottle(sliceTime, pause time.Duration) *Throttle {
	t := &Throttle{SliceTime: sliceTime}
	t.SetShare(float64(sliceTime) / float64(sliceTime+pause))
	return t
}

// SetShare sets the share of time for which a goroutine works, which is above 0 and at most 1.
func (t *Throttle) SetShare(share float64) { t.idleShare.Store(math.Float64bits(1 - share)) }

// Share returns the last argument of SetShare, or 1.
func (t *Throttle) Share() float64 { return 1 - math.Float64frombits(t.idleShare.Load()) }

// Suspend lifts the limit until resume is called, for a caller that waits for the work.
func (t *Throttle) Suspend() (resume func()) {
	t.suspensionCount.Add(1)
	return func() { t.suspensionCount.Add(-1) }
}

// SuspendFor lifts the limit for at least duration, so that work that has fallen behind can catch up.
func (t *Throttle) SuspendFor(duration time.Duration) {
	if until := int64(time.Since(processStart) + duration); until > t.suspendedUntil.Load() {
		t.suspendedUntil.Store(until)
	}
}

// IsSuspended reports whether the limit is lifted.
func (t *Throttle) IsSuspended() bool {
	until := t.suspendedUntil.Load()
	return t.suspensionCount.Load() > 0 || until != 0 && int64(time.Since(processStart)) < until
}

// ComputePause returns the pause that follows busyTime of work.
func (t *Throttle) ComputePause(busyTime time.Duration) time.Duration {
	if t.IsSuspended() {
		return 0
	}
	chargedTime := min(busyTime, max(t.MaxChargedTime, t.SliceTime))
	return time.Duration(math.Round(float64(chargedTime) * (1/t.Share() - 1)))
}

// EndSlice pauses or yields if slice has lasted SliceTime, and then begins the next. The caller should hold no lock that a query needs.
func (t *Throttle) EndSlice(slice *Slice) {
	if slice.start.IsZero() {
		slice.Restart()
	}
	busyTime := time.Since(slice.start)
	if busyTime < t.SliceTime {
		return
	}
	measuresContention := t.UsesIdleTime || t.ContendedPause > 0
	isContended := measuresContention && MeasureYield() >= minContendedYield
	slice.owedPause += t.choosePause(busyTime, isContended && (slice.wasContended || !t.UsesIdleTime))
	slice.wasContended = isContended
	if slice.owedPause >= minPause {
		time.Sleep(slice.owedPause)
		slice.owedPause = 0
	} else if !measuresContention {
		Yield()
	}
	slice.Restart()
}

func (t *Throttle) choosePause(busyTime time.Duration, isContended bool) time.Duration {
	switch {
	case isContended && !t.IsSuspended():
		return t.ComputePause(busyTime) + t.ContendedPause
	case t.UsesIdleTime:
		return 0
	}
	return t.ComputePause(busyTime)
}

// MeasureYield calls Yield, and returns how long other work kept the processor.
func MeasureYield() time.Duration {
	start := time.Now()
	Yield()
	return time.Since(start)
}
