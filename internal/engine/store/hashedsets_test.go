package store

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

func (h *harness) countHashedSets() (count int) {
	assertion.RequireNoError(h.t, h.store.scanRecords(h.store.database, nil, func(key, _ []byte) error {
		if keyspace(key[0]) == keyspaceHashedSet && len(key) > len(buildMarkerKey(0)) {
			count++
		}
		return nil
	}))
	return count
}

// requireFollows checks the list of entity 0, and whether its miss read the whole set.
func (h *harness) requireFollows(readsSet bool, elements ...string) {
	h.t.Helper()
	hasher := shard.Hasher{Secret: h.store.Catalog().Secret, ShardCount: testShardCount}
	var keys []uint64
	for _, element := range elements {
		keys = append(keys, hasher.ComputeKey([]byte(element)))
	}
	countBefore := h.store.metrics.listSetReadCount.Load()
	lists, err := h.store.ReadLists(0, crdttest.FormatID(0), []schema.FieldID{crdttest.FieldFollows}, nil, func() {})
	assertion.RequireNoError(h.t, err)
	if hasReadSet := h.store.metrics.listSetReadCount.Load() > countBefore; hasReadSet != readsSet || !bytes.Equal(lists[0], query.NewKeyList(keys...)) {
		h.t.Fatalf("list = %x and hasReadSet = %t, expected the keys of %q and %t", lists[0], hasReadSet, elements, readsSet)
	}
}

// runForHashedOpFormats calls test with an empty store for each op format that has hashed sets.
func runForHashedOpFormats(t *testing.T, test func(t *testing.T, h *harness, catalog schema.Catalog)) {
	for _, opFormat := range []int{2, 3} {
		t.Run(fmt.Sprint("op format ", opFormat), func(t *testing.T) {
			h, catalog := newHarness(t, 1, Options{ListCacheBytes: 1}), *crdttest.Catalog
			catalog.OpFormat, h.options.Catalog = opFormat, &catalog
			assertion.RequireNoError(t, h.reopenStore(vfs.NewCrashableMem()))
			test(t, h, catalog)
		})
	}
}

func TestHashedSetsAreBuiltForExistingSets(t *testing.T) {
	runForHashedOpFormats(t, checkHashedSetsAreBuilt)
}

func checkHashedSetsAreBuilt(t *testing.T, h *harness, catalog schema.Catalog) {
	released, raised, rekeyed := catalog, catalog, catalog
	released.OpFormat, raised.Version, rekeyed.Version, rekeyed.Secret = 0, released.Version+1, released.Version+2, shard.Secret{3, 4}
	h.options.Catalog = &released
	assertion.RequireNoError(t, h.reopenStore(h.cloneDisk()))
	h.applyChanges(0, newAdd(crdttest.FieldFollows, "a"))
	h.runCheckpoint()
	assertion.RequireNoError(t, h.store.sweepShards())
	h.requireFollows(true, "a")
	if count := h.countHashedSets(); count != 0 {
		t.Fatalf("a store of op format 1 has %d hashed sets", count)
	}

	h.store.SetCatalog(&raised)
	h.applyChanges(0, newAdd(crdttest.FieldFollows, "b"))
	h.runCheckpoint()
	assertion.RequireNoError(t, h.store.sweepShards())
	h.applyChanges(0, newAdd(crdttest.FieldFollows, "c"))
	h.requireFollows(false, "a", "b", "c")

	id := shard.ForEntity(crdttest.FormatID(0), testShardCount)
	snapshot := h.writeSnapshot(id)
	h.applyChanges(0, newAdd(crdttest.FieldFollows, "d"))
	h.runCheckpoint()
	_, err := h.store.InstallSnapshot(id, bytes.NewReader(snapshot))
	assertion.RequireNoError(t, err)
	assertion.RequireNoError(t, h.store.sweepShards())
	h.requireFollows(false, "a", "b", "c")

	h.store.SetCatalog(&rekeyed)                                          // The indexes keep their secret until a restart.
	assertion.RequireNoError(t, h.store.DropShard((id+1)%testShardCount)) // Saves the catalog.
	assertion.RequireNoError(t, h.reopenStore(h.cloneDisk()))
	assertion.RequireNoError(t, h.store.sweepShards())
	h.requireFollows(false, "a", "b", "c")
}

// A metadata leader of version 0.1.0 omits OpFormat from the catalogs that it commits.
func TestHashedSetsStayCurrentAfterACatalogWithoutOpFormat(t *testing.T) {
	runForHashedOpFormats(t, checkHashedSetsStayCurrent)
}

func checkHashedSetsStayCurrent(t *testing.T, h *harness, catalog schema.Catalog) {
	h.applyChanges(0, newAdd(crdttest.FieldFollows, "a"))
	h.runCheckpoint()
	lowered := catalog
	lowered.Version, lowered.OpFormat = lowered.Version+1, 0
	h.store.SetCatalog(&lowered)
	h.applyChanges(0, newAdd(crdttest.FieldFollows, "b"))
	h.runCheckpoint()
	h.requireFollows(false, "a", "b")

	h.options.Catalog = &lowered
	assertion.RequireNoError(t, h.reopenStore(h.cloneDisk()))
	h.applyChanges(0, newAdd(crdttest.FieldFollows, "c"))
	h.runCheckpoint()
	h.requireFollows(false, "a", "b", "c")
}

func TestUndecidedHashedSetIsReplacedByASweepAndDeletedByAPurge(t *testing.T) {
	h := newHarness(t, 1, Options{ListCacheBytes: 1})
	h.reclaimGarbage()
	h.applyChanges(0, newAdd(crdttest.FieldFollows, "a"), newAdd(crdttest.FieldFollows, "b"))
	h.runCheckpoint()
	h.requireFollows(false, "a", "b")
	h.applyChanges(0, operation.Change{Kind: operation.KindRemove, Field: crdttest.FieldFollows, Bytes: []byte("a")})
	h.requireFollows(true, "b")
	h.Now = h.Now.Add(time.Minute)
	h.reclaimGarbage()
	h.requireFollows(false, "b")

	h.applyOp(operation.Op{ID: crdttest.FormatID(0), Lifecycle: operation.LifecyclePurge})
	h.runCheckpoint()
	if count := h.countHashedSets(); count != 0 {
		t.Errorf("%d hashed sets remain after the purge, expected 0", count)
	}
}
