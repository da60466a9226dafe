package store

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

// saveSmallCheckpoints returns the number of sublevels after count periodic checkpoints.
func (h *harness) saveSmallCheckpoints(count int) int {
	for range count {
		h.applyRandomEntries(20)
		_, err := h.store.CheckpointThrottled(h.t.Context())
		assertion.RequireNoError(h.t, err)
	}
	return h.countSublevels()
}

func (h *harness) countSublevels() int { return int(h.store.database.Metrics().Levels[0].Sublevels) }

func TestSmallCheckpointsShareOneCompaction(t *testing.T) {
	t.Parallel()
	for name, endDelay := range map[string]func(*harness){
		"further checkpoints": func(h *harness) { h.saveSmallCheckpoints(maxDelayedSublevels - h.countSublevels() + 1) },
		"idle time":           func(h *harness) { h.store.UseIdleTime(time.Second) },
		"timeout":             func(h *harness) { h.store.compactions.setDelay(time.Millisecond) },
		"reads": func(h *harness) {
			h.store.metrics.entityReadCount.Add(1e9)
			h.saveSmallCheckpoints(1)
		},
		"erasure": func(h *harness) {
			assertion.RequireNoError(h.t, h.store.rewriteTables(keySpan{first: []byte{0}, last: []byte{0xff}}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1, Options{isSavedByTest: true})
			h.store.compactionDelay.lostTime = -time.Hour // Any read would outweigh a compaction of such small tables.
			if count := h.saveSmallCheckpoints(3 * usualSublevels); count < 2*usualSublevels {
				t.Fatalf("%d sublevels after %d small checkpoints, expected no compaction", count, 3*usualSublevels)
			}
			endDelay(h)
			assertion.WaitUntil(t, compactionDelayTime/2, "the sublevels are compacted", func() bool { return h.countSublevels() < usualSublevels })
			assertion.RequireNoError(t, h.compareStore())
		})
	}
}

func TestReadsCountOnlySinceTheLastCompaction(t *testing.T) {
	const rewrittenBytes = int64(1000 * sublevelReadTime / compactionTimePerByte)
	var delay compactionDelay
	for index, checkpoint := range []struct {
		sublevelCount int
		readCount     uint64
		expected      bool
	}{{4, 100, true}, {5, 200, true}, {6, 220, false}, {7, 220, false}, {1, 900, true}, {maxDelayedSublevels, 900, false}} {
		if actual := delay.recordCheckpoint(tableState{checkpoint.sublevelCount, rewrittenBytes, checkpoint.readCount}); actual != checkpoint.expected {
			t.Errorf("checkpoint %d, %+v: canWait = %v", index, checkpoint, actual)
		}
	}
}
