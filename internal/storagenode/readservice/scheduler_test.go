package readservice

import (
	"sync/atomic"
	"testing"
)

func newFunctionScheduler() *scheduler[func(yieldFunc)] {
	return newScheduler(1, func(task func(yieldFunc), yield yieldFunc) { task(yield) })
}

func TestShortTaskFinishesBeforeEarlierLongTask(t *testing.T) {
	scheduler := newFunctionScheduler()
	var shortFinished atomic.Bool
	finished := make(chan string, 2)
	scheduler.submit(func(yield yieldFunc) {
		for !shortFinished.Load() {
			yield()
		}
		finished <- "long"
	})
	scheduler.submit(func(yieldFunc) {
		finished <- "short"
		shortFinished.Store(true)
	})
	scheduler.close()
	if first, second := <-finished, <-finished; first != "short" || second != "long" {
		t.Errorf("completion order = %s, %s, expected short, long", first, second)
	}
}

func TestFullQueueRefusesTasks(t *testing.T) {
	scheduler := newFunctionScheduler()
	started, release := make(chan struct{}), make(chan struct{})
	scheduler.submit(func(yieldFunc) { close(started); <-release })
	<-started
	acceptedCount := 0
	for range 2 * queueCapacity {
		if scheduler.submit(func(yieldFunc) {}) {
			acceptedCount++
		}
	}
	close(release)
	scheduler.close()
	if acceptedCount != queueCapacity {
		t.Errorf("accepted %d tasks, expected %d", acceptedCount, queueCapacity)
	}
}
