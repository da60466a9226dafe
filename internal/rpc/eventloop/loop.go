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
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
)

const (
	// extraWorkerDelay is how long the first worker runs without sleeping before others join it.
	// Workers share a mutex and each task's memory, so two cost a fifth more for each request than one.
	extraWorkerDelay = 1500 * time.Microsecond
	// workPerWorker is the work in one round for which one worker is used.
	workPerWorker = 500 * time.Microsecond
	// maxRoundTime is how long a worker runs tasks before it flushes, and the first worker polls again.
	maxRoundTime = time.Millisecond
	// A round that has output for many sockets lasts roundTimePerWriter for each, up to maxWideRoundTime.
	// Writing to all of them would otherwise take several times as long as the round.
	roundTimePerWriter = 50 * time.Microsecond
	maxWideRoundTime   = 5 * time.Millisecond
	// arrivalPeriod is the number of tasks among which at least one is an arrival.
	arrivalPeriod = 8
	// minBatchedRequests is the number of tasks with a short deadline from which the loop sleeps
	// between rounds. Below it there is little to combine, and waiting would slow sequential clients.
	minBatchedRequests = 8
	maxIdleCoroutines  = 1024
	watchdogTimeout    = 5 * time.Millisecond
)

// Loop schedules tasks. It is safe for concurrent use.
type Loop struct {
	poller        *poller
	watchdog      *watchdog // Set only by NewWithWatchdog.
	batchInterval time.Duration
	workerWakeups chan struct{}
	workers       sync.WaitGroup
	manualWakeups chan struct{} // Set only in a ManualLoop.

	mutex sync.Mutex
	// The queues are in order of priority. New input from clients follows the work in progress, which would otherwise
	// time out behind it. Flushes come last, so that one write carries the output of a whole round.
	ready, arrivals, flushes taskQueue
	popCount                 int
	writerCount              int // The flush tasks woken since the last flush.
	timers                   timers
	workTime                 time.Duration // Of all workers, since the round began.
	lastPoll, lastWakeup     time.Duration // By readClock.
	connections              []*connection // Indexed by descriptor.
	idleCoroutines           []*coroutine
	roundStart               time.Duration // Of the first worker, or 0 between its rounds.
	generation               int           // The number of first workers that were replaced.
	// isIdle is set while the first worker sleeps for longer than batchInterval, and so must be interrupted.
	isIdle   bool
	isClosed bool
}

// New starts a loop, or returns nil on systems other than Linux. While the loop is busy, it starts a
// round in each batchInterval, instead of being woken by its sockets. 0 disables that.
func New(batchInterval time.Duration) (*Loop, error) { return startLoop(batchInterval, nil) }

// NewWithWatchdog starts a loop whose tasks may block, if that is rare. Once a round
// has lasted one to three times watchdogTimeout, a new worker runs the other tasks.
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
	l := &Loop{poller: poller, watchdog: watchdog, batchInterval: batchInterval, workerWakeups: make(chan struct{})}
	l.workers.Go(l.runFirstWorker)
	for range runtime.GOMAXPROCS(0) - 1 {
		l.workers.Go(l.runExtraWorker)
	}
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
	l.mutex.Unlock()
	l.workers.Wait()
	l.watchdog.close()
	for _, idle := range l.idleCoroutines {
		idle.stop()
	}
	if l.poller == nil {
		return nil
	}
	return l.poller.close()
}

// runFirstWorker starts the rounds, and is the only worker that sleeps in the poller.
func (l *Loop) runFirstWorker() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for events, generation := new(eventBuffer), l.generation; !l.isClosed; {
		start := readClock()
		l.collectTasksLocked(events, 0)
		l.wakeWorkersLocked()
		l.roundStart = l.lastPoll
		l.watchdog.beginRound(l.roundStart)
		l.runRoundLocked()
		if generation != l.generation {
			l.interruptLocked() // The tasks may have set earlier deadlines.
			return
		}
		l.roundStart = 0
		l.watchdog.endRound()
		switch now := readClock(); {
		case l.isClosed:
		case l.hasTasksLocked():
		case l.batchInterval == 0 || l.timers.countShort() < minBatchedRequests:
			l.sleepLocked(now, l.timers.getEarliest(), true)
		default:
			l.sleepLocked(now, min(start+l.batchInterval, l.timers.getEarliest()), false)
		}
	}
	close(l.workerWakeups)
}

