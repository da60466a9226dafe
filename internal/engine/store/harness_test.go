package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/engine/index"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

const testShardCount = 4

var (
	setFields    = []schema.FieldID{crdttest.FieldSeen, crdttest.FieldFollows}
	scalarFields = []schema.FieldID{crdttest.FieldViews, crdttest.FieldCreator, crdttest.FieldLikes, crdttest.FieldCaption, crdttest.FieldPrice, crdttest.FieldHeat}
)

// harness keeps a log and two references, and compares a store with them.
type harness struct {
	*crdttest.Generator
	t         testing.TB
	options   Options
	store     *Store
	clock     atomic.Int64 // Generator.Now, for the store's goroutines.
	log       []stream.Entry
	model     crdttest.Model
	reference [testShardCount]*crdt.State
}

func newHarness(t testing.TB, seed uint64, options Options) *harness {
	h := &harness{Generator: crdttest.NewGenerator(seed, testShardCount, 20), t: t, options: options}
	h.options.ShardCount, h.options.Catalog, h.options.BlockCacheBytes = testShardCount, crdttest.Catalog, 1<<20
	h.options.Now = func() time.Time { return time.UnixMilli(h.clock.Load()) }
	if h.options.FS == nil {
		h.options.FS = vfs.NewCrashableMem()
	}
	h.options.Directory = "store"
	for id := range h.reference {
		h.reference[id] = crdt.NewState()
	}
	assertion.RequireNoError(t, h.reopenStore(h.options.FS))
	t.Cleanup(h.closeStore)
	return h
}

func (h *harness) closeStore() {
	if h.store != nil {
		assertion.RequireNoError(h.t, h.store.Close())
	}
}

func (h *harness) reopenStore(fileSystem vfs.FS) (err error) {
	h.closeStore()
	h.options.FS = fileSystem
	h.store, err = Open(h.options)
	return err
}

