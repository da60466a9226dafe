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
	// Concurrency is the most requests in flight, apart from resends to unavailable shards. The default is 4.
	Concurrency int
	// Visibility is sent unless it is empty.
	Visibility api.Visibility
}

// Writer batches ops and sends them in the background, with the resends of Client.Write.
// An invalid op fails alone. It is safe for concurrent use.
//
// Entities are hashed to partitions, and ops on one entity keep their order. There is no timer: a batch is what
// accumulated during the previous request. Ops whose shard is unavailable are resent apart, so that the others continue.
type Writer struct {
	client     *Client
	visibility api.Visibility
	seed       maphash.Seed
	partitions []*partition
	senders    sync.WaitGroup
	failures   addFailures
}

type resultCallback = func(api.EntityState, error)

// NewWriter returns a Writer, which the caller must close. Once ctx is done, all its ops fail.
func (c *Client) NewWriter(ctx context.Context, options WriterOptions) *Writer {
	batchSize := min(cmp.Or(max(options.BatchSize, 0), 1000), maxBatchOps)
	writer := &Writer{client: c, visibility: options.Visibility, seed: maphash.MakeSeed()}
	writer.failures.unacknowledged = map[opIdentity]bool{}
	for range cmp.Or(max(options.Concurrency, 0), 4) {
		added := newPartition(batchSize)
		writer.partitions = append(writer.partitions, added)
		writer.senders.Go(func() { writer.sendNewOps(ctx, added) })
		writer.senders.Go(func() { writer.sendDeferredOps(ctx, added) })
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
	if done == nil {
		w.failures.recordAdd()
	} else if len(ops) > 1 {
		done = joinResults(len(ops), done)
	}
	queue := w.partitions[maphash.String(w.seed, ops[0].ID)%uint64(len(w.partitions))].newOps
	if !queue.addBatch(opBatch{pending, slices.Repeat([]resultCallback{done}, len(pending))}) {
		for index := range pending {
			pending[index].settleEvent()
		}
		return ErrWriterClosed
	}
	return nil
}

// joinResults returns a callback whose last of opCount calls runs done. The callbacks of one entity never overlap.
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
	for _, partition := range w.partitions {
		partition.newOps.waitForAddedOps()
		partition.deferredOps.waitForAddedOps()
	}
}

// Close refuses further ops, waits for the queued ones, and returns the error that Flush would.
func (w *Writer) Close() error {
	for _, partition := range w.partitions {
		partition.newOps.close()
	}
	return w.failures.reportAfter(w.senders.Wait)
}

func (w *Writer) sendNewOps(ctx context.Context, partition *partition) {
	defer partition.deferredOps.close()
	for taken := range partition.newOps.takeBatches {
		batch := partition.deferBlockedOps(taken)
		if len(batch.ops) == 0 {
			continue
		}
		w.client.deliverBatch(ctx, batch.ops, w.visibility, deferUnavailableOps)
		unavailable, finished := batch.split(func(op *pendingOp) bool { return op.isDeferred })
		w.reportResults(finished)
		partition.deferOps(unavailable)
	}
}

func (w *Writer) sendDeferredOps(ctx context.Context, partition *partition) {
	for batch := range partition.deferredOps.takeBatches {
		w.client.deliverBatch(ctx, batch.ops, w.visibility, skipInvalidOps)
		w.reportResults(batch)
		partition.releaseEntities(batch)
	}
}

func (w *Writer) reportResults(batch opBatch) {
	for index, done := range batch.callbacks {
		w.reportResult(&batch.ops[index], done)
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
