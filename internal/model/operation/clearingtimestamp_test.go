package operation

import (
	"runtime"
	"slices"
	"testing"
)

func TestSetClearingTimestampDecodesNoSetElements(t *testing.T) {
	const elementCount = 100_000
	clearing := Op{ID: []byte("v"), ClearedThrough: 1, Changes: slices.Repeat([]Change{{Kind: KindRemove, Bytes: []byte("element")}}, elementCount)}
	payload := clearing.AppendTo(nil)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	SetClearingTimestamp(payload, 2)
	runtime.ReadMemStats(&after)
	if allocatedBytes := after.TotalAlloc - before.TotalAlloc; allocatedBytes > elementCount {
		t.Errorf("SetClearingTimestamp allocated %d bytes for %d elements", allocatedBytes, elementCount)
	}
}
