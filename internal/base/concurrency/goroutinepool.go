package concurrency

import (
	"context"
	"sync"
	"sync/atomic"
)

const maxIdleGoroutines = 8

// GoroutinePool runs frequent short tasks on goroutines whose stacks have already grown. It is safe for concurrent use.
type GoroutinePool struct {
	ctx       context.Context
	group     *sync.WaitGroup
	tasks     chan func() // Unbuffered, so no task waits for another.
	idleCount atomic.Int32
}

// NewGoroutinePool returns a pool that starts its goroutines in group. Idle ones return once ctx has ended.
func NewGoroutinePool(ctx context.Context, group *sync.WaitGroup) *GoroutinePool {
	return &GoroutinePool{ctx: ctx, group: group, tasks: make(chan func())}
}

// Go runs task on an idle goroutine, or else on a new one.
func (p *GoroutinePool) Go(task func()) {
	select {
	case p.tasks <- task:
	default:
		p.group.Go(func() {
			GrowStack()
			for ; task != nil; task = p.waitForTask() {
				task()
			}
		})
	}
}

// waitForTask returns nil if the goroutine is no longer needed.
func (p *GoroutinePool) waitForTask() func() {
	defer p.idleCount.Add(-1)
	if p.idleCount.Add(1) > maxIdleGoroutines {
		return nil
	}
	select {
	case task := <-p.tasks:
		return task
	case <-p.ctx.Done():
		return nil
	}
}
