package store

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/pack/packtest"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"golang.org/x/sync/errgroup"
)

// newDeletionCatalogs returns crdttest.Catalog without its first collection, and then with a new one at that id.
func newDeletionCatalogs(t *testing.T) (deleted, reused *schema.Catalog) {
	deleted, err := crdttest.Catalog.DeleteCollection("first", nil)
	assertion.RequireNoError(t, err)
	successor, next := *crdttest.Catalog.Collections[0], *deleted
	successor.ClearedVersion = deleted.Version
	next.Version, next.Collections = deleted.Version+1, []*schema.Collection{&successor, deleted.Collections[1]}
	return deleted, &next
}

// rebuildReferences leaves the ops of the collections that catalog has deleted in the log, but not in the references.
func (h *harness) rebuildReferences(catalog *schema.Catalog) {
	h.model, h.options.Catalog = crdttest.Model{}, catalog
	for id := range h.reference {
		h.reference[id] = crdt.NewState()
	}
	for _, entry := range h.log {
		var op operation.Op
		op.DecodeHeader(entry.Payload)
		if catalog.IsDeletedSince(op.Collection, op.CatalogVersion) {
			entry.Payload = nil
		} else {
			h.model.AddEntries(entry)
		}
		assertion.RequireNoError(h.t, h.reference[entry.Shard].Apply(entry))
	}
}

func TestSuccessorOfDeletedCollectionStartsEmpty(t *testing.T) {
	deleted, reused := newDeletionCatalogs(t)
	for name, adoptCatalog := range map[string]func(h *harness){
		"each version in turn": func(h *harness) { h.store.SetCatalog(deleted); h.store.SetCatalog(reused) },
		"a skipped version":    func(h *harness) { h.store.SetCatalog(reused) },
		"an old disk":          func(h *harness) { assertion.RequireNoError(h.t, h.reopenStore(h.cloneDisk())) },
		"an old snapshot": func(h *harness) {
			snapshot := h.writeSnapshot(1)
			h.store.SetCatalog(reused)
			_, err := h.store.InstallSnapshot(1, bytes.NewReader(snapshot))
			assertion.RequireNoError(h.t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, snapshots := newHarness(t, 1, Options{}), map[shard.ID][]byte{}
			h.CaptionSuffix = string(bytes.Repeat([]byte(" long"), maxSmallEntityBytes/4))
			h.applyRandomEntries(600)
			h.runCheckpoint()
			h.applyRandomEntries(300)
			assertion.RequireNoError(t, h.compareStore()) // That fills the caches of lists and digests.
			lateEntries := h.appendToLog(h.DrawEntries(300)...)
			h.rebuildReferences(reused)
			adoptCatalog(h)
			assertion.RequireNoError(t, h.store.Apply(h.log[:len(h.log)-len(lateEntries)]))

			h.Now = h.Now.Add(crdttest.MaxAge)
			newEntries := h.DrawEntries(300)
			for _, entry := range newEntries {
				entry.Payload[0] = byte(reused.Version)
			}
			for _, entries := range packtest.SplitStreams(append(lateEntries, h.appendToLog(newEntries...)...)) {
				assertion.RequireNoError(t, h.store.ApplyPacks(packtest.BuildPacks(t, entries, len(entries)), func() {}))
			}
			for range 12 {
				assertion.RequireNoError(t, h.replayAndCompare())
				h.runRandomEvent(snapshots)
			}
		})
	}
}

func TestCollectionIsErasedWhileInUse(t *testing.T) {
	deleted, _ := newDeletionCatalogs(t)
	h := newHarness(t, 2, Options{})
	h.applyChanges(100, newCaptionChange("secret caption"), newAdd(crdttest.FieldFollows, "secret element"))
	h.applyRandomEntries(500)
	h.runCheckpoint()
	if h.countStoredCopies(t, "secret") == 0 {
		t.Fatal("no file has the content before the deletion")
	}
	entries := h.appendToLog(h.DrawEntries(3000)...)
	var calls errgroup.Group
	calls.Go(func() error { return h.store.Apply(entries) })
	calls.Go(func() (err error) {
		for number := 0; err == nil; number++ {
			_, _, err = h.store.AppendEntity(nil, &query.EntityRead{ID: crdttest.FormatID(number % h.EntityCount), IncludesDeleted: true}, nil)
		}
		if errors.Is(err, query.ErrSchemaUnknown) {
			return nil
		}
		return err
	})
	h.store.SetCatalog(deleted)
	assertion.RequireNoError(t, errors.Join(h.store.dropDeletedCollections(), calls.Wait()))
	h.rebuildReferences(deleted)
	for id, reference := range h.reference {
		digest, digestErr := h.store.Digest(shard.ID(id), h.Now)
		summary, err := InspectSnapshot(shard.ID(id), bytes.NewReader(h.writeSnapshot(shard.ID(id))), h.Now)
		assertion.RequireNoError(t, errors.Join(digestErr, err))
		if expected := reference.Digest(deleted, h.Now); digest != expected || summary.Digest != expected {
			t.Errorf("shard %d has digest %x and its snapshot %x, expected %x", id, digest, summary.Digest, expected)
		}
	}
	assertion.RequireNoError(t, h.store.eraseShadowedRecords())
	assertion.WaitUntil(t, time.Minute, "no file has the content", func() bool { return h.countStoredCopies(t, "secret") == 0 })
}

// Each collection is created and written while earlier ones are being dropped, until ids are reused.
func TestCollectionsAreCreatedDuringDrops(t *testing.T) {
	h, catalog := newHarness(t, 3, Options{}), crdttest.Catalog
	var drops errgroup.Group
	for number := range schema.MaxCollections + 8 {
		created, err := catalog.Evolve("drafts", crdttest.Catalog.Collections[0].Definition(), nil)
		assertion.RequireNoError(t, err)
		h.store.SetCatalog(created)
		drafts := created.FindCollection("drafts")
		caption := newCaptionChange("draft")
		caption.Field, _ = drafts.FindField("caption")
		op := &operation.Op{CatalogVersion: created.Version, Collection: drafts.ID, ID: crdttest.FormatID(number), Changes: []operation.Change{caption}}
		entry := h.LogOp(0, op)
		assertion.RequireNoError(t, h.store.Apply([]stream.Entry{entry}))
		entry.Payload = nil
		assertion.RequireNoError(t, h.reference[entry.Shard].Apply(entry))
		if count := h.store.CountEntities(); count != 1 {
			t.Fatalf("with collection %d, the store has %d entities, expected 1", number, count)
		}
		catalog, err = created.DeleteCollection("drafts", nil)
		assertion.RequireNoError(t, err)
		h.store.SetCatalog(catalog)
		drops.Go(h.store.dropDeletedCollections)
	}
	assertion.RequireNoError(t, errors.Join(drops.Wait(), h.reopenStore(h.cloneDisk()), h.compareStore()))
}
