package eventloop

import (
	"iter"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
)

type taskState uint8

const (
	stateDetached taskState = iota // The task's code runs on an ordinary goroutine.
	stateWaiting
	stateQueued
	stateRunning
	stateWoken // Running, and to be queued again when it waits.
)

// Task is one sequence of execution that can move between ordinary goroutines and a Loop.
// Any goroutine may call Wake. Only the task's own code may call the other methods.
type Task struct {
	loop  *Loop
	queue *taskQueue

	// Guarded by loop.mutex.
	state      taskState
	next       *Task // In queue.
	timerList  *timerList
	timerIndex int

	// Written by the task before it yields, and read by its worker afterwards.
	deadline     time.Duration // By readClock.
	blockingBody func()

	step      StepFunc            // Nil once it has reported that the task is done.
	coroutine *coroutine          // Nil between steps.
	yield     func(struct{}) bool // Nil while the task is detached.

	wakeups  chan struct{}
	finished chan struct{} // Set during Run.
	timer    *time.Timer
}

// StepFunc is one step of a task. Unless the task is done, the next step follows a Wait for deadline.
type StepFunc func() (deadline time.Time, isDone bool)

// coroutine runs one step at a time, of any task. Reusing the latest idle one keeps its stack grown and in the CPU cache.
type coroutine struct {
	task   *Task // Nil once the step has returned.
	resume func() (struct{}, bool)
	stop   func()
}

func newCoroutine() *coroutine {
	c := new(coroutine)
	c.resume, c.stop = iter.Pull(func(yield func(struct{}) bool) {
		for isAlive := true; isAlive; isAlive = yield(struct{}{}) {
			t := c.task
			t.yield = yield
			deadline, isDone := t.step()
			t.deadline, t.yield, c.task = toClockTime(deadline), nil, nil
			if isDone {
				t.step = nil
			}
		}
	})
	return c
}

// NewTask returns a task that is detached.
func (l *Loop) NewTask() *Task {
	t := &Task{loop: l, wakeups: make(chan struct{}, 1)}
	if l != nil {
		t.queue = &l.ready
	}
	return t
}

// NewFlushTask returns a task that the loop resumes only at the end of a round.
func (l *Loop) NewFlushTask() *Task {
	t := l.NewTask()
	if l != nil {
		t.queue = &l.flushes
	}
	return t
}

// Run runs body on the loop, and returns when it does. Every other task of the loop may be delayed while body
// runs, so body must use RunBlocking for long work, and for any wait other than Wait and its own connection's I/O.
func (t *Task) Run(body func()) {
	if t.loop == nil {
		body()
		return
	}
	t.finished = make(chan struct{})
	t.Go(body)
	<-t.finished
	t.finished = nil
}

// Go is Run, but returns at once.
func (t *Task) Go(body func()) {
	t.Start(func() (time.Time, bool) {
		body()
		return time.Time{}, true
	})
}

// Start runs step repeatedly, under the rules of Run, and returns at once. On a loop, the task has no stack between steps.
func (t *Task) Start(step StepFunc) {
	if t.loop == nil {
		go func() {
			for deadline, isDone := step(); !isDone; deadline, isDone = step() {
				t.Wait(deadline)
			}
		}()
		return
	}
	t.step = step
	t.attachToLoop()
}

func (t *Task) attachToLoop() {
	t.loop.mutex.Lock()
	t.loop.enqueueLocked(t, t.queue)
	t.loop.mutex.Unlock()
}

func (t *Task) runBlockingBody() {
	t.blockingBody()
	t.blockingBody = nil
	t.attachToLoop()
}

// IsOnLoop reports whether the task's code delays other tasks while it runs.
func (t *Task) IsOnLoop() bool { return t.yield != nil }

// RunBlocking runs body outside the loop.
func (t *Task) RunBlocking(body func()) {
	yield := t.yield
	if yield == nil {
		body()
		return
	}
	t.blockingBody, t.yield = body, nil
	yield(struct{}{})
	t.yield = yield
}

// Wait returns after a Wake, or at deadline unless that is zero. It may return earlier. A Wake since the
// previous Wait counts, unless the task has entered or left Run or RunBlocking since.
func (t *Task) Wait(deadline time.Time) { t.waitUntil(toClockTime(deadline)) }

// Sleep is a Wait that no Wake ends.
func (t *Task) Sleep(duration time.Duration) {
	for deadline := readClock() + duration; readClock() < deadline; {
		t.waitUntil(deadline)
	}
}

func (t *Task) waitUntil(deadline time.Duration) {
	switch {
	case t.yield != nil:
		t.deadline = deadline
		t.yield(struct{}{})
	case deadline == noDeadline:
		<-t.wakeups
	default:
		if t.timer == nil {
			t.timer = time.NewTimer(noDeadline)
		}
		t.timer.Reset(deadline - readClock())
		select {
		case <-t.wakeups:
		case <-t.timer.C:
		}
	}
}

// YieldToFlushes lets the round's calls leave first, so that their peers work while the task continues. It counts as a Wait.
func (t *Task) YieldToFlushes() {
	if t.loop != nil {
		t.yieldInto(&t.loop.flushes)
	}
}

// yieldInto puts the task at the end of queue, if it is on the loop.
func (t *Task) yieldInto(queue *taskQueue) {
	if usualQueue := t.queue; t.yield != nil {
		t.queue = queue
		t.Wake()
		t.waitUntil(noDeadline)
		t.queue = usualQueue
	}
}

// Wake ends the task's current or next Wait.
func (t *Task) Wake() {
	if t.loop == nil {
		concurrency.TrySend(t.wakeups)
		return
	}
	t.loop.mutex.Lock()
	t.loop.wakeLocked(t)
	t.loop.mutex.Unlock()
}

// taskQueue is a FIFO list, linked through Task.next.
type taskQueue struct {
	first, last *Task
	length      int
}

func (q *taskQueue) push(t *Task) {
	q.length++
	if q.length == 1 {
		q.first = t
	} else {
		q.last.next = t
	}
	q.last = t
}

func (q *taskQueue) pop() *Task {
	t := q.first
	q.first, t.next = t.next, nil
	q.length--
	return t
}
