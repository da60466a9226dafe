package crdt

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

func listPresentValues(t *testing.T, set Set) (values []string) {
	cursor := set.NewCursor()
	for cursor.Next() {
		if !cursor.Removed {
			values = append(values, string(cursor.Value))
		}
	}
	assertion.RequireNoError(t, cursor.Err())
	return values
}

// A crash can separate two ops, and later writes wait for a time that is proportional to an op's changes.
func TestEntityIsClearedByOneSmallOp(t *testing.T) {
	for elementCount, elementBytes := range map[int]int{1 << 10: 1024, 17 << 10: 1024, 200_000: 6} {
		expired := entityState{sets: map[schema.FieldID]Set{}}
		expired.ResetToOp(&operation.Op{Changes: []operation.Change{{Kind: operation.KindIncrement, Field: 1, Integer: 7}}}, Stamp{})
		elements := make([]Element, elementCount)
		for index := range elements {
			elements[index] = NewElement(fmt.Appendf(nil, "%0*d", elementBytes, index), Stamp{Timestamp: 1}, false)
		}
		expired.mergeElements(0, elements...)
		expiry := Expiry{Collection: &schema.Collection{}, Horizon: time.UnixMilli(1e12)}
		clearing := expiry.BeginClearing([]byte("v"), &expired.Entity)
		assertion.RequireNoError(t, clearing.AddSet(0, expired.sets[0]))
		payloads := clearing.ListOps()
		var op operation.Op
		assertion.RequireNoError(t, op.Decode(payloads[0]))
		expired.applyOp(&op, StampOf(&op, 0, 1))
		if remainingCount := len(listPresentValues(t, expired.sets[0])); len(payloads) != 1 || len(op.Changes) != 3 || remainingCount != 0 || expired.Total(1) != 0 {
			t.Errorf("%d elements: the first of %d ops has %d changes, and leaves %d elements and a total of %d; expected one op with 3 changes (tombstone, subtraction, clearing record) that leaves nothing",
				elementCount, len(payloads), len(op.Changes), remainingCount, expired.Total(1))
		}
	}
}

func TestSetTombstoneEqualsARemoveOfEveryElementInAnyMergeOrder(t *testing.T) {
	random, keys := rand.New(rand.NewPCG(1, 2)), bytes.Fields([]byte("a b c"))
	drawTimestamp := func() hlc.Timestamp { return hlc.FromTime(time.UnixMilli(100 + random.Int64N(20))) }
	for iteration := range 2000 {
		var writes []Element
		for identity := range stream.Origin(6) {
			write := version{flags: versionFlags(random.IntN(2)), content: keys[random.IntN(len(keys))]}
			for copyIndex := range 1 + random.IntN(2) {
				timestamp := drawTimestamp()
				write.stamp = Stamp{timestamp, identity + 1, timestamp.SubtractMillis(1 + random.Uint32N(20))}
				element := NewElement(write.content, write.stamp, write.flags&versionRemoved != 0)
				if copyIndex > 0 {
					write.flags, element.Stamp = write.flags|versionDuplicate, write.stamp.LowerBound()
					writes = append(writes, NewElement(write.encodeHidden(nil).Value, write.stamp, true))
				}
				writes = append(writes, element)
			}
		}
		withRemoves := slices.Clone(writes)
		for range 2 {
			cleared := Stamp{Timestamp: drawTimestamp() - 1}
			writes = append(writes, NewElement(setTombstone, cleared, true))
			for _, key := range keys {
				withRemoves = append(withRemoves, NewElement(key, cleared, true))
			}
		}
		random.Shuffle(len(writes), func(a, b int) { writes[a], writes[b] = writes[b], writes[a] })
		operands := make([]Set, 3)
		for _, write := range writes {
			operand := &operands[random.IntN(len(operands))]
			merged, err := operand.MergeElements(nil, []Element{write})
			assertion.RequireNoError(t, err)
			*operand = merged
		}
		merged, err := MergeSets(operands, func() {})
		assertion.RequireNoError(t, err)
		if actual, expected := listPresentValues(t, merged), listPresentValues(t, BuildSet(nil, withRemoves)); !slices.Equal(actual, expected) {
			t.Fatalf("iteration %d: present elements = %q, expected %q", iteration, actual, expected)
		}
	}
}
