// Package taskloop runs many blocking-style tasks on one goroutine, with one poll call for all
// their sockets.
//
// A goroutine for each connection costs a thread wakeup for each message, in the sender's process
// as well as the receiver's. A task is a coroutine, so resuming it involves no scheduler, and a
// loop that polls between short sleeps is never woken by a peer. journal/benchmark.md has the
// measurements.
//
// The server's eventloop package moves tasks between threads. Here the caller
// drives the loop, so that a send schedule shares its thread and needs no locks.
package taskloop

import (
	"iter"
	"time"
)

// Loop and its tasks belong to one goroutine at a time. The zero value is not usable: see New.
// With open sockets it occupies one of GOMAXPROCS even while it waits.
type Loop struct {
	poller
	tasks map[*Task]struct{}
	// earliestDeadline is at most the deadline of any task, or zero if none has one.
	earliestDeadline time.Time
	// finishedCalls receives a task when the function that it passed to RunBlocking has returned.
	finishedCalls    chan *Task
	runningCallCount int
}

// InputWaiter is implemented by the connections of DialTCP.
type InputWaiter interface {
	// WaitForInput returns once a Read would probably not block.
	WaitForInput() error
}

// Task is a coroutine of a Loop. It must block only through its own methods and its sockets, and
// must hold no mutex while it does.
type Task struct {
	loop        *Loop
	resume      func() (struct{}, bool)
	yield       func(struct{}) bool
	deadline    time.Time // Zero unless the task is in suspendUntil.
	hasTimedOut bool
}

// New returns a loop with no tasks.
func New() *Loop {
	return &Loop{tasks: map[*Task]struct{}{}, finishedCalls: make(chan *Task, 1024)}
}

// StartTask runs body until it first blocks or returns.
func (l *Loop) StartTask(body func(*Task)) {
	task := &Task{loop: l}
	task.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
		task.yield = yield
		l.tasks[task] = struct{}{}
		defer delete(l.tasks, task)
		body(task)
	})
	task.Resume()
}

// Suspend blocks the task until Resume.
func (t *Task) Suspend() { t.yield(struct{}{}) }

// Resume runs a task that has called Suspend, until it blocks again or returns.
func (t *Task) Resume() { t.resume() }

// Sleep blocks the task until the first Poll that ends after duration.
func (t *Task) Sleep(duration time.Duration) { t.suspendUntil(time.Now().Add(duration)) }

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

// suspendUntil returns false if the deadline passes before Resume. A zero deadline never passes.
func (t *Task) suspendUntil(deadline time.Time) bool {
	t.deadline, t.hasTimedOut = deadline, false
	t.loop.noteDeadline(deadline)
	t.Suspend()
	t.deadline = time.Time{}
	return !t.hasTimedOut
}

func (l *Loop) noteDeadline(deadline time.Time) {
	if l.earliestDeadline.IsZero() || hasPassed(deadline, l.earliestDeadline) {
		l.earliestDeadline = deadline
	}
}

func hasPassed(deadline, now time.Time) bool { return !deadline.IsZero() && !now.Before(deadline) }

// Poll waits up to timeout for a socket or a blocking call, and then runs every task that can
// continue. A task's deadline does not end the wait. With open sockets, timeout is rounded up to
// milliseconds.
func (l *Loop) Poll(timeout time.Duration) {
	if l.hasOpenSockets() {
		if l.runningCallCount > 0 {
			timeout = min(timeout, time.Millisecond) // The end of a call does not interrupt the poller.
		}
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
	l.resumeExpiredTasks()
}

// PollAfter is Poll with a wait that no socket ends, and that has microsecond resolution.
func (l *Loop) PollAfter(delay time.Duration) {
	if l.hasOpenSockets() && delay > 0 {
		sleepThread(delay)
		delay = 0
	}
	l.Poll(delay)
}

func (l *Loop) resumeExpiredTasks() {
	now := time.Now()
	if !hasPassed(l.earliestDeadline, now) {
		return
	}
	l.earliestDeadline = time.Time{}
	for task := range l.tasks {
		if task.hasTimedOut = hasPassed(task.deadline, now); task.hasTimedOut {
			task.Resume()
		}
		l.noteDeadline(task.deadline)
	}
}
