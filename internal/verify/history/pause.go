package history

import (
	"context"
	"time"
)

const pauseSampleInterval = 2 * time.Millisecond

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
