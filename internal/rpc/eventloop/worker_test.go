package eventloop

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestBacklogActivatesEveryWorker(t *testing.T) {
	loop := requireSuccess(New(time.Millisecond))
	if loop == nil {
		t.Skip("this system has no event loop")
	}
	defer loop.Close()
	workerCount, deadline := int64(runtime.GOMAXPROCS(0)), time.Now().Add(30*time.Second)
	var runningCount atomic.Int64
	var hasUsedAll atomic.Bool
	var tasks sync.WaitGroup
	for range 16 * workerCount {
		task := loop.NewTask()
		tasks.Go(func() {
			for !hasUsedAll.Load() && time.Now().Before(deadline) {
				task.Run(func() {
					if runningCount.Add(1) == workerCount {
						hasUsedAll.Store(true)
					}
					time.Sleep(maxRoundTime) // It occupies the worker, however few cores are free.
					runningCount.Add(-1)
				})
			}
		})
	}
	if tasks.Wait(); !hasUsedAll.Load() {
		t.Errorf("fewer than %d tasks ever ran at once, expected one for each processor", workerCount)
	}
}
