package replication

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

func TestSalvageMergesWhatNeedsNoReclaimedState(t *testing.T) {
	const old, rejectBefore, recent = 1000, 2000, 3000
	for _, testCase := range []struct {
		kind                 operation.Kind
		createdAt, loggedAt  int64
		isExpectedToBeMerged bool
	}{
		{operation.KindIncrement, recent, recent, true},
		{operation.KindIncrement, old, recent, false},
		{operation.KindAdd, old, recent, true},
		{operation.KindAdd, old, old, false},
		{operation.KindRemove, old, old, true},
		{operation.KindSet, old, old, true},
		{operation.KindSetCounter, recent, recent, false},
	} {
		op := operation.Op{Identity: operation.Identity{High: uint64(testCase.createdAt) << 16}, Changes: []operation.Change{{Kind: testCase.kind}}}
		timestamp := hlc.FromTime(time.UnixMilli(testCase.loggedAt))
		salvage := Salvage{state: &salvageState{rejectBefore: rejectBefore}}
		unmerged, err := salvage.Split([]Run{{count: 1, data: appendEntry(nil, timestamp, op.AppendTo(nil))}})
		if err != nil || len(unmerged)+salvage.mergeable.Len() != 1 || (len(unmerged) == 0) != testCase.isExpectedToBeMerged {
			t.Errorf("%+v: %d entries are unmerged and %d are mergeable", testCase, len(unmerged), salvage.mergeable.Len())
		} else if len(unmerged) == 0 && salvage.mergeable.Pop().Timestamp != timestamp {
			t.Errorf("%+v: the entry has a new timestamp", testCase)
		}
	}
}

func TestRecentClearingOpOfDrainedNodeIsNotMerged(t *testing.T) {
	clearing := operation.Op{ClearedThrough: 1, Changes: []operation.Change{{Kind: operation.KindIncrement, Integer: -1}}}
	if new(Options).canMerge(new(operation.Op), &stream.Entry{Timestamp: hlc.FromTime(time.UnixMilli(2)), Payload: clearing.AppendTo(nil)}, 1) {
		t.Error("canMerge = true, although the members may have cleared the entity too")
	}
}

func TestSalvageMergesNoRegisterThatAClearingMayCover(t *testing.T) {
	const old, rejectBefore, recent, expiring = 1000, 2000, 3000, 1
	options := Options{HasRetention: func(id schema.CollectionID) bool { return id == expiring }}
	set := []operation.Change{{Kind: operation.KindSet}}
	for _, testCase := range []struct {
		op                    operation.Op
		loggedAt              int64
		expectedUnmergedCount int
	}{
		{operation.Op{Collection: expiring, Changes: set}, old, 1},
		{operation.Op{Collection: expiring, Lifecycle: operation.LifecycleDelete}, old, 1},
		{operation.Op{Collection: expiring, Lifecycle: operation.LifecyclePurge}, old, 0},
		{operation.Op{Collection: expiring, Changes: set}, recent, 0},
		{operation.Op{Changes: set}, old, 0},
	} {
		salvage := Salvage{options: options, state: &salvageState{rejectBefore: rejectBefore}}
		entry := appendEntry(nil, hlc.FromTime(time.UnixMilli(testCase.loggedAt)), testCase.op.AppendTo(nil))
		unmerged, err := salvage.Split([]Run{{count: 1, data: entry}})
		if err != nil || len(unmerged) != testCase.expectedUnmergedCount || len(unmerged)+salvage.mergeable.Len() != 1 {
			t.Errorf("%+v: %d entries are unmerged and %d are mergeable, with error %v", testCase, len(unmerged), salvage.mergeable.Len(), err)
		}
	}
}