func (l *Loop) replaceBlockedWorkers() {
	for l.watchdog.waitForTimeout() {
		l.mutex.Lock()
		if l.roundStart != 0 && readClock()-l.roundStart >= watchdogTimeout {
			l.roundStart = 0
			l.generation++
			l.workers.Go(l.runFirstWorker)
		}
		l.mutex.Unlock()
	}
}

// runExtraWorker also polls while the first worker is overdue, as when that waits for a core.
func (l *Loop) runExtraWorker() {
	events := new(eventBuffer)
	for range l.workerWakeups {
		l.mutex.Lock()
		for !l.isClosed {
			l.runRoundLocked()
			if readClock() > l.lastPoll+maxRoundTime {
				l.collectTasksLocked(events, 0)
			}
			if !l.hasTasksLocked() {
				break
			}
			l.yieldLocked()
		}
		l.interruptLocked() // The tasks may have set earlier deadlines.
		l.mutex.Unlock()
	}
}

// collectTasksLocked queues the tasks that have input within timeout, and then those whose deadline has passed.
func (l *Loop) collectTasksLocked(events *eventBuffer, timeout time.Duration) {
	for l.poller != nil && l.pollLocked(events, timeout) {
		timeout = 0
	}
	now := readClock()
	l.lastPoll = now
	l.timers.expire(now, l.wakeLocked)
}

func (l *Loop) hasTasksLocked() bool { return l.ready.length+l.arrivals.length+l.flushes.length > 0 }

// wakeWorkersLocked expects a round to hold as much work as the previous one.
// The queue does not tell, because one connection's task may wake hundreds of others.
func (l *Loop) wakeWorkersLocked() {
	if l.lastPoll-l.lastWakeup < extraWorkerDelay {
		l.workTime = 0
	}
	hasWoken := false
	for range l.workTime / workPerWorker {
		hasWoken = concurrency.TrySend(l.workerWakeups) || hasWoken
	}
	l.workTime = 0
	if hasWoken {
		// Other processors take the goroutine that this one readied last only after a sleep.
		l.mutex.Unlock()
		runtime.Gosched()
		l.mutex.Lock()
	}
}

// runRoundLocked runs ready tasks until there are none or the round's time is over, and then the flushes.
func (l *Loop) runRoundLocked() {
	start := readClock()
	now := start
	for ; l.ready.length+l.arrivals.length > 0 && now < start+l.getRoundTimeLocked(); now = readClock() {
		l.resumeLocked(l.popTaskLocked(), now)
	}
	l.writerCount = 0
	for count := l.flushes.length; count > 0 && l.flushes.length > 0; count-- {
		l.resumeLocked(l.flushes.pop(), now)
	}
	l.workTime += min(readClock()-start, maxRoundTime)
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

// yieldLocked lets other goroutines, such as those that accept and dial, run while every processor has a worker.
func (l *Loop) yieldLocked() {
	l.mutex.Unlock()
	concurrency.Yield()
	l.mutex.Lock()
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

// sleepLocked returns at wakeTime or, if isIdle is set, once a socket or a task is ready.
func (l *Loop) sleepLocked(now, wakeTime time.Duration, isIdle bool) {
	if wakeTime <= now {
		return
	}
	l.isIdle = isIdle
	l.mutex.Unlock()
	l.poller.sleep(now, wakeTime, isIdle)
	l.mutex.Lock()
	if isIdle && !l.isIdle {
		l.poller.setInterrupted(false)
	}
	l.isIdle, l.lastWakeup = false, readClock()
}

var processStart = time.Now()

// readClock returns the monotonic time since the process started.
func readClock() time.Duration { return time.Since(processStart) }
