package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

// drainTimeout is how long unacknowledged ops are resent after the load has stopped.
const drainTimeout = time.Minute

// sleepFunc waits for a duration, and returns false if the caller must stop.
type sleepFunc func(time.Duration) bool

func newContextSleep(ctx context.Context) sleepFunc {
	return func(duration time.Duration) bool { return concurrency.Sleep(ctx, duration) }
}

// writeUntilAcknowledged resends ops, with jittered backoff, until sleep returns false. onFailure
// receives the error of each failed attempt.
func writeUntilAcknowledged(sleep sleepFunc, connection Connection, ops []workload.Op, visibility workload.Visibility, onFailure func(error)) error {
	for backoff := 20 * time.Millisecond; ; backoff = min(2*backoff, 200*time.Millisecond) {
		err := connection.WriteOps(ops, visibility)
		if err == nil {
			return nil
		}
		onFailure(err)
		if errors.Is(err, ErrInvalidRequest) || !sleep(backoff/2+rand.N(backoff)) {
			return err
		}
	}
}

// drawBatch draws from the whole workload, and keeps the ops of this generator's partition.
func (t *trial) drawBatch(next *request) *batch {
	drawn := batches.Get().(*batch)
	drawn.ops = slices.Grow(drawn.ops, next.phase.batchSize)
	for len(drawn.ops) < next.phase.batchSize {
		op := next.phase.drawOp(&next.random, next.scheduled)
		usable := t.Partition.Contains(op.Entity)
		if op.Kind == workload.OpUpload {
			usable = t.Partition.Contains(uint32(next.random.Uint64()))
			if usable {
				op.Entity, usable = t.history.AllocateUpload()
			}
		}
		if usable {
			drawn.ops = append(drawn.ops, op)
		}
	}
	next.phase.prepareBatch(drawn, &next.random, next.scheduled)
	return drawn
}

// prepareBatch sets the class and the op ids of a batch from a queue.
func (p *phase) prepareBatch(prepared *batch, random *workload.Random, now time.Time) {
	prepared.visibility = workload.Immediate
	if p.hasImmediateBatches {
		return
	}
	prepared.visibility = workload.Eventual
	for index := range prepared.ops {
		prepared.ops[index].AssignID(random, now)
	}
}

// getSingleOpRate returns the hides and follows that are sent alone each second.
func (p *phase) getSingleOpRate() float64 {
	if p.hasImmediateBatches {
		return 0
	}
	return p.opRate * workload.SingleOpShare
}

func (p *phase) getWriteRequestRate() float64 {
	return p.getSingleOpRate() + divide(p.opRate-p.getSingleOpRate(), float64(p.batchSize))
}

// drawIsSingleOp must be the first draw of a write request.
func (r *request) drawIsSingleOp() bool {
	return r.random.Float64()*r.phase.getWriteRequestRate() <= r.phase.getSingleOpRate()
}

func (m *measurements) recordUnsentWrite(dropped request) {
	if dropped.drawIsSingleOp() {
		m.Writes.Unsent++
	} else {
		m.Writes.Unsent += int64(dropped.phase.batchSize)
	}
}

// newWriteTraffic resends unacknowledged batches until ctx is done.
func (t *trial) newWriteTraffic(ctx context.Context) traffic {
	return traffic{
		getRate:     (*phase).getWriteRequestRate,
		requestCost: 80 * time.Microsecond, maxLatency: writeAllowances[workload.Eventual], maxConnections: 1536,
		sendRequest:  func(w *worker) { t.runWrite(ctx, w) },
		recordUnsent: (*measurements).recordUnsentWrite,
	}
}

func (t *trial) runWrite(ctx context.Context, w *worker) {
	next := &w.request
	switch {
	case next.duplicate != nil:
		// The original is resent until it is acknowledged, so the outcome of this copy is irrelevant.
		_ = w.connection.WriteOps(next.duplicate.ops, next.duplicate.visibility)
	case next.drawIsSingleOp():
		op, single := t.drawReaction(w.endpoint, next), batches.Get().(*batch)
		op.AssignID(&next.random, next.scheduled)
		single.ops, single.visibility = append(single.ops, op), workload.Immediate
		t.history.RecordSent(single.ops)
		if t.writeTimedBatch(ctx, w, single) {
			t.reactions[w.endpoint].addAcknowledged(ownWrite{op, w.endpoint, time.Now()})
		}
	default:
		drawn := t.drawBatch(next)
		t.history.RecordSent(drawn.ops)
		if next.random.Float64() <= workload.DuplicateShare {
			duplicate := &batch{ops: slices.Clone(drawn.ops), visibility: drawn.visibility}
			w.sender.pools[t.topology.findRemoteEndpoint(w.endpoint, &next.random)].trySubmitRequest(&request{duplicate: duplicate})
		}
		t.writeTimedBatch(ctx, w, drawn)
	}
}

// writeTimedBatch is writeBatch for the worker's request, whose latency it records.
func (t *trial) writeTimedBatch(ctx context.Context, w *worker, sent *batch) bool {
	next, visibility, delay := &w.request, sent.visibility, time.Since(w.request.scheduled)
	sleep := func(duration time.Duration) bool {
		w.task.Sleep(duration)
		return ctx.Err() == nil
	}
	isAcknowledged := t.writeBatch(sleep, w.sender.recorderIndex, w.connection, next.phase, sent)
	latency := time.Since(next.scheduled)
	if connection, ok := w.connection.(*httpConnection); ok {
		delay += connection.connecting + connection.getReadDelay(next.scheduled.Add(latency))
	}
	next.phase.updateMeasurements(w.sender.recorderIndex, func(m *measurements) {
		m.WriteDelay.recordDuration(delay)
		m.WriteLatency[w.endpoint][visibility].recordDuration(latency)
		point := m.getTimelinePoint(next.scheduled.Sub(next.phase.start))
		point.MaxWriteMs = max(point.MaxWriteMs, convertToMs(latency))
	})
	return isAcknowledged
}

// writeBatch takes ownership of a batch that is recorded as sent, and reports whether it was acknowledged.
func (s *session) writeBatch(sleep sleepFunc, recorderIndex int, connection Connection, run *phaseRun, sent *batch) bool {
	err := writeUntilAcknowledged(sleep, connection, sent.ops, sent.visibility, func(err error) {
		run.updateMeasurements(recorderIndex, func(m *measurements) {
			m.Writes.ResentBatches++
			m.OtherErrors = appendExamples(m.OtherErrors, "write: "+err.Error())
		})
	})
	run.updateMeasurements(recorderIndex, func(m *measurements) {
		m.Writes.Acknowledged += countIf(err == nil) * int64(len(sent.ops))
		m.Writes.Unacknowledged += countIf(err != nil) * int64(len(sent.ops))
	})
	if err == nil {
		s.settler.addBatch(sent)
	}
	return err == nil
}
