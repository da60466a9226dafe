// Package uptime measures elapsed time including suspensions of the machine, during which Go's monotonic clock stops.
package uptime

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// maxWallDrift is how far the wall clock may move against the monotonic one before the boot clock is read again.
const maxWallDrift = 5 * time.Millisecond

// Clock is a monotonic clock that continues while the machine is suspended. It is safe for concurrent use.
//
// Reading the boot clock takes a system call. A suspension also advances the wall clock against the monotonic
// one, so the boot clock is read only after such a change. A step of the wall clock alone adds no time.
type Clock struct {
	startedAt     time.Time
	readBootClock func() time.Duration // The boot clock's time since startedAt.

	mutex         sync.Mutex   // Orders the writes of the following fields.
	suspendedTime atomic.Int64 // A time.Duration that never decreases. It is stored before wallOffset.
	wallOffset    atomic.Int64 // The wall time minus the monotonic time at which suspendedTime was measured.
}

// Start returns a Clock at 0.
func Start() *Clock {
	bootStart := readBootClock()
	return &Clock{startedAt: time.Now(), readBootClock: func() time.Duration { return readBootClock() - bootStart }}
}

func readBootClock() time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(bootClockID, &now); err != nil {
		panic(fmt.Sprintf("clock_gettime(%d): %v", bootClockID, err))
	}
	return time.Duration(now.Nano())
}

// Elapsed returns the time since Start.
func (c *Clock) Elapsed() time.Duration {
	now := time.Now()
	return c.addSuspendedTime(now.Sub(c.startedAt), time.Duration(now.UnixNano()-c.startedAt.UnixNano()))
}

// ElapsedAt returns what Elapsed returned at a recent instant.
func (c *Clock) ElapsedAt(instant time.Time) time.Duration {
	return instant.Sub(c.startedAt) + time.Duration(c.suspendedTime.Load())
}

// addSuspendedTime takes the time since startedAt on the monotonic clock and on the wall clock.
func (c *Clock) addSuspendedTime(monotonic, wall time.Duration) time.Duration {
	if offset := wall - monotonic; (offset - time.Duration(c.wallOffset.Load())).Abs() > maxWallDrift {
		c.mutex.Lock()
		c.suspendedTime.Store(max(c.suspendedTime.Load(), int64(c.readBootClock()-monotonic)))
		c.wallOffset.Store(int64(offset))
		c.mutex.Unlock()
	}
	return monotonic + time.Duration(c.suspendedTime.Load())
}
