package concurrency

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestThrottledQueueWorksForHalfOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tasksPerSlot, taskTime = 100, queueSliceTime / 4
		queue, start := NewThrottledQueue(), time.Now()
		var tasks sync.WaitGroup
		for range tasksPerSlot * cap(queue.slots) {
			tasks.Go(func() {
				defer queue.AcquireSlot()()
				time.Sleep(taskTime)
			})
		}
		tasks.Wait()
		if elapsed, expected := time.Since(start), 2*tasksPerSlot*taskTime-queueSliceTime; elapsed != expected {
			t.Errorf("the tasks took %v, expected %v", elapsed, expected)
		}
	})
}
