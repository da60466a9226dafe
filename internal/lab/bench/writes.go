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
func writeUntilAcknowledged(sleep sleepFunc, connection Connection, ops []workload.Op, onFailure func(error)) error {
	for backoff := 20 * time.Millisecond; ; backoff = min(2*backoff, 200*time.Millisecond) {
		err := connection.WriteOps(ops)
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
	return drawn
}

// newWriteTraffic resends unacknowledged batches until ctx is done.
func (t *trial) newWriteTraffic(ctx context.Context) traffic {
	return traffic{
		getRate:     func(p *phase) float64 { return divide(p.opRate, float64(p.batchSize)) },
		requestCost: 80 * time.Microsecond, maxConnections: 1536,
		sendRequest:  func(w *worker) { t.runBatch(ctx, w) },
		recordUnsent: func(m *measurements, dropped request) { m.Writes.Unsent += int64(dropped.phase.batchSize) },
	}
}

func (t *trial) runBatch(ctx context.Context, w *worker) {
	next, endpoint := &w.request, w.endpoint
	if next.duplicateOps != nil {
		// The original is resent until it is acknowledged, so the outcome of this copy is irrelevant.
		_ = w.connection.WriteOps(next.duplicateOps)
		return
	}
	drawn := t.drawBatch(next)
	t.history.RecordSent(drawn.ops)
	if next.random.Float64() <= workload.DuplicateShare {
		w.sender.pools[t.topology.findRemoteEndpoint(endpoint, &next.random)].trySubmitRequest(&request{duplicateOps: slices.Clone(drawn.ops)})
	}
	sleep := func(duration time.Duration) bool {
		w.task.Sleep(duration)
		return ctx.Err() == nil
	}
	t.writeBatch(sleep, w.sender.recorderIndex, w.connection, next.phase, drawn)
	latency := time.Since(next.scheduled)
	next.phase.updateMeasurements(w.sender.recorderIndex, func(m *measurements) {
		m.WriteLatency[endpoint].recordDuration(latency)
		point := m.getTimelinePoint(next.scheduled.Sub(next.phase.start))
		point.MaxWriteMs = max(point.MaxWriteMs, convertToMs(latency))
	})
}

// writeBatch takes ownership of a batch that is recorded as sent, and reports whether it was acknowledged.
func (s *session) writeBatch(sleep sleepFunc, recorderIndex int, connection Connection, run *phaseRun, sent *batch) bool {
	err := writeUntilAcknowledged(sleep, connection, sent.ops, func(err error) {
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
