package storagenode

import (
	"context"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/rpc/eventloop"
)

// startTask runs body, which must return once the task is woken after the node has stopped.
func (n *Node) startTask(task *eventloop.Task, body func()) {
	context.AfterFunc(n.ctx, task.Wake)
	n.goroutines.Go(func() { task.Run(body) })
}

// update gives the Machine one input and performs the resulting actions.
// It returns false, without calling input, if the node has stopped.
func (n *Node) update(input func(now time.Duration)) bool { return n.runInput(input, n.drainMachine) }

// queueInput is update, but leaves the actions to drainTask, which runs after the other inputs that have arrived.
func (n *Node) queueInput(input func(now time.Duration)) bool {
	return n.runInput(input, func(now time.Duration) time.Duration { return now })
}

func (n *Node) runInput(input func(now time.Duration), finishInput func(now time.Duration) (drainAt time.Duration)) bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.stopCause != nil {
		return false
	}
	now := n.uptime.Elapsed()
	input(now)
	n.scheduleDrain(finishInput(now))
	return true
}

// scheduleDrain makes drainTask run by deadline, unless that is 0. The caller holds the mutex.
func (n *Node) scheduleDrain(deadline time.Duration) {
	if deadline != 0 && (n.drainAt == 0 || deadline < n.drainAt) {
		n.drainAt = deadline
		n.drainTask.Wake()
	}
}

// drainMachine performs the Machine's actions and returns its next deadline. The caller holds the mutex.
func (n *Node) drainMachine(now time.Duration) time.Duration {
	n.machine.Drain(now, n.performActions)
	for _, pipeline := range n.pipelines {
		if n.machine.HasBatch(pipeline.id) {
			concurrency.TrySend(pipeline.batchSignal)
		}
	}
	if n.isSkippingTicks && !n.machine.IsIdle() {
		n.isSkippingTicks = false
		concurrency.TrySend(n.activitySignal)
	}
	return n.machine.NextDeadline()
}

func (n *Node) runDrains() {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for n.stopCause == nil {
		n.drainAt = n.drainMachine(n.uptime.Elapsed())
		var deadline time.Time
		if n.drainAt != 0 {
			delay := n.drainAt - n.uptime.Elapsed()
			deadline = time.Now().Add(delay)
		}
		n.mutex.Unlock()
		n.drainTask.Wait(deadline)
		n.mutex.Lock()
	}
}
