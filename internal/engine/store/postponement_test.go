package store

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestNoImageIsSavedDuringAMerge(t *testing.T) {
	h := newSavingHarness(t, 1, Options{minSavedEntities: 1})
	h.applyRandomEntries(300)
	h.runCheckpoint()
	merge := &h.store.postponement
	for _, isMerging := range []bool{true, false} {
		merge.mutex.Lock()
		merge.start, merge.end, merge.packBytes = time.Now(), time.Now(), 1
		if isMerging {
			merge.end = merge.start.Add(maxPostponement)
		}
		merge.mutex.Unlock()
		h.store.savedIndexes.nextSaveAt.Store(0)
		assertion.RequireNoError(t, h.store.savedIndexes.maintain())
		if hasImage := h.store.savedIndexes.measureDiskBytes() > 0; hasImage == isMerging {
			t.Errorf("isMerging=%t: hasImage is %t", isMerging, hasImage)
		}
	}
}
