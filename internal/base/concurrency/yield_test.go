package concurrency

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// measureWakeups passes a byte back and forth while twice as many goroutines as processors work and yield.
func measureWakeups(t testing.TB, yield func(), hasNext func() bool) {
	var isDone atomic.Bool
	var workers sync.WaitGroup
	defer workers.Wait()
	defer isDone.Store(true)
	for range 2 * runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for !isDone.Load() {
				for start := time.Now(); time.Since(start) < 100*time.Microsecond; {
				}
				yield()
			}
		})
	}
	reader, writer, err := os.Pipe()
	for buffer := []byte{0}; err == nil && hasNext(); {
		workers.Go(func() { _, _ = writer.WriteString("x") })
		_, err = reader.Read(buffer)
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestYieldReturnsOnEveryGoroutine(t *testing.T) {
	firstPollAt, start := nextPollAt.Load(), time.Now()
	measureWakeups(t, Yield, func() bool { return nextPollAt.Load() == firstPollAt && time.Since(start) < time.Minute })
	pipe, err := getPollPipe()
	if err == nil {
		err = pipe.waitForPoll()
	}
	if err != nil || nextPollAt.Load() == firstPollAt {
		t.Errorf("no call waited for the poller (error %v)", err)
	}
}

// BenchmarkWakeup reports how long a readable descriptor waits for its goroutine.
func BenchmarkWakeup(b *testing.B) {
	b.Run("Gosched", func(b *testing.B) { measureWakeups(b, runtime.Gosched, b.Loop) })
	b.Run("Yield", func(b *testing.B) { measureWakeups(b, Yield, b.Loop) })
}
