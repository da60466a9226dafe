package client

import "sync"

// partition orders a Writer's ops on some entities. Each of its two queues has one request in flight.
//
// A batch touches nearly every shard, so resending it until all of its ops are acknowledged would stop all shards for one.
// An op whose shard is unavailable therefore moves from newOps to deferredOps, and later ops on its entity follow it there.
// newOps waits only while deferredOps is full.
type partition struct {
	newOps, deferredOps *opQueue

	mutex          sync.Mutex
	deferredCounts map[string]int // The ops of deferredOps that have no result yet, by entity id.
}

func newPartition(batchSize int) *partition {
	return &partition{newOps: newOpQueue(batchSize), deferredOps: newOpQueue(maxBatchOps), deferredCounts: map[string]int{}}
}

// deferBlockedOps defers the ops of batch whose entities have a deferred op, and returns the others.
func (p *partition) deferBlockedOps(batch opBatch) opBatch {
	p.mutex.Lock()
	blocked, others := batch.split(func(op *pendingOp) bool { return p.deferredCounts[op.id] > 0 })
	p.mutex.Unlock()
	p.deferOps(blocked)
	return others
}

func (p *partition) deferOps(batch opBatch) {
	if len(batch.ops) == 0 {
		return
	}
	p.mutex.Lock()
	for index := range batch.ops {
		batch.ops[index].isDeferred = false // Its next attempts are its last.
		p.deferredCounts[batch.ops[index].id]++
	}
	p.mutex.Unlock()
	p.deferredOps.addBatch(batch)
}

func (p *partition) releaseEntities(batch opBatch) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := range batch.ops {
		id := batch.ops[index].id
		if p.deferredCounts[id]--; p.deferredCounts[id] == 0 {
			delete(p.deferredCounts, id)
		}
	}
}

type opBatch struct {
	ops       []pendingOp
	callbacks []resultCallback // Parallel to ops, and nil for an op of Add.
}

func (b opBatch) split(isSelected func(*pendingOp) bool) (selected, others opBatch) {
	others = opBatch{make([]pendingOp, 0, len(b.ops)), make([]resultCallback, 0, len(b.ops))}
	for index := range b.ops {
		part := &others
		if isSelected(&b.ops[index]) {
			part = &selected
		}
		part.ops, part.callbacks = append(part.ops, b.ops[index]), append(part.callbacks, b.callbacks[index])
	}
	return selected, others
}

// opQueue holds the ops of the next request. Invariant: completedCount <= addedCount.
type opQueue struct {
	capacity int

	mutex                      sync.Mutex
	changed                    sync.Cond
	next                       opBatch
	byteCount                  int
	addedCount, completedCount uint64
	isClosed                   bool
}

func newOpQueue(capacity int) *opQueue {
	queue := &opQueue{capacity: capacity}
	queue.changed.L = &queue.mutex
	return queue
}

// addBatch waits until all of batch fits into the next request. It returns false if the queue is closed.
func (q *opQueue) addBatch(batch opBatch) bool {
	byteCount := 0
	for index := range batch.ops {
		byteCount += len(batch.ops[index].encoded)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for len(q.next.ops) > 0 && (len(q.next.ops)+len(batch.ops) > q.capacity || q.byteCount+byteCount > maxBatchBytes) {
		q.changed.Wait()
	}
	if q.isClosed {
		return false
	}
	q.next = opBatch{append(q.next.ops, batch.ops...), append(q.next.callbacks, batch.callbacks...)}
	q.byteCount += byteCount
	q.addedCount += uint64(len(batch.ops))
	q.changed.Broadcast()
	return true
}

// takeBatches yields batches until the queue is closed and empty. Each is complete once yield returns.
func (q *opQueue) takeBatches(yield func(opBatch) bool) {
	for batch := q.takeBatch(0); len(batch.ops) > 0 && yield(batch); {
		batch = q.takeBatch(len(batch.ops))
	}
}

func (q *opQueue) takeBatch(previousOpCount int) opBatch {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.completedCount += uint64(previousOpCount)
	q.changed.Broadcast()
	for len(q.next.ops) == 0 && !q.isClosed {
		q.changed.Wait()
	}
	batch := q.next
	q.next, q.byteCount = opBatch{make([]pendingOp, 0, len(batch.ops)), make([]resultCallback, 0, len(batch.ops))}, 0
	q.changed.Broadcast()
	return batch
}

func (q *opQueue) waitForAddedOps() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for target := q.addedCount; q.completedCount < target; {
		q.changed.Wait()
	}
}

func (q *opQueue) close() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.isClosed = true
	q.changed.Broadcast()
}
