package bench

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

func (s *session) buildTrendPhases(rate float64) []phase {
	phases := s.buildStandardPhases(rate)
	for index := range phases {
		phases[index] = s.withTrendOps(phases[index])
	}
	return phases
}

func (s *session) withTrendOps(changed phase) phase {
	changed.drawOp = func(random *workload.Random, now time.Time) workload.Op {
		return s.workload.DrawTrendOp(random, now, changed.opRate)
	}
	return changed
}

type viralUpload struct {
	item         uint32
	acknowledged time.Time
}

func (s *session) buildViralUploadPhases(rate float64) []phase {
	var latest atomic.Pointer[viralUpload]
	phases := s.buildStandardPhases(rate)
	measured := &phases[len(phases)-1]
	measured.action = func(ctx context.Context, run *phaseRun) error { return s.uploadViralItems(ctx, run, &latest) }
	measured.drawOp = func(random *workload.Random, now time.Time) workload.Op {
		if upload := latest.Load(); upload != nil {
			return s.workload.DrawViralOp(random, now, rate*workload.OpsPerQuery, upload.item, upload.acknowledged)
		}
		return s.workload.DrawOp(random, now)
	}
	return phases
}

// uploadViralItems uploads one item in each ViralPeriod of run, and stores it in latest once it is acknowledged.
func (s *session) uploadViralItems(ctx context.Context, run *phaseRun, latest *atomic.Pointer[viralUpload]) error {
	ctx, cancel := context.WithTimeout(ctx, run.duration+drainTimeout)
	defer cancel()
	connection := s.system.Connect(s.workload, 0)
	defer connection.Close()
	for offset := time.Duration(0); offset < run.duration && concurrency.Sleep(ctx, offset-time.Since(run.start)); offset += workload.ViralPeriod {
		item, ok := s.history.AllocateUpload()
		if !ok {
			return errors.New("no item index is left for an upload")
		}
		sent := &batch{ops: []workload.Op{newUploadOp(item)}}
		s.history.RecordSent(sent.ops)
		// An unacknowledged upload fails the gate "acknowledged".
		if s.writeBatch(newContextSleep(ctx), sharedRecorder, connection, run, sent) {
			latest.Store(&viralUpload{item, time.Now()})
			run.figures["viral_uploads"]++
		}
	}
	return nil
}
