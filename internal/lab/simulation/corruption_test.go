package simulation

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"
)

// TestOpOnlyInTheStoreIsNotAcknowledged corrupts the last log record of an isolated full replica, whose store has
// checkpointed it. No log holds that op, so its resend must wait for a second full replica. New ops must not wait.
// In half of the runs the node restarts again after a log truncation, which records its floors.
func TestOpOnlyInTheStoreIsNotAcknowledged(t *testing.T) {
	for seed := range uint64(4) {
		_, err := runWorld(seed, nil, func(w *world) {
			full, _, _, _ := w.startOneShard(time.Hour)
			submitOp := func(submitted *op, duration time.Duration) {
				full.process.run(func() { full.process.submitOps([]*op{submitted}, w.now) })
				w.runUntil(w.now + duration)
			}
			w.writeOps(full)
			w.block(time.Hour, func(from, to endpoint) bool { return (from.region == full.region) != (to.region == full.region) })
			w.block(time.Second, func(from, to endpoint) bool { return from == full.endpoint || to == full.endpoint })
			resent := w.createOp(w.history.entities[0], 0)
			submitOp(resent, 0)
			for deadline := w.now + writeTimeout/2; w.now < deadline && !resent.isIn(full.process.store.Applied(0)); {
				w.runUntil(w.now + 100*time.Microsecond)
			}
			if err := full.process.store.checkpoint(); err != nil {
				w.failf("scenario", "checkpoint: %v", err)
			}
			w.stopNode(full, true, time.Second)
			full.disk.corruptLogRecord(resent)
			w.runUntil(w.now + 2*settlingTime)
			if seed%2 == 1 {
				w.stopNode(full, true, time.Second)
				w.runUntil(w.now + 2*settlingTime)
			}
			if !resent.isIn(full.process.store.Applied(0)) {
				w.failf("scenario", "the store of %s has lost op %d", full.ID, resent.index)
			}

			created := w.createOp(w.history.entities[0], 0)
			submitOp(created, 2*writeTimeout)
			submitOp(resent, 2*writeTimeout)
			if created.acknowledgedAt == 0 || resent.acknowledgedAt != 0 {
				w.failf("scenario", "the new op is acknowledged at %v and the resent op at %v, expected only the new op", created.acknowledgedAt, resent.acknowledgedAt)
			}
			w.healAndConverge()
			submitOp(resent, 2*writeTimeout)
			if resent.acknowledgedAt == 0 {
				w.failf("availability", "op %d is not acknowledged after the split", resent.index)
			}
		})
		if err != nil {
			t.Error(err)
		}
	}
}

// corruptLogRecord flips one bit in the log record of target.
func (d *disk) corruptLogRecord(target *op) {
	pattern := binary.LittleEndian.AppendUint64(nil, encodeMarker(target.index))
	for name, file := range d.files {
		if offset := bytes.Index(file.data, pattern); offset >= 0 && isInDirectory(name, "data/log") {
			file.data[offset] ^= 1
			file.durable, d.isDamaged = bytes.Clone(file.data), true
		}
	}
}
