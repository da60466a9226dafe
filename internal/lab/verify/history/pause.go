package history

import (
	"context"
	"time"

	"github.com/prometheus/procfs"

	"github.com/feeddb/feeddb/internal/base/concurrency"
)

const (
	pauseSampleInterval = 2 * time.Millisecond
	stealSampleInterval = 20 * time.Millisecond
)

// RecordPauses records each timer that fires over pauseSampleInterval late, until ctx ends.
// Such a pause shows that the machine, and not the cluster, delayed a measurement.
func (r *Recorder) RecordPauses(ctx context.Context) {
	for due := r.Now(); ctx.Err() == nil; {
		due += pauseSampleInterval
		time.Sleep(due - r.Now())
		now := r.Now()
		if now-due > pauseSampleInterval {
			r.Record(Event{Start: due, End: now, Pause: true})
		}
		due = now
	}
}

// RecordSteal records the processor time that the hypervisor takes from this machine, until ctx ends or /proc/stat is unreadable.
// A stalled virtual processor delays only the threads on it, so RecordPauses can miss it.
func (r *Recorder) RecordSteal(ctx context.Context) {
	system, err := procfs.NewDefaultFS()
	var sampledAt time.Duration
	var previous, current procfs.Stat
	for ; err == nil && concurrency.Sleep(ctx, stealSampleInterval); previous, sampledAt = current, r.Now() {
		current, err = system.Stat()
		if seconds := current.CPUTotal.Steal - previous.CPUTotal.Steal; seconds > 0 && sampledAt > 0 {
			r.Record(Event{Start: sampledAt, End: r.Now(), Steal: time.Duration(seconds * float64(time.Second)).Round(time.Millisecond)})
		}
	}
}
