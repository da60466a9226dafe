package bench

import (
	"net"
	"time"

	"github.com/feeddb/feeddb/internal/lab/workload"
	"github.com/feeddb/feeddb/internal/rpc/eventloop"
)

// maxSendDelay is how long a request may wait for a connection before it is counted as failed
// without being sent. It bounds the backlog of an overloaded run.
const maxSendDelay = time.Second

// request is one scheduled query or batch. The worker that sends it draws its content.
type request struct {
	phase     *phaseRun
	scheduled time.Time
	random    workload.Random
	// duplicate is set for the second copy of a batch.
	duplicate *batch
	// hedged is set for both attempts of a query once the second is sent.
	hedged *hedgedQuery
}

// worker is a task that owns one connection, and the request that it is sending.
type worker struct {
	*workerPool
	task       *eventloop.Task
	connection Connection
	request    request
	hasRequest bool
	isDialing  bool // The request counts in workerPool.dialCount.
}

// workerPool holds one sender's connections to one endpoint. It grows on demand, and reuses the
// most recently idle worker so that few connections stay in the CPU caches.
type workerPool struct {
	sender            *sender
	endpoint          int
	size, initialSize int
	dialCount         int // The requests in progress that started without a connection.
	idle              []*worker
	backlog           []request // Oldest first. Invariant: it is empty unless no worker may take a request.
	isClosed          bool
}

// startWorker opens a connection, and sends first on it unless that is nil.
func (p *workerPool) startWorker(first *request) {
	p.size++
	w := &worker{workerPool: p, task: p.sender.loop.NewTask(), hasRequest: first != nil}
	if w.hasRequest {
		w.request = *first
		w.setDialing(true)
	}
	w.task.Go(func() {
		w.connection = p.sender.trial.connectTask(p.sender.loop, w.task, p.endpoint)
		if connection, ok := w.connection.(*httpConnection); ok && !w.hasRequest {
			connection.openInAdvance()
		}
		defer w.connection.Close()
		for ; w.hasRequest || w.waitForRequest(); w.hasRequest = false {
			client := &p.sender.trial.clients[p.endpoint]
			client.BeginRequest(p.endpoint, time.Now())
			p.sender.sendRequest(w)
			client.EndRequest(p.endpoint, true, time.Now())
			w.setDialing(false)
		}
	})
}

func (w *worker) setDialing(isDialing bool) {
	w.dialCount += int(countIf(isDialing) - countIf(w.isDialing))
	w.isDialing = isDialing
}

func (w *worker) isDisconnected() bool {
	connection, ok := w.connection.(*httpConnection)
	return ok && connection.socket == nil
}

// waitForRequest sets w.request, or returns false once the pool is closed.
func (w *worker) waitForRequest() bool {
	w.dropExpiredRequests()
	if len(w.backlog) > 0 {
		w.request, w.backlog = w.backlog[0], w.backlog[1:]
		return true
	}
	w.idle = append(w.idle, w)
	for !w.hasRequest && !w.isClosed {
		w.task.Wait(time.Time{})
	}
	return !w.isClosed
}

func (p *workerPool) dropExpiredRequests() {
	for ; len(p.backlog) > 0 && time.Since(p.backlog[0].scheduled) > maxSendDelay; p.backlog = p.backlog[1:] {
		p.sender.dropRequest(&p.backlog[0])
	}
}

// submitRequest queues the request while the pool is full.
func (p *workerPool) submitRequest(next *request) {
	if !p.trySubmitRequest(next) {
		p.dropExpiredRequests()
		p.backlog = append(p.backlog, *next)
	}
}

func (p *workerPool) trySubmitRequest(next *request) bool {
	count, maxDialCount := len(p.idle), p.sender.trial.current.Load().maxDialCount
	switch needsDial := count == 0 || p.idle[count-1].isDisconnected(); {
	case needsDial && maxDialCount > 0 && p.dialCount >= maxDialCount:
		return false
	case count > 0:
		w := p.idle[count-1]
		w.setDialing(needsDial)
		w.request, w.hasRequest, p.idle = *next, true, p.idle[:count-1]
		p.sender.loop.ResumeTask(w.task)
	case p.sender.schedule.reserveConnection():
		p.startWorker(next)
	default:
		return false
	}
	return true
}

func (p *workerPool) isBusy() bool { return len(p.idle) < p.size }

// Close requires that the pool is not busy.
func (p *workerPool) Close() {
	p.isClosed = true
	for _, w := range p.idle {
		p.sender.loop.ResumeTask(w.task)
	}
}

// connectTask returns a connection that blocks only task.
func (s *session) connectTask(loop *eventloop.ManualLoop, task *eventloop.Task, endpoint int) Connection {
	if s.cluster != nil && eventloop.SupportsDial {
		dialTCP := func(address *net.TCPAddr) (net.Conn, error) {
			return loop.Dial(task, address, time.Now().Add(dialTimeout))
		}
		return s.cluster.connectWith(dialTCP, s.workload, endpoint)
	}
	connection := offloadedConnection{task: task}
	task.RunBlocking(func() { connection.Connection = s.system.Connect(s.workload, endpoint) })
	return connection
}

// offloadedConnection runs each call of a blocking connection on its own goroutine.
type offloadedConnection struct {
	Connection
	task *eventloop.Task
}

func (c offloadedConnection) SendQuery(query *workload.Query) (err error) {
	c.task.RunBlocking(func() { err = c.Connection.SendQuery(query) })
	return err
}

func (c offloadedConnection) WriteOps(ops []workload.Op, visibility workload.Visibility) (err error) {
	c.task.RunBlocking(func() { err = c.Connection.WriteOps(ops, visibility) })
	return err
}
