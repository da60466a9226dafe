package eventloop

import "time"

// ManualLoop is a Loop without workers, for the load generator. Its tasks run only within
// its methods, so they share their caller's thread and need no locks.
type ManualLoop struct {
	*Loop
	events eventBuffer
}

// DialedConn is a connection of a ManualLoop.
type DialedConn interface {
	Conn
	// WaitForInput returns once a Read would probably not wait, so that no buffer is held until then.
	// It fails at the read deadline, or at deadline if that is earlier and not zero.
	WaitForInput(deadline time.Time) error
}

// NewManual returns a loop with no tasks. It opens its poller in the first Dial.
func NewManual() *ManualLoop { return &ManualLoop{Loop: &Loop{manualWakeups: make(chan struct{}, 1)}} }

// RunTasks runs one round of the tasks that are ready, and reports whether any remain.
func (l *ManualLoop) RunTasks() (hasMoreTasks bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.runRoundLocked()
	return l.hasTasksLocked()
}

// ResumeTask is Wake, but runs a waiting task at once. Another task may call it.
func (l *ManualLoop) ResumeTask(t *Task) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if t.state != stateWaiting {
		l.wakeLocked(t)
		return
	}
	l.timers.remove(t)
	l.resumeLocked(t, readClock())
}

// Poll waits up to timeout for a task to become ready, and then calls RunTasks. A task's deadline does not end the wait.
//
// After a Dial, only sockets end it, timeout is rounded up to milliseconds, and the wait occupies one of GOMAXPROCS.
// The runtime's monitor thread would otherwise wake every 20 us, which was 40% of the CPU at a low rate.
func (l *ManualLoop) Poll(timeout time.Duration) {
	l.mutex.Lock()
	if l.hasTasksLocked() {
		timeout = 0
	}
	l.isIdle = l.poller == nil && timeout > 0
	if l.isIdle {
		l.mutex.Unlock()
		select {
		case <-l.manualWakeups:
		case <-time.After(timeout):
		}
		l.mutex.Lock()
	}
	l.collectTasksLocked(&l.events, timeout)
	l.mutex.Unlock()
	l.RunTasks()
}

// PollAfter is Poll with a wait that no socket ends, and that has microsecond resolution.
func (l *ManualLoop) PollAfter(delay time.Duration) {
	if l.poller != nil && delay > 0 {
		sleepThread(delay)
		delay = 0
	}
	l.Poll(delay)
}
