package transport

import "time"

const (
	pacerWindow = 20 * time.Millisecond
	// minFramesPerInterval is the rate from which holding frames back at least halves the number of writes.
	minFramesPerInterval = 2
)

// pacer limits a busy connection to one write per interval. A write wakes threads in both processes, which
// costs several times more than the frames in it. A quiet connection has nothing to combine, and is not delayed.
type pacer struct {
	interval    time.Duration // 0 disables pacing.
	windowStart time.Duration
	frameCount  int // Since windowStart.
	isBusy      bool
	writeTime   time.Duration // Of the latest frame.
}

// scheduleFrame returns the time at which to write a frame that is queued now: at most interval later.
func (p *pacer) scheduleFrame(now time.Duration) time.Duration {
	if elapsed := now - p.windowStart; elapsed >= pacerWindow {
		p.isBusy = time.Duration(p.frameCount)*p.interval >= minFramesPerInterval*elapsed
		p.windowStart, p.frameCount = now, 0
	}
	p.frameCount++
	if !p.isBusy {
		p.writeTime = now
	} else if now > p.writeTime {
		p.writeTime = max(now, p.writeTime+p.interval)
	}
	return p.writeTime
}
