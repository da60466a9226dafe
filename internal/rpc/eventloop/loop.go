// Package eventloop runs many connections' code on one thread, and on more only while that thread falls behind.
//
// The Go scheduler wakes another thread whenever one goroutine makes another runnable, which costs more than
// routing a query. A Task is a coroutine instead: it is written in blocking style, so that the HTTP and TLS
// libraries run unchanged, but the loop resumes it directly. journal/event-loop.md has the measurements.
//
// A nil *Loop is valid. Its tasks are ordinary goroutines, and its connections those of package net.
package eventloop

import (
	"cmp"
	"runtime"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
)

const (
	// maxRoundTime is how long the workers run tasks before they flush and poll again.
	maxRoundTime = time.Millisecond
	// A round that has output for many sockets lasts roundTimePerWriter for each, up to maxWideRoundTime.
	// Writing to all of them would otherwise take several times as long as the round.
	roundTimePerWriter = 50 * time.Microsecond
	maxWideRoundTime   = 5 * time.Millisecond
	// arrivalPeriod is the number of tasks among which at least one is an arrival.
	arrivalPeriod     = 8
	maxIdleCoroutines = 1024
)

// Loop schedules tasks. It is safe for concurrent use.
type Loop struct {
	poller        *poller
	watchdog      *watchdog // Set only by NewWithWatchdog.
	batchInterval time.Duration
	manualWakeups chan struct{} // Set only in a ManualLoop.

	mutex spinningMutex
	// The queues are in order of priority. New input from clients follows the work in progress, which would otherwise
	// time out behind it. Flushes come last, so that one write carries the output of a whole round.
	ready, arrivals, flushes taskQueue
	popCount                 int
	writerCount              int // The flush tasks woken since the last flush.
	timers                   timers
	workers                  workerPool
	lastPoll                 time.Duration // By readClock.
	roundStart               time.Duration // When a worker first looked for tasks after the last flush, or 0 before that.
	connections              []*connection // Indexed by descriptor.
	idleCoroutines           []*coroutine
	// isIdle is set while the only awake worker sleeps for longer than batchInterval, and so must be interrupted.
	isIdle   bool
	isClosed bool
}

// New starts a loop, or returns nil on systems other than Linux. While the loop is busy, it starts a
// round in each batchInterval, instead of being woken by its sockets. 0 disables that.
func New(batchInterval time.Duration) (*Loop, error) { return startLoop(batchInterval, nil) }

// NewWithWatchdog starts a loop whose tasks may block, if that is rare. Once no worker
// has polled for one to three times watchdogTimeout, a new one runs the other tasks.
func NewWithWatchdog() (*Loop, error) {
	watchdog, err := openWatchdog()
	if err != nil {
		return nil, err
	}
	return startLoop(0, watchdog)
}

func startLoop(batchInterval time.Duration, watchdog *watchdog) (*Loop, error) {
	poller, err := openPoller()
	if poller == nil {
		watchdog.close()
		return nil, err
	}
	l := &Loop{poller: poller, watchdog: watchdog, batchInterval: batchInterval}
	l.startWorkers(runtime.GOMAXPROCS(0))
	if watchdog != nil {
		go l.replaceBlockedWorkers()
	}
	return l, nil
}

// Close stops the loop. Tasks that have not returned are never resumed.
func (l *Loop) Close() error {
	if l == nil {
		return nil
	}
	l.mutex.Lock()
	l.isClosed = true
	l.interruptLocked()
	l.workers.unparkAll()
	l.mutex.Unlock()
	l.workers.goroutines.Wait()
	l.watchdog.close()
	for _, idle := range l.idleCoroutines {
		idle.stop()
	}
	if l.poller == nil {
		return nil
	}
	return l.poller.close()
}

// collectTasksLocked queues the tasks that have input within timeout, and then those whose deadline has passed.
func (l *Loop) collectTasksLocked(events *eventBuffer, timeout time.Duration) {
	l.lastPoll = readClock() // Other workers do not poll meanwhile.
	for l.poller != nil && l.pollLocked(events, timeout) {
		timeout = 0
	}
	l.timers.expire(readClock(), l.wakeLocked)
}

