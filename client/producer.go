package client

import (
	"fmt"
	"sync"

	"github.com/feeddb/feeddb/api"
)

// Producer is one caller's handle on a Writer. Its ops share the Writer's requests, but only its own Flush reports
// their failures, and only once. Create one for each goroutine or unit of work; it needs no Close.
type Producer struct {
	writer *Writer

	mutex        sync.Mutex // Guards the failures since the previous Flush.
	firstFailure error
	failureCount int
}

// NewProducer returns a Producer without failures.
func (w *Writer) NewProducer() *Producer { return &Producer{writer: w} }

// Add queues a copy of op, and blocks while the queue is full. Flush reports its failure.
func (p *Producer) Add(op api.Op) error { return p.writer.AddResultFunc(op, p.recordResult) }

func (p *Producer) recordResult(_ api.EntityState, err error) {
	if err == nil {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.failureCount++; p.failureCount == 1 {
		p.firstFailure = err
	}
}

// Flush waits for the result of every op that was added before the call. It returns an error if an op of this Producer has failed since its previous Flush.
func (p *Producer) Flush() (err error) {
	p.writer.waitForAddedOps()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.failureCount > 0 {
		err = fmt.Errorf("%w (unacknowledged ops: %d)", p.firstFailure, p.failureCount)
	}
	p.failureCount = 0
	return err
}
