package segment

import "github.com/feeddb/feeddb/internal/concurrency"

// stepsPerYield is about 100 µs of work.
const stepsPerYield = 16 << 10

// Pacer makes a long computation yield its processor far more often than the scheduler's 10 ms,
// so that searches do not queue behind it. The zero value is ready.
type Pacer struct{ steps int }

// Advance records steps of a few nanoseconds each.
func (p *Pacer) Advance(steps int) {
	if p.steps += steps; p.steps >= stepsPerYield {
		p.yield()
	}
}

//go:noinline
func (p *Pacer) yield() {
	p.steps = 0
	concurrency.Yield()
}
