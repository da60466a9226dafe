package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/concurrency"
	"github.com/feeddb/feeddb/internal/workload"
)

// drainTimeout is how long unacknowledged ops are resent after the load has stopped.
const drainTimeout = time.Minute

// writeUntilAcknowledged resends ops, with jittered backoff, until ctx is done. onFailure
// receives the error of each failed attempt.
func writeUntilAcknowledged(ctx context.Context, connection Connection, ops []workload.Op, onFailure func(error)) error {
	for backoff := 20 * time.Millisecond; ; backoff = min(2*backoff, 200*time.Millisecond) {
		err := connection.WriteOps(ops)
		if err == nil {
			return nil
		}
		onFailure(err)
		if errors.Is(err, ErrInvalidRequest) || !concurrency.Sleep(ctx, backoff/2+rand.N(backoff)) {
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
			if usable = t.Partition.Contains(uint32(next.random.Uint64())); usable {
				op.Entity, usable = t.history.AllocateUpload()
			}
		}
		if usable {
			drawn.ops = append(drawn.ops, op)
		}
	}
	return drawn
}

func (t *trial) runBatch(ctx context.Context, endpoint int, connection Connection, next *request) {
	if next.duplicateOps != nil {
		// The original is resent until it is acknowledged, so the outcome of this copy is irrelevant.
		_ = connection.WriteOps(next.duplicateOps)
		return
	}
	drawn := t.drawBatch(next)
	t.history.RecordSent(drawn.ops)
	if next.random.Float64() <= workload.DuplicateShare {
		t.writePools[t.topology.findRemoteEndpoint(endpoint, &next.random)].trySubmitRequest(request{duplicateOps: slices.Clone(drawn.ops)})
	}
	t.writeBatch(ctx, endpoint, connection, next.phase, drawn)
	latency := time.Since(next.scheduled)
	next.phase.updateMeasurements(endpoint, func(m *measurements) {
		m.WriteLatency[endpoint].recordDuration(latency)
		point := m.getTimelinePoint(next.scheduled.Sub(next.phase.start))
		point.MaxWriteMs = max(point.MaxWriteMs, convertToMs(latency))
	})
}

// writeBatch takes ownership of a batch that is recorded as sent, and reports whether it was acknowledged.
func (t *trial) writeBatch(ctx context.Context, endpoint int, connection Connection, run *phaseRun, sent *batch) bool {
	err := writeUntilAcknowledged(ctx, connection, sent.ops, func(err error) {
		run.updateMeasurements(endpoint, func(m *measurements) {
			m.Writes.ResentBatches++
			m.OtherErrors = appendExamples(m.OtherErrors, "write: "+err.Error())
		})
	})
	run.updateMeasurements(endpoint, func(m *measurements) {
		m.Writes.Acknowledged += countIf(err == nil) * int64(len(sent.ops))
		m.Writes.Unacknowledged += countIf(err != nil) * int64(len(sent.ops))
	})
	if err == nil {
		t.settler.addBatch(sent)
	}
	return err == nil
}

func recordUnsentBatch(endpoint int, next *request) {
	next.phase.updateMeasurements(endpoint, func(m *measurements) { m.Writes.Unsent += int64(next.phase.batchSize) })
}
