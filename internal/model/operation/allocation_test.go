package operation

import "testing"

func TestDecodingALargeOpAllocatesItsChangesOnce(t *testing.T) {
	const changeCount, maxAllocationCount = 100_000, 4
	op := Op{ID: []byte("viewer"), Changes: []Change{{Kind: KindInitial, Integer: 1000}}}
	for len(op.Changes) < changeCount {
		op.Changes = append(op.Changes, Change{Kind: KindAdd, Field: 1, Bytes: []byte("v1")})
	}
	payload := op.AppendTo(nil)
	allocationCount := testing.AllocsPerRun(1, func() {
		var decoded Op
		if err := decoded.Decode(payload); err != nil || len(decoded.Changes) != changeCount {
			t.Fatalf("Decode gave %d changes and the error %v, expected %d changes", len(decoded.Changes), err, changeCount)
		}
	})
	if allocationCount > maxAllocationCount {
		t.Errorf("Decode made %v allocations, expected at most %d", allocationCount, maxAllocationCount)
	}
}
