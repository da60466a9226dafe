package concurrency

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestThrottleWorksForHalfOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tasksPerSlot, taskTime = 100, throttleSlice / 4
		throttle, start := NewThrottle(), time.Now()
		var tasks sync.WaitGroup
		for range tasksPerSlot * cap(throttle.slots) {
			tasks.Go(func() {
				defer throttle.AcquireSlot()()
				time.Sleep(taskTime)
			})
		}
		tasks.Wait()
		if elapsed, expected := time.Since(start), 2*tasksPerSlot*taskTime-throttleSlice; elapsed != expected {
			t.Errorf("the tasks took %v, expected %v", elapsed, expected)
		}
	})
}
