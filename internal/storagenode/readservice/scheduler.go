package readservice

import (
	"sync"
	"sync/atomic"

	"github.com/feeddb/feeddb/internal/base/concurrency"
)

const (
	queueCapacity = 4096
	// maxLongTasks bounds the goroutines and memory of long tasks that wait for their turn.
	maxLongTasks = 1024
)

// yieldFunc lets shorter tasks run. It returns false if the task must stop because too many long tasks are running.
type yieldFunc func() bool

// scheduler runs tasks on a fixed number of workers. A task that yields is a long task: its worker
// is replaced, and it takes turns with the other long tasks on three quarters of the cores.
type scheduler[T any] struct {
	run       func(task T, yield yieldFunc)
	queue     chan T
	longTurns chan struct{} // Holds one element for each long task that is running.
	longCount atomic.Int32
	workers   sync.WaitGroup
	idleTurns sync.Pool // Of *taskTurn[T].

	closeMutex sync.RWMutex
	closed     bool // Guarded by closeMutex.
}

func newScheduler[T any](workerCount int, run func(T, yieldFunc)) *scheduler[T] {
	s := &scheduler[T]{run: run, queue: make(chan T, queueCapacity), longTurns: make(chan struct{}, max(1, workerCount*3/4))}
	for range workerCount {
		s.startWorker()
	}
	return s
}

// submit queues a task, and returns false if the queue is full or closed.
func (s *scheduler[T]) submit(task T) bool {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	if s.closed {
		return false
	}
	select {
	case s.queue <- task:
		return true
	default:
		return false
	}
}

// runInline runs a task on the caller's goroutine, and returns false if the scheduler is closed.
// If the task becomes long, it first calls replaceCaller.
func (s *scheduler[T]) runInline(task T, replaceCaller func()) bool {
	s.closeMutex.RLock()
	isOpen := !s.closed
	if isOpen {
		s.workers.Add(1)
	}
	s.closeMutex.RUnlock()
	if isOpen {
		s.runTask(task, replaceCaller)
		s.workers.Done()
	}
	return isOpen
}

func (s *scheduler[T]) startWorker() {
	s.workers.Go(func() {
		startWorker := s.startWorker
		for task := range s.queue {
			if isLong := s.runTask(task, startWorker); isLong {
				return
			}
		}
	})
}

// taskTurn is the state of one running task. It is reused, so that a task allocates no closure.
type taskTurn[T any] struct {
	scheduler     *scheduler[T]
	replaceWorker func()
	isLong        bool
	yield         yieldFunc // yieldTurn, bound once.
}

func (s *scheduler[T]) runTask(task T, replaceWorker func()) (isLong bool) {
	turn, isReused := s.idleTurns.Get().(*taskTurn[T])
	if !isReused {
		turn = &taskTurn[T]{scheduler: s}
		turn.yield = turn.yieldTurn
	}
	defer s.idleTurns.Put(turn)
	turn.replaceWorker, turn.isLong = replaceWorker, false
	s.run(task, turn.yield)
	if turn.isLong {
		<-s.longTurns
		s.longCount.Add(-1)
	}
	return turn.isLong
}

func (t *taskTurn[T]) yieldTurn() bool {
	s := t.scheduler
	switch {
	case t.isLong:
		<-s.longTurns
	case s.longCount.Add(1) > maxLongTasks:
		s.longCount.Add(-1)
		return false
	default:
		t.isLong = true
		t.replaceWorker()
	}
	concurrency.Yield()
	s.longTurns <- struct{}{}
	return true
}

// close waits for the queued tasks.
func (s *scheduler[T]) close() {
	s.closeMutex.Lock()
	s.closed = true
	close(s.queue)
	s.closeMutex.Unlock()
	s.workers.Wait()
}
