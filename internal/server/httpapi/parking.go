package httpapi

import (
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/rpc/eventloop"
)

const (
	// maxWaitingWrites is how many batches wait for the router's pacer with their bodies in memory.
	maxWaitingWrites = 16
	// unparkInterval bounds the wait after a released batch that never reached the pacer.
	unparkInterval = 25 * time.Millisecond
)

var writeRequestPrefix = []byte("POST /v1/write ")

// parkingState is guarded by parkedWrites.mutex.
type parkingState uint8

const (
	stateNotParked parkingState = iota
	stateParked
	stateReleased
)

// parkedWrites holds, in the order of their arrival, the batches behind those that wait for the pacer.
// Their bodies stay in the kernel, so TCP slows the writers. It has at most one entry for each connection.
type parkedWrites struct {
	loop         *eventloop.Loop
	countWaiting func() int

	mutex    sync.Mutex
	queue    []parkedWrite
	releaser *eventloop.Task // Runs releaseRequests while queue is not empty.
	// releasedCount counts the released batches that have not reached the pacer, until releaseExpiry.
	releasedCount int
	releaseExpiry time.Time
}

type parkedWrite struct {
	state *parkingState
	task  *eventloop.Task
}

// parkRequest reports whether a batch must wait. If so, task is woken later and asks again. A nil p parks nothing.
// An unauthorized request is not parked, because it would take the turn of a batch and never reach the pacer.
// Nor is a small one, which may pass the waiting batches.
func (p *parkedWrites) parkRequest(state *parkingState, task *eventloop.Task, mayPark func() bool) (isParked bool) {
	if p == nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isBusy := func() bool { return len(p.queue) > 0 || p.countWaiting() >= maxWaitingWrites }
	switch {
	case *state == stateReleased:
		*state = stateNotParked
	case *state == stateNotParked && isBusy() && mayPark():
		*state = stateParked
		p.queue = append(p.queue, parkedWrite{state, task})
		if len(p.queue) == 1 {
			p.releaser = p.loop.NewTask()
			p.releaser.Start(p.releaseRequests)
		}
	}
	return *state == stateParked
}

// recordArrival is called when a batch reaches the pacer.
func (p *parkedWrites) recordArrival() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.releasedCount = max(p.releasedCount-1, 0)
}

// wakeReleaser is called when a batch has stopped waiting for the pacer.
func (p *parkedWrites) wakeReleaser() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.queue) > 0 {
		p.releaser.Wake()
	}
}

func (p *parkedWrites) releaseRequests() (deadline time.Time, isDone bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if now := time.Now(); !now.Before(p.releaseExpiry) {
		p.releasedCount, p.releaseExpiry = 0, now.Add(unparkInterval)
	}
	for range min(maxWaitingWrites-p.countWaiting()-p.releasedCount, len(p.queue)) {
		p.releasedCount++
		first := p.queue[0]
		p.queue[0], p.queue = parkedWrite{}, p.queue[1:]
		*first.state = stateReleased
		first.task.Wake()
	}
	return p.releaseExpiry, len(p.queue) == 0
}