// cloneDisk returns the disk as a loss of power would leave it.
func (h *harness) cloneDisk() *vfs.MemFS {
	return vfs.Root(h.options.FS).(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
}

func (h *harness) appendToLog(entries ...stream.Entry) []stream.Entry {
	h.log = append(h.log, entries...)
	h.model.AddEntries(entries...)
	for _, entry := range entries {
		assertion.RequireNoError(h.t, h.reference[entry.Shard].Apply(entry))
	}
	h.clock.Store(h.Now.UnixMilli())
	return entries
}

func (h *harness) applyRandomEntries(count int) {
	h.t.Helper()
	assertion.RequireNoError(h.t, h.store.Apply(h.Interleave(h.appendToLog(h.DrawEntries(count)...))))
}

func (h *harness) runCheckpoint() map[shard.ID]stream.Vector {
	h.t.Helper()
	vectors, err := h.store.Checkpoint()
	assertion.RequireNoError(h.t, err)
	return vectors
}

// reclaimGarbage reclaims as much as the generator's future entries allow.
func (h *harness) reclaimGarbage() {
	h.t.Helper()
	h.clock.Store(h.Now.UnixMilli())
	for id := range shard.ID(testShardCount) {
		assertion.RequireNoError(h.t, h.store.Reclaim(id, h.Now.Add(-crdttest.MaxAge)))
	}
	h.runCheckpoint()
	assertion.RequireNoError(h.t, h.store.sweepShards())
}

func (h *harness) writeSnapshot(id shard.ID) []byte {
	h.t.Helper()
	var snapshot bytes.Buffer
	_, err := h.store.WriteSnapshot(id, &snapshot)
	assertion.RequireNoError(h.t, err)
	return snapshot.Bytes()
}

// replayAndCompare applies the whole log again, as after a restart, and calls compareStore.
func (h *harness) replayAndCompare() error {
	if err := h.store.Apply(h.log); err != nil {
		return err
	}
	return h.compareStore()
}

// compareStore checks every read of the store against the references.
func (h *harness) compareStore() error {
	for number := range 2 * h.EntityCount {
		collection, id := schema.CollectionID(number%2), crdttest.FormatID(number/2)
		if err := h.compareEntity(collection, id); err != nil {
			return fmt.Errorf("entity %s of collection %d: %w", id, collection, err)
		}
	}
	for id, reference := range h.reference {
		digest, err := h.store.Digest(shard.ID(id), h.Now)
		if err != nil {
			return err
		}
		if expected := reference.Digest(crdttest.Catalog, h.Now); digest != expected {
			return fmt.Errorf("shard %d: digest = %x, expected %x", id, digest, expected)
		}
		if applied := h.store.Applied(shard.ID(id)); !slices.Equal(applied, reference.Applied()) {
			return fmt.Errorf("shard %d: applied = %v, expected %v", id, applied, reference.Applied())
		}
	}
	return nil
}

func (h *harness) compareEntity(collection schema.CollectionID, id []byte) error {
	expected := h.model.Evaluate(collection, id, h.Now)
	fieldsJSON, _, err := h.store.AppendEntity(nil, &query.EntityRead{Collection: collection, ID: id}, nil)
	if err == nil {
		err = errors.Join(compareFields("fields", fieldsJSON, expected), h.compareRecordWithIndex(collection, id), h.compareDeletedReads(collection, id, expected != nil))
	}
	if err != nil {
		return err
	}
	lists, err := h.store.ReadLists(collection, id, setFields, nil, func() {})
	viewer := h.model.EvaluateViewer(collection, id, h.Now)
	if viewer == nil && !errors.Is(err, query.ErrViewerNotFound) {
		return fmt.Errorf("lists = %x, error = %v, expected ErrViewerNotFound", lists, err)
	}
	if viewer == nil {
		return h.compareHit(collection, id, expected)
	}
	if err != nil {
		return err
	}
	for position, field := range setFields {
		name := crdttest.Catalog.Collections[collection].Fields[field].Name
		elements, _ := viewer[name].([]string)
		var keys []uint64
		for _, element := range elements {
			keys = append(keys, (&shard.Hasher{Secret: crdttest.Catalog.Secret, ShardCount: h.options.ShardCount}).ComputeKey([]byte(element)))
		}
		if !bytes.Equal(lists[position], query.NewKeyList(keys...)) {
			return fmt.Errorf("list %s = %x, expected the keys of %q", name, lists[position], elements)
		}
		delete(expected, name)
	}
	return h.compareHit(collection, id, expected)
}

// compareRecordWithIndex covers the write buffer and Pebble, from which no read takes registers or counters.
func (h *harness) compareRecordWithIndex(collection schema.CollectionID, id []byte) error {
	state, target, err := h.store.resolveEntity(collection, id)
	if err != nil {
		return err
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	entity, err := state.readEntity(target.key)
	if err != nil {
		return h.store.recordFailure(err)
	}
	var indexed index.Values
	var stored []schema.Value
	target.index.ReadValues(id, &indexed)
	if entity.IsVisible() {
		stored = new(entityIndexer).collectValues(target.collection, entity)
	}
	if !slices.EqualFunc(stored, indexed.ByField, func(a, b schema.Value) bool { return bytes.Equal(a, b) }) {
		return fmt.Errorf("stored values = %x, expected the index's %x", stored, indexed.ByField)
	}
	return nil
}

func (h *harness) compareHit(collection schema.CollectionID, id []byte, expected crdttest.Fields) error {
	scope := query.Scope{Limit: 1}
	scope.Shards.Add(shard.ForEntity(id, testShardCount))
	var encoded query.Hits
	if err := h.store.Search(&query.Plan{Collection: collection, IDs: [][]byte{id}, HasIDs: true, Fields: scalarFields, DecayTime: h.Now.UnixMilli()}, &scope, &encoded); err != nil {
		return err
	}
	var hit struct{ Fields json.RawMessage }
	hits, err := encoded.Decode(nil)
	if len(hits) > 0 {
		err = json.Unmarshal(hits[0].JSON, &hit)
	}
	if err != nil {
		return err
	}
	return compareFields("indexed fields", hit.Fields, expected)
}

// compareFields treats empty fieldsJSON as an entity that is not visible.
func compareFields(name string, fieldsJSON []byte, expected crdttest.Fields) error {
	var members map[string]json.RawMessage
	if len(fieldsJSON) > 0 {
		if err := json.Unmarshal(fieldsJSON, &members); err != nil {
			return fmt.Errorf("%s %s: %w", name, fieldsJSON, err)
		}
	}
	actualJSON, _ := json.Marshal(members)
	if expectedJSON, _ := json.Marshal(expected); !bytes.Equal(actualJSON, expectedJSON) {
		return fmt.Errorf("%s = %s, expected %s", name, actualJSON, expectedJSON)
	}
	return nil
}
