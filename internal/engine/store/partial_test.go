package store

import (
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/shard"
)

func TestPartialStoreIndexesNothingForSearches(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		h, snapshots := newSavingHarness(t, seed, Options{IsPartial: true}), map[shard.ID][]byte{}
		for step := range 30 {
			h.applyRandomEntries(100)
			if step%10 == 5 {
				h.saveIndexes(nil)
				h.reopenAndCompare(h.cloneDisk())
			} else {
				h.runRandomEvent(snapshots)
			}
			assertion.RequireNoError(t, h.replayAndCompare())
			for _, collectionIndex := range h.store.listIndexes() {
				if _, _, rankingBytes := collectionIndex.MeasureMemory(); rankingBytes > 0 {
					t.Fatalf("seed %d, step %d: the rankings take %d bytes, expected 0", seed, step, rankingBytes)
				}
			}
		}
	}
}
