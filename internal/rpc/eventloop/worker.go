package eventloop

import (
	"math"
	"runtime"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
)

const (
	// maxBacklog is the queued work for each active worker beyond which another one starts. A worker
	// that has been parked has cold caches, so a short queue is cheaper to work off without it.
	maxBacklog = 750 * time.Microsecond
	// taskTimeWindow is the number of tasks over which their mean time is taken.
	taskTimeWindow = 64
	// minBatchedRequests is the number of tasks with a short deadline from which the loop sleeps
	// between rounds. Below it there is little to combine, and waiting would slow sequential clients.
	minBatchedRequests = 8
	watchdogTimeout    = 5 * time.Millisecond
)

// workerPool counts the goroutines that run a Loop's tasks. Its fields are guarded by Loop.mutex.
//
// All workers are alike, so that none of them limits the others, and one that waits for a core delays only its own task.
// Each is in one of three states:
//   - An active worker polls, and runs tasks. If the queues hold more than maxBacklog for each, it activates a parked one.
//   - At most one is asleep in the poller. It waits for the next poll or, only if none is active, for any event.
//   - The others are parked.
//
// Invariant: until Close, a worker is active or asleep.
type workerPool struct {
	activeCount, parkedCount int
	hasSleeper               bool
	runningCount             int // The active workers that are within a task.
	// generation rises when the watchdog replaces the running workers. Those are in none of the states
	// until their tasks wait. They are then active again, and surplusCount workers exit instead of parking.
	generation, surplusCount int
	meanTaskTime             time.Duration
	busyTime                 time.Duration // The result of GetBusyTime.

	wakeups    chan struct{} // Has room for every parked worker.
	goroutines sync.WaitGroup
}

func (p *workerPool) recordTaskTime(elapsed time.Duration) {
	p.meanTaskTime += (min(elapsed, maxRoundTime) - p.meanTaskTime) / taskTimeWindow
	p.busyTime += min(elapsed, maxRoundTime) / time.Duration(max(p.activeCount, 1))
}

// GetBusyTime returns for how long the workers have run tasks since one of them last had none. No task counts for
// over maxRoundTime, so a pause of the process adds only the work of its backlog. A nil Loop cannot tell, and returns the maximum.
func (l *Loop) GetBusyTime() time.Duration {
	if l == nil {
		return math.MaxInt64
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.workers.busyTime
}

// isBehind reports whether a parked worker should help with queuedCount tasks.
func (p *workerPool) isBehind(queuedCount int) bool {
	return p.parkedCount > 0 && time.Duration(queuedCount)*p.meanTaskTime > time.Duration(p.activeCount)*maxBacklog
}

func (p *workerPool) unpark() {
	p.parkedCount--
	p.activeCount++
	p.wakeups <- struct{}{}
}

func (p *workerPool) unparkAll() {
	for p.parkedCount > 0 {
		p.unpark()
	}
}

func (l *Loop) startWorkers(count int) {
	l.workers.wakeups, l.workers.activeCount = make(chan struct{}, count), count
	for range count {
		l.workers.goroutines.Go(l.runWorker)
	}
}

func (l *Loop) addWorkerLocked() {
	l.workers.unpark()
	// Other processors take the goroutine that this one readied last only after a sleep.
	l.mutex.Unlock()
	runtime.Gosched()
	l.mutex.Lock()
}

// runWorker starts as an active worker.
func (l *Loop) runWorker() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for events, hasSlept := new(eventBuffer), false; !l.isClosed; {
		if hasSlept || readClock() >= l.lastPoll+min(l.batchInterval, maxRoundTime) {
			l.collectTasksLocked(events, 0)
			l.watchdog.beginRound(l.lastPoll)
		}
		hasFlushed := l.runRoundLocked()
		if !l.hasTasksLocked() {
			l.workers.busyTime = 0
		}
		switch hasSlept = false; {
		case l.isClosed:
		case hasFlushed && l.hasTasksLocked():
			l.yieldLocked()
		case l.needsSleeperLocked():
			l.sleepLocked()
			hasSlept = true
		case !l.parkLocked():
			return
		}
	}
}

// yieldLocked lets other goroutines, such as those that accept and dial, run while every processor has a worker.
func (l *Loop) yieldLocked() {
	if l.workers.activeCount < cap(l.workers.wakeups) {
		return
	}
	l.mutex.Unlock()
	concurrency.YieldProcessor()
	l.mutex.Lock()
}

// needsSleeperLocked reports whether an active worker that has no task must sleep, instead of parking.
// A loop without batches has no time for its next poll, so there only the last active worker sleeps.
func (l *Loop) needsSleeperLocked() bool {
	return !l.workers.hasSleeper && (l.workers.activeCount == 1 || l.batchInterval > 0)
}

// parkLocked returns once the worker is active again, or false if it must exit.
func (l *Loop) parkLocked() (isActive bool) {
	l.workers.activeCount--
	if l.workers.surplusCount > 0 {
		l.workers.surplusCount--
		return false
	}
	l.workers.parkedCount++
	l.mutex.Unlock()
	<-l.workers.wakeups
	l.mutex.Lock()
	return true
}

// sleepLocked returns at the earliest deadline or at the next poll. An idle loop has none, and waits for a socket or a task instead.
func (l *Loop) sleepLocked() {
	isLast, wakeTime := l.workers.activeCount == 1, l.timers.getEarliest()
	isIdle := isLast && (l.batchInterval == 0 || l.timers.countShort() < minBatchedRequests)
	if !isIdle {
		wakeTime = min(wakeTime, l.lastPoll+l.batchInterval)
	}
	now := readClock()
	if wakeTime <= now {
		return
	}
	l.watchdog.endRound()
	l.workers.activeCount--
	l.workers.hasSleeper, l.isIdle = true, isIdle
	l.mutex.Unlock()
	l.poller.sleep(now, wakeTime, isIdle)
	l.mutex.Lock()
	if isIdle && !l.isIdle {
		l.poller.setInterrupted(false)
	}
	l.workers.activeCount++
	l.workers.hasSleeper, l.isIdle = false, false
}

// runTaskLocked resumes t, which has just left its queue, and returns the time at which the worker is free again.
func (l *Loop) runTaskLocked(t *Task, start time.Duration) (end time.Duration) {
	workers, generation := &l.workers, l.workers.generation
	workers.runningCount++
	l.resumeLocked(t, start)
	if generation == workers.generation {
		workers.runningCount--
	} else {
		workers.activeCount++
		workers.surplusCount++
		l.interruptLocked()
	}
	end = readClock()
	workers.recordTaskTime(end - start)
	if workers.isBehind(l.countTasksLocked()) {
		l.addWorkerLocked()
		return readClock()
	}
	return end
}

// replaceBlockedWorkers starts a new worker for each running one, once none has polled for watchdogTimeout.
func (l *Loop) replaceBlockedWorkers() {
	for l.watchdog.waitForTimeout() {
		l.mutex.Lock()
		if l.workers.runningCount > 0 && readClock()-l.lastPoll >= watchdogTimeout {
			for range l.workers.runningCount {
				l.workers.goroutines.Go(l.runWorker)
			}
			l.workers.runningCount = 0
			l.workers.generation++
		}
		l.mutex.Unlock()
	}
}
