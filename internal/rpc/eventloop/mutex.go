package eventloop

import (
	"sync"
	"time"
)

// maxSpinTime exceeds nearly all critical sections of a Loop, and is less than parking a goroutine and waking it costs.
const maxSpinTime = 20 * time.Microsecond

// spinningMutex spins for longer than sync.Mutex does, and also while other goroutines are runnable.
type spinningMutex struct{ sync.Mutex }

func (m *spinningMutex) Lock() {
	if !m.TryLock() {
		m.lockSlowly()
	}
}

func (m *spinningMutex) lockSlowly() {
	for deadline := readClock() + maxSpinTime; readClock() < deadline; {
		if m.TryLock() {
			return
		}
	}
	m.Mutex.Lock()
}
