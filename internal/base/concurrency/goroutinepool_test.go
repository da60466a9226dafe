package concurrency

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
)

func TestGoroutinePoolRunsAllTasksAtOnceAndKeepsFew(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var group sync.WaitGroup
		pool := NewGoroutinePool(ctx, &group)
		for round, taskCount := range []int{3 * maxIdleGoroutines, 2} {
			started, release := make(chan struct{}, taskCount), make(chan struct{})
			for range taskCount {
				pool.Go(func() { started <- struct{}{}; <-release })
			}
			synctest.Wait()
			if idleCount, expected := int(pool.idleCount.Load()), round*(maxIdleGoroutines-taskCount); len(started) != taskCount || idleCount != expected {
				t.Errorf("round %d: %d tasks run and %d goroutines are idle, expected %d and %d", round, len(started), idleCount, taskCount, expected)
			}
			close(release)
			synctest.Wait()
		}
		cancel()
		group.Wait()
	})
}
