// Package taskloop runs many blocking-style tasks on one goroutine, with one poll call for all
// their sockets.
//
// A goroutine for each connection costs a thread wakeup for each message, in the sender's process
// as well as the receiver's. A task is a coroutine, so resuming it involves no scheduler, and a
// loop that polls between short sleeps is never woken by a peer. journal/benchmark.md has the
// measurements.
//
// The server's eventloop package moves tasks between threads and exists only on Linux. Here the caller
// drives the loop, so that a send schedule shares its thread and needs no locks.
package taskloop

import (
	"iter"
	"time"

	"golang.org/x/sys/unix"
)

// Loop and its tasks belong to one goroutine at a time. The zero value is not usable: see New.
type Loop struct {
	// descriptors[i] is the event that waiters[i] waits for. Its Fd is negative for a sleep.
	descriptors []unix.PollFd
	waiters     []waiter
	ready       []*Task // Scratch space of resumeReadyTasks.
	socketCount int
	// finishedCalls receives a task when the function that it passed to RunBlocking has returned.
	finishedCalls    chan *Task
	runningCallCount int
}

type waiter struct {
	task     *Task
	deadline time.Time // Zero for none.
}

// Task is a coroutine of a Loop. It must block only through its own methods and its sockets, and
// must hold no mutex while it does.
type Task struct {
	loop        *Loop
	resume      func() (struct{}, bool)
	yield       func(struct{}) bool
	hasTimedOut bool
}

// New returns a loop with no tasks.
func New() *Loop { return &Loop{finishedCalls: make(chan *Task, 1024)} }

// StartTask runs body until it first blocks or returns.
func (l *Loop) StartTask(body func(*Task)) {
	task := &Task{loop: l}
	task.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
		task.yield = yield
		body(task)
	})
	task.Resume()
}

// Suspend blocks the task until Resume.
func (t *Task) Suspend() { t.yield(struct{}{}) }

// Resume runs a task that has called Suspend, until it blocks again or returns.
func (t *Task) Resume() { t.resume() }

// Sleep blocks the task until the first Poll that ends after duration.
func (t *Task) Sleep(duration time.Duration) { t.waitForEvent(-1, 0, time.Now().Add(duration)) }

// RunBlocking runs call on another goroutine, and blocks the task until it has returned.
func (t *Task) RunBlocking(call func()) {
	t.loop.runningCallCount++
	go func() {
		call()
		t.loop.finishedCalls <- t
	}()
	t.Suspend()
	t.loop.runningCallCount--
}

// waitForEvent returns false if the deadline passes first.
func (t *Task) waitForEvent(descriptor int, events int16, deadline time.Time) bool {
	t.loop.descriptors = append(t.loop.descriptors, unix.PollFd{Fd: int32(descriptor), Events: events})
	t.loop.waiters = append(t.loop.waiters, waiter{t, deadline})
	t.Suspend()
	return !t.hasTimedOut
}

// Poll waits up to timeout for a socket or a blocking call, and then runs every task that can
// continue. A task's deadline does not end the wait. With open sockets, timeout is rounded up to
// milliseconds.
func (l *Loop) Poll(timeout time.Duration) {
	if l.socketCount > 0 {
		l.pollSockets(timeout)
	} else if timeout > 0 {
		select {
		case task := <-l.finishedCalls:
			task.Resume()
		case <-time.After(timeout):
		}
	}
	for range len(l.finishedCalls) {
		(<-l.finishedCalls).Resume()
	}
	l.resumeReadyTasks()
}

// PollAfter is Poll with a wait that no socket ends, and that has microsecond resolution.
func (l *Loop) PollAfter(delay time.Duration) {
	if l.socketCount > 0 && delay > 0 {
		timeout := unix.NsecToTimeval(int64(delay))
		_, _ = unix.Select(0, nil, nil, nil, &timeout) // A signal only shortens the sleep.
		delay = 0
	}
	l.Poll(delay)
}

func (l *Loop) pollSockets(timeout time.Duration) {
	if l.runningCallCount > 0 {
		timeout = min(timeout, time.Millisecond) // The end of a call does not interrupt poll.
	}
	// A failed poll reports no event, so the tasks wait for the next one or for their deadlines.
	_, _ = unix.Poll(l.descriptors, int((max(timeout, 0)+time.Millisecond-1)/time.Millisecond))
}

func (l *Loop) resumeReadyTasks() {
	now, waitingCount := time.Now(), 0
	for index, waiter := range l.waiters {
		hasEvent := l.descriptors[index].Revents != 0
		if hasEvent || !waiter.deadline.IsZero() && !now.Before(waiter.deadline) {
			waiter.task.hasTimedOut = !hasEvent
			l.ready = append(l.ready, waiter.task)
			continue
		}
		l.descriptors[waitingCount], l.waiters[waitingCount] = l.descriptors[index], waiter
		waitingCount++
	}
	l.descriptors, l.waiters = l.descriptors[:waitingCount], l.waiters[:waitingCount]
	for _, task := range l.ready {
		task.Resume()
	}
	l.ready = l.ready[:0]
}
