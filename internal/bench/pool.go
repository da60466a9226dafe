package bench

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/workload"
)

// maxSendDelay is how far behind its schedule a request may be before it is counted as failed
// without being sent. It bounds the backlog of an overloaded run.
const maxSendDelay = time.Second

// request is one scheduled query or batch. The worker that sends it draws its content.
type request struct {
	phase     *phaseRun
	scheduled time.Time
	random    workload.Random
	// duplicateOps is set for the second copy of a batch.
	duplicateOps []workload.Op
}

// workerPool runs each request on a goroutine that owns a connection. It grows on demand, and
// reuses the most recently idle worker so that few connections stay in the CPU caches.
type workerPool struct {
	connect func() Connection
	handle  func(Connection, *request)
	// slots holds one element for each request in flight.
	slots   chan struct{}
	workers sync.WaitGroup

	mutex sync.Mutex
	idle  []chan request
}

func newWorkerPool(initialSize, maxSize int, connect func() Connection, handle func(Connection, *request)) *workerPool {
	pool := &workerPool{connect: connect, handle: handle, slots: make(chan struct{}, maxSize)}
	for range min(initialSize, maxSize) {
		pool.idle = append(pool.idle, pool.startWorker())
	}
	return pool
}

func (p *workerPool) startWorker() chan request {
	requests := make(chan request, 1)
	p.workers.Go(func() {
		connection := p.connect()
		defer connection.Close()
		var current request
		for current = range requests {
			p.handle(connection, &current)
			p.mutex.Lock()
			p.idle = append(p.idle, requests)
			p.mutex.Unlock()
			<-p.slots
		}
	})
	return requests
}

// submitRequest blocks while the pool is full.
func (p *workerPool) submitRequest(ctx context.Context, next request) bool {
	if p.trySubmitRequest(next) {
		return true
	}
	select {
	case p.slots <- struct{}{}:
		p.assignWorker(next)
		return true
	case <-ctx.Done():
		return false
	}
}

func (p *workerPool) trySubmitRequest(next request) bool {
	select {
	case p.slots <- struct{}{}:
		p.assignWorker(next)
		return true
	default:
		return false
	}
}

func (p *workerPool) assignWorker(next request) {
	var worker chan request
	p.mutex.Lock()
	if count := len(p.idle); count > 0 {
		worker, p.idle = p.idle[count-1], p.idle[:count-1]
	}
	p.mutex.Unlock()
	if worker == nil {
		worker = p.startWorker()
	}
	worker <- next
}

// Close waits for the requests in flight. Afterwards the pool is permanently full.
func (p *workerPool) Close() {
	for range cap(p.slots) {
		p.slots <- struct{}{}
	}
	for _, worker := range p.idle {
		close(worker)
	}
	p.workers.Wait()
}

// schedule is a Poisson arrival process whose rate is set by the current phase.
type schedule struct {
	pool     *workerPool
	random   workload.Random
	getPhase func() *phaseRun
	getRate  func(*phaseRun) float64 // Requests per second.
	onUnsent func(*request)
}

// dispatchRequests submits requests at their scheduled times, whether or not earlier ones have
// been answered, until ctx is done.
func (s *schedule) dispatchRequests(ctx context.Context) {
	// Gaps are memoryless, so a long one can be cut off here and drawn again at the next rate.
	const maxGap = 10 * time.Millisecond
	next := request{scheduled: time.Now()}
	for ctx.Err() == nil {
		next.phase = s.getPhase().findPhaseAt(next.scheduled)
		gapSeconds := -math.Log(s.random.Float64()) / s.getRate(next.phase)
		arrives := gapSeconds < maxGap.Seconds()
		if !arrives {
			gapSeconds = maxGap.Seconds()
		}
		next.scheduled, next.random = next.scheduled.Add(time.Duration(gapSeconds*1e9)), s.random.Fork()
		remaining := time.Until(next.scheduled)
		time.Sleep(remaining)
		if arrives && (remaining < -maxSendDelay || !s.pool.submitRequest(ctx, next)) {
			s.onUnsent(&next)
		}
	}
}
