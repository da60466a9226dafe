package store

import (
	"errors"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
)

func TestLargeOpAdmitsReadersOfOtherEntitiesAndStaysAtomic(t *testing.T) {
	const elementCount = 400
	addOp := newAddOp(0, 1, elementCount)
	for index := range addOp.Changes {
		addOp.Changes[index].Bytes = append(addOp.Changes[index].Bytes, strings.Repeat(" ", 1000)...)
	}
	for name, testCase := range map[string]struct {
		op           *operation.Op
		minReadCount int
	}{
		"elements": {addOp, 10},
		"text":     {newOp(0, newCaptionChange(strings.Repeat("cat ", minUnlockedBytes))), 2},
	} {
		var h *harness
		var readers errgroup.Group
		id, readCount, isApplying := crdttest.FormatID(0), 0, true
		readLists := func(collection schema.CollectionID) ([]query.KeyList, error) {
			return h.store.ReadLists(collection, id, []schema.FieldID{crdttest.FieldFollows}, nil, func() {})
		}
		h = newHarness(t, 1, Options{whileUnlocked: func() {
			if !isApplying {
				return
			}
			if _, err := readLists(1); errors.Is(err, query.ErrViewerNotFound) { // It has the same shard.
				readCount++
			}
			readers.Go(func() error {
				lists, err := readLists(0)
				if err == nil && lists[0].Len() != 1 && lists[0].Len() != 1+elementCount {
					t.Errorf("%s: a read of the changed entity has %d elements", name, lists[0].Len())
				}
				return err
			})
		}})
		h.applyOp(*newAddOp(0, 0, 1))
		testCase.op.WindowMillis = 1000
		h.AssignIdentity(testCase.op)
		for origin := range 2 {
			assertion.RequireNoError(t, h.store.Apply(h.logLater(origin, testCase.op)))
		}
		isApplying = false
		assertion.RequireNoError(t, errors.Join(readers.Wait(), h.compareStore()))
		if readCount < 2*testCase.minReadCount {
			t.Errorf("%s: %d reads ran during two copies of the op, expected at least %d", name, readCount, 2*testCase.minReadCount)
		}
	}
}
