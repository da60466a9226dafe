package transport

import "time"

const (
	transitWindowLength = 500 * time.Millisecond
	transitWindowCount  = 5
	// clockDriftDivisor allows two monotonic clocks to drift apart by 500 parts per million.
	clockDriftDivisor = 2000
)

// transitEstimator measures how much longer than usual a frame took to arrive: the time that it spent
// in the sender's queue, in a partition, or in the socket of a paused receiver.
//
// A frame's offset is the receiver's monotonic clock at arrival minus the sender's when it was sent. The
// lowest recent offset stands for the usual transit time, so the clocks need not agree. Only windows in which
// frames arrived count as recent: a pause cannot displace them, but a lasting change of route does.
type transitEstimator struct {
	windows []transitWindow // Oldest first.
}

type transitWindow struct{ startTime, minOffset time.Duration }

// recordFrame returns the frame's excess transit time, which is never negative.
func (e *transitEstimator) recordFrame(sendTime, arrivalTime time.Duration) time.Duration {
	offset := arrivalTime - sendTime
	if count := len(e.windows); count > 0 && arrivalTime-e.windows[count-1].startTime < transitWindowLength {
		e.windows[count-1].minOffset = min(e.windows[count-1].minOffset, offset)
	} else {
		e.windows = append(e.windows[max(0, count+1-transitWindowCount):], transitWindow{startTime: arrivalTime, minOffset: offset})
	}
	var excess time.Duration
	for _, window := range e.windows {
		excess = max(excess, offset-window.minOffset-(arrivalTime-window.startTime)/clockDriftDivisor)
	}
	return excess
}