func (l *Loop) countTasksLocked() int { return l.ready.length + l.arrivals.length + l.flushes.length }

func (l *Loop) hasTasksLocked() bool { return l.countTasksLocked() > 0 }

// runRoundLocked runs ready tasks until there are none or the round's time is over, and then the flushes.
// It returns false, without flushing, if only other workers' tasks remain of the round. The last of those workers flushes.
func (l *Loop) runRoundLocked() (hasFlushed bool) {
	now := readClock()
	for !l.isRoundOverLocked(now) {
		if l.ready.length+l.arrivals.length > 0 {
			now = l.runTaskLocked(l.popTaskLocked(), now)
		} else if l.workers.runningCount > 0 {
			return false
		} else {
			break
		}
	}
	l.roundStart, l.writerCount = 0, 0
	for count := l.flushes.length; count > 0 && l.flushes.length > 0; count-- {
		now = l.runTaskLocked(l.flushes.pop(), now)
	}
	return true
}

func (l *Loop) isRoundOverLocked(now time.Duration) bool {
	l.roundStart = cmp.Or(l.roundStart, now)
	return now >= l.roundStart+l.getRoundTimeLocked()
}

func (l *Loop) getRoundTimeLocked() time.Duration {
	return min(max(time.Duration(l.writerCount)*roundTimePerWriter, maxRoundTime), maxWideRoundTime)
}

func (l *Loop) popTaskLocked() *Task {
	l.popCount++
	if l.ready.length == 0 || (l.arrivals.length > 0 && l.popCount%arrivalPeriod == 0) {
		return l.arrivals.pop()
	}
	return l.ready.pop()
}

// resumeLocked runs a task, without the mutex, until it waits or its step returns.
func (l *Loop) resumeLocked(t *Task, now time.Duration) {
	t.state = stateRunning
	if count := len(l.idleCoroutines); t.coroutine == nil && count > 0 {
		t.coroutine, l.idleCoroutines = l.idleCoroutines[count-1], l.idleCoroutines[:count-1]
	}
	l.mutex.Unlock()
	if t.coroutine == nil {
		t.coroutine = newCoroutine()
	}
	t.coroutine.task = t
	t.coroutine.resume()
	l.mutex.Lock()
	if t.coroutine.task == nil {
		l.releaseCoroutineLocked(t)
	}
	switch {
	case t.blockingBody != nil:
		t.state = stateDetached
		go t.runBlockingBody()
	case t.step == nil:
		t.state = stateDetached
		if t.finished != nil {
			close(t.finished)
		}
	case t.state == stateWoken:
		l.enqueueLocked(t, t.queue)
	default:
		t.state = stateWaiting
		l.timers.add(t, now)
	}
}

func (l *Loop) releaseCoroutineLocked(t *Task) {
	if len(l.idleCoroutines) < maxIdleCoroutines {
		l.idleCoroutines = append(l.idleCoroutines, t.coroutine)
	} else {
		t.coroutine.stop()
	}
	t.coroutine = nil
}

func (l *Loop) wakeLocked(t *Task) { l.wakeIntoLocked(t, nil) }

// wakeIntoLocked uses the task's own queue if queue is nil.
func (l *Loop) wakeIntoLocked(t *Task, queue *taskQueue) {
	switch t.state {
	case stateDetached:
		concurrency.TrySend(t.wakeups)
	case stateWaiting:
		if t.queue == &l.flushes {
			l.writerCount++
		}
		l.timers.remove(t)
		l.enqueueLocked(t, cmp.Or(queue, t.queue))
	case stateRunning:
		t.state = stateWoken
	}
}

func (l *Loop) enqueueLocked(t *Task, queue *taskQueue) {
	t.state = stateQueued
	queue.push(t)
	l.interruptLocked()
}

func (l *Loop) interruptLocked() {
	if !l.isIdle {
		return
	}
	l.isIdle = false
	if l.manualWakeups != nil {
		concurrency.TrySend(l.manualWakeups)
	} else {
		l.poller.setInterrupted(true)
	}
}

var processStart = time.Now()

// readClock returns the monotonic time since the process started.
func readClock() time.Duration { return time.Since(processStart) }
