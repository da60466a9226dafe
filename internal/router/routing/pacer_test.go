package routing

import (
	"testing"
	"time"
)

// A router starts under a load of which it refuses most queries, so it never learns the usual rate of writes.
func TestRefusedQueriesDoNotSlowTheirWrites(t *testing.T) {
	const readsPerTick, batchBytes, batchesPerTick = 250, 12_500, 13
	var pacer WritePacer
	now, waitingCount := time.Unix(1e9, 0), 0
	for tick := range 200 {
		for range readsPerTick * 3 / 4 {
			pacer.RecordRefusedRead()
		}
		pacer.adjustRate(TickInterval, readsPerTick/4, readTarget)
		for waitingCount += batchesPerTick; waitingCount > 0 && pacer.Admit(batchBytes, now) == 0; {
			waitingCount--
		}
		if now = now.Add(TickInterval); waitingCount > batchesPerTick*int(250*ms/TickInterval) {
			t.Fatalf("%d batches wait after %d ticks, expected at most those of 250 ms", waitingCount, tick)
		}
	}
}

func TestSmallWritesPassALargeBatch(t *testing.T) {
	const readsPerTick = 20
	var pacer WritePacer
	now := time.Unix(1e9, 0)
	for range 100 {
		pacer.adjustRate(TickInterval, readsPerTick, readTarget)
	}
	if pacer.Admit(16<<20, now) != 0 || pacer.Admit(1, now) == 0 {
		t.Fatal("expected the first batch to be admitted and to delay the second")
	}
	if pacer.AdmitSmallWrite(MaxSmallWriteBytes + 1) {
		t.Error("a write of over MaxSmallWriteBytes passes")
	}
	passedCount := 0
	for pacer.AdmitSmallWrite(MaxSmallWriteBytes) {
		passedCount++
	}
	if limit := readsPerTick * int(smallWriteBurstTime/TickInterval); passedCount < readsPerTick || passedCount > limit {
		t.Errorf("%d small writes pass, expected %d to %d", passedCount, readsPerTick, limit)
	}
}
