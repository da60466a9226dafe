package readservice

import (
	"sync/atomic"
	"time"
)

// A queue is standing once every read has waited longer than targetQueueTime for standingInterval.
const (
	targetQueueTime  = 5 * time.Millisecond
	standingInterval = 100 * time.Millisecond
)

// standingQueueDetector tells overload from a burst, as CoDel does. Behind a standing queue every
// read would finish at its deadline, so the node sheds the oldest. It is safe for concurrent use.
type standingQueueDetector struct {
	delayedSince atomic.Pointer[time.Time] // Nil if the last read was not delayed.
}

// recordRead reports whether the queue is standing.
func (d *standingQueueDetector) recordRead(now time.Time, queueTime time.Duration) bool {
	switch since := d.delayedSince.Load(); {
	case queueTime > targetQueueTime && since != nil:
		return now.Sub(*since) > standingInterval
	case queueTime > targetQueueTime:
		d.delayedSince.Store(new(now))
	case since != nil:
		d.delayedSince.Store(nil)
	}
	return false
}
