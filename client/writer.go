package client

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"slices"
	"sync"

	"github.com/feeddb/feeddb/api"
)

// ErrWriterClosed is returned for an op that is added to a closed Writer.
var ErrWriterClosed = errors.New("the writer is closed")

// WriterOptions configures a Writer. The zero value selects the defaults.
type WriterOptions struct {
	// BatchSize is the most ops in one request. The default is 1,000 and the maximum 5,000.
	BatchSize int
	// Concurrency is the most requests in flight. The default is 4.
	Concurrency int
	// Visibility is sent unless it is empty.
	Visibility api.Visibility
}

// Writer batches ops and sends them in the background, with the resends of Client.Write.
// An invalid op fails alone. It is safe for concurrent use.
//
// Entities are hashed to partitions, and each partition has one request in flight, so ops on one
// entity keep their order. There is no timer: a batch is what accumulated during the previous request.
type Writer struct {
	client     *Client
	batchSize  int
	visibility api.Visibility
	seed       maphash.Seed
	partitions []*partition
	senders    sync.WaitGroup
	failures   addFailures
}

type resultCallback = func(api.EntityState, error)

// partition holds the next batch of some entities. Invariant: completedCount <= addedCount.
type partition struct {
	mutex          sync.Mutex
	changed        sync.Cond
	ops            []pendingOp
	callbacks      []resultCallback // Parallel to ops, and nil for an op of Add.
	byteCount      int
	addedCount     uint64
	completedCount uint64
	isClosed       bool
}

// NewWriter returns a Writer, which the caller must close. Once ctx is done, all its ops fail.
func (c *Client) NewWriter(ctx context.Context, options WriterOptions) *Writer {
	writer := &Writer{client: c, batchSize: min(cmp.Or(max(options.BatchSize, 0), 1000), maxBatchOps), visibility: options.Visibility, seed: maphash.MakeSeed()}
	writer.failures.unacknowledged = map[opIdentity]bool{}
	for range cmp.Or(max(options.Concurrency, 0), 4) {
		queue := &partition{}
		queue.changed.L = &queue.mutex
		writer.partitions = append(writer.partitions, queue)
		writer.senders.Go(func() { writer.sendBatches(ctx, queue) })
	}
	return writer
}

// Add queues a copy of op, and blocks while the queue is full. Flush and Close report its failure.
func (w *Writer) Add(op api.Op) error { return w.AddFunc(op, nil) }

// AddFunc is Add with a callback that receives the op's result instead of Flush: nil once it is
// acknowledged, or an *OpError. If AddFunc returns nil, done runs exactly once, on a goroutine of the
// Writer, and must not call the Writer's methods.
func (w *Writer) AddFunc(op api.Op, done func(error)) error {
	if done == nil {
		return w.AddResultFunc(op, nil)
	}
	return w.AddResultFunc(op, func(_ api.EntityState, err error) { done(err) })
}

// AddResultFunc is AddFunc with a callback that also receives api.EntityPurged or api.EntityDeleted
// if reads do not show the acknowledged op for that reason, and otherwise an empty state.
func (w *Writer) AddResultFunc(op api.Op, done func(api.EntityState, error)) error {
	return w.AddGroupFunc([]api.Op{op}, done)
}

// AddGroupFunc is AddResultFunc for a few ops on one entity that must be sent in one request. done runs once, with their first error.
func (w *Writer) AddGroupFunc(ops []api.Op, done func(api.EntityState, error)) error {
	if len(ops) == 0 || slices.ContainsFunc(ops, func(op api.Op) bool { return op.ID != ops[0].ID }) {
		return errors.New("a group requires at least one op, and the same ID in all")
	}
	pending, err := prepareOps(cloneOps(ops))
	if err != nil {
		return err
	}
	byteCount := 0
	for index := range pending {
		byteCount += len(pending[index].encoded)
	}
	if done == nil {
		w.failures.recordAdd()
	} else if len(ops) > 1 {
		done = joinResults(len(ops), done)
	}
	queue := w.partitions[maphash.String(w.seed, ops[0].ID)%uint64(len(w.partitions))]
	queue.mutex.Lock()
	defer queue.mutex.Unlock()
	for len(queue.ops) > 0 && (len(queue.ops)+len(ops) > w.batchSize || queue.byteCount+byteCount > maxBatchBytes) {
		queue.changed.Wait()
	}
	if queue.isClosed {
		for index := range pending {
			pending[index].settleEvent()
		}
		return ErrWriterClosed
	}
	for _, op := range pending {
		queue.ops, queue.callbacks = append(queue.ops, op), append(queue.callbacks, done)
	}
	queue.byteCount += byteCount
	queue.addedCount += uint64(len(ops))
	queue.changed.Broadcast()
	return nil
}

// joinResults returns a callback whose last of opCount calls runs done. The callbacks of one partition run on one goroutine.
func joinResults(opCount int, done resultCallback) resultCallback {
	var firstError error
	return func(state api.EntityState, err error) {
		firstError = cmp.Or(firstError, err)
		if opCount--; opCount == 0 {
			done(state, firstError)
		}
	}
}

// Flush waits for the result of every op that was added before the call.
// It returns an error while a failed op of Add is unacknowledged, so one goroutine's Flush hides no failure from another.
// The error has an *OpError until an op is added after its first report. After that it is ErrEarlierFailure,
// until this Writer has resent the op with its OpError.OpID. A Producer reports each failure once.
func (w *Writer) Flush() error { return w.failures.reportAfter(w.waitForAddedOps) }

func (w *Writer) waitForAddedOps() {
	for _, queue := range w.partitions {
		queue.mutex.Lock()
		for target := queue.addedCount; queue.completedCount < target; {
			queue.changed.Wait()
		}
		queue.mutex.Unlock()
	}
}

// Close refuses further ops, waits for the queued ones, and returns the error that Flush would.
func (w *Writer) Close() error {
	for _, queue := range w.partitions {
		queue.mutex.Lock()
		queue.isClosed = true
		queue.changed.Broadcast()
		queue.mutex.Unlock()
	}
	return w.failures.reportAfter(w.senders.Wait)
}

func (w *Writer) sendBatches(ctx context.Context, queue *partition) {
	for batch, callbacks := queue.takeBatch(0); len(batch) > 0; batch, callbacks = queue.takeBatch(len(batch)) {
		w.client.deliverBatch(ctx, batch, w.visibility, skipInvalidOps)
		for index, done := range callbacks {
			w.reportResult(&batch[index], done)
		}
	}
}

func (w *Writer) reportResult(op *pendingOp, done resultCallback) {
	op.settleEvent()
	switch {
	case op.isAcknowledged:
		w.failures.recordAcknowledgement(op)
		if done != nil {
			done(op.entityState, nil)
		}
	case done != nil:
		done(op.entityState, op.getError())
	default:
		if op.opID == "" { // It had no attempt. Only a resend with an id can end its failure.
			op.opID = newAssignedOpID(w.client.order.estimateClusterTime())
		}
		w.failures.recordFailure(op)
	}
}

// takeBatch records that the previous batch is complete and waits for the next.
// The result is empty once the partition is closed and drained.
func (p *partition) takeBatch(previousOpCount int) ([]pendingOp, []resultCallback) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.completedCount += uint64(previousOpCount)
	p.changed.Broadcast()
	for len(p.ops) == 0 && !p.isClosed {
		p.changed.Wait()
	}
	ops, callbacks := p.ops, p.callbacks
	p.ops, p.callbacks, p.byteCount = make([]pendingOp, 0, len(ops)), make([]resultCallback, 0, len(ops)), 0
	p.changed.Broadcast()
	return ops, callbacks
}
