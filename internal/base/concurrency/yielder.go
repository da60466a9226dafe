package concurrency

import "time"

const (
	// stepsPerReading is about 10 µs of work, or many times that if it meets page faults.
	stepsPerReading = 2 << 10
	yieldInterval   = 200 * time.Microsecond
)

// Yielder makes a long computation yield its processor far more often than the scheduler's 10 ms,
// so that queries do not queue behind it. The zero value is ready.
type Yielder struct {
	// Throttle, if set, replaces the yields by its pauses.
	Throttle *Throttle

	steps int
	slice Slice
}

// Advance records steps of a few nanoseconds each.
func (p *Yielder) Advance(steps int) {
	p.steps += steps
	if p.steps >= stepsPerReading {
		p.yieldIfDue()
	}
}

//go:noinline
func (p *Yielder) yieldIfDue() {
	p.steps = 0
	if p.Throttle != nil {
		p.Throttle.EndSlice(&p.slice)
		return
	}
	if !p.slice.start.IsZero() {
		if time.Since(p.slice.start) < yieldInterval {
			return
		}
		Yield()
	}
	p.slice.Restart()
}
