package client

import (
	"fmt"
	"sync"

	"github.com/feeddb/feeddb/api"
)

// failureTally counts the failed ops of a Writer that have no callback. It is safe for concurrent use.
type failureTally struct {
	mutex        sync.Mutex
	firstFailure error
	failureCount int
}

func (t *failureTally) recordResult(_ api.EntityState, err error) {
	if err == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.failureCount++; t.failureCount == 1 {
		t.firstFailure = err
	}
}

// getError returns nil if no op has failed. With shouldReset, it starts a new count.
func (t *failureTally) getError(shouldReset bool) (err error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.failureCount > 0 {
		err = fmt.Errorf("%w (unacknowledged ops: %d)", t.firstFailure, t.failureCount)
	}
	if shouldReset {
		t.failureCount = 0
	}
	return err
}

// Producer is one caller's handle on a Writer. Its ops share the Writer's requests, but only its own Flush reports
// their failures, so it can continue after one. Create one for each goroutine or unit of work; it needs no Close.
type Producer struct {
	writer   *Writer
	failures failureTally
}

// NewProducer returns a Producer without failures.
func (w *Writer) NewProducer() *Producer { return &Producer{writer: w} }

// Add queues a copy of op, and blocks while the queue is full. Flush reports its failure.
func (p *Producer) Add(op api.Op) error { return p.writer.AddResultFunc(op, p.failures.recordResult) }

// Flush waits for the result of every op that was added before the call. It returns an error if an op of this Producer has failed since its previous Flush.
func (p *Producer) Flush() error {
	p.writer.waitForAddedOps()
	return p.failures.getError(true)
}
