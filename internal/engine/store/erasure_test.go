package store

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"golang.org/x/sync/errgroup"
)

func (h *harness) countStoredCopies(t *testing.T, value string) (count int) {
	for _, content := range readFiles(t, h.options.FS) {
		count += bytes.Count(content, []byte(value))
	}
	return count
}

// No case advances the reclamation horizon, which stops while a replica is unreachable.
func TestShadowedContentIsErasedFromDisk(t *testing.T) {
	const entityNumber = 100
	secretShard := shard.ForEntity(crdttest.FormatID(entityNumber), testShardCount)
	purgeEntity := func(h *harness) {
		h.applyOp(operation.Op{ID: crdttest.FormatID(entityNumber), Lifecycle: operation.LifecyclePurge})
		h.applyChanges(entityNumber, newAdd(crdttest.FieldFollows, "secret element after the purge"))
		h.runCheckpoint()
	}
	for name, shadowSecrets := range map[string]func(t *testing.T, h *harness, earlierSnapshot []byte){
		"purge and restart": func(t *testing.T, h *harness, _ []byte) {
			purgeEntity(h)
			assertion.RequireNoError(t, h.reopenStore(h.cloneDisk()))
			assertion.RequireNoError(t, h.store.eraseShadowedRecords())
			assertion.RequireNoError(t, h.compareStore())
		},
		"purge and compaction during a snapshot": func(t *testing.T, h *harness, _ []byte) {
			var calls errgroup.Group
			reader, writer := io.Pipe()
			calls.Go(func() error {
				_, err := h.store.WriteSnapshot(secretShard, writer)
				return writer.CloseWithError(err)
			})
			_, err := reader.Read(make([]byte, 1))
			assertion.RequireNoError(t, err)
			purgeEntity(h)
			assertion.RequireNoError(t, h.store.database.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
			calls.Go(h.store.eraseShadowedRecords)
			time.Sleep(snapshotPollInterval)
			_, err = io.Copy(io.Discard, reader)
			assertion.RequireNoError(t, err)
			assertion.RequireNoError(t, calls.Wait())
		},
		"drop and restart": func(t *testing.T, h *harness, _ []byte) {
			assertion.RequireNoError(t, h.store.DropShard(secretShard))
			assertion.RequireNoError(t, h.reopenStore(h.cloneDisk()))
		},
		"installed snapshot": func(t *testing.T, h *harness, earlierSnapshot []byte) {
			_, err := h.store.InstallSnapshot(secretShard, bytes.NewReader(earlierSnapshot))
			assertion.RequireNoError(t, err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHarness(t, 1, Options{})
			h.applyRandomEntries(300)
			earlierSnapshot := h.writeSnapshot(secretShard)
			h.applyChanges(entityNumber, newAdd(crdttest.FieldFollows, "secret element"),
				operation.Change{Field: crdttest.FieldCaption, Bytes: schema.StringValue(schema.TypeText, "secret caption")})
			h.runCheckpoint()
			assertion.RequireNoError(t, h.store.eraseShadowedRecords())
			for _, value := range []string{"secret element", "secret caption"} {
				if h.countStoredCopies(t, value) == 0 {
					t.Fatalf("no file holds %q at first", value)
				}
			}
			shadowSecrets(t, h, earlierSnapshot)
			assertion.RequireNoError(t, h.store.eraseShadowedRecords())
			assertion.WaitUntil(t, 20*time.Second, "no file holds a value", func() bool { return h.countStoredCopies(t, "secret") == 0 })
		})
	}
}

// The manifest holds the first and the last key of each table, and a key holds an entity's id.
func TestErasureRemovesIDsFromTheManifest(t *testing.T) {
	h := newHarness(t, 1, Options{})
	const id = "secret-id"
	h.applyOp(operation.Op{ID: []byte(id), Changes: []operation.Change{newAdd(crdttest.FieldFollows, "element")}})
	h.runCheckpoint()
	countManifests := func() (count int) {
		for name, content := range readFiles(t, h.options.FS) {
			if isManifestName(name) && bytes.Contains(content, []byte(id)) {
				count++
			}
		}
		return count
	}
	if countManifests() == 0 {
		t.Fatalf("no manifest holds %q at first", id)
	}
	assertion.RequireNoError(t, h.store.DropShard(shard.ForEntity([]byte(id), testShardCount)))
	assertion.RequireNoError(t, h.store.eraseShadowedRecords())
	if count := countManifests(); count != 0 {
		t.Errorf("%d manifests hold %q after the erasure, expected none", count, id)
	}
	assertion.RequireNoError(t, h.reopenStore(h.cloneDisk()))
}

func TestPurgeInALargeShardRewritesOnlyItsTables(t *testing.T) {
	const entityCount, purgedNumber = 30_000, 7
	for name, testCase := range map[string]struct {
		keyErasureBytes                int64
		restarts                       bool
		minKeptPercent, maxKeptPercent int
	}{"entity": {1 << 10, false, 90, 100}, "collection": {1 << 20, false, 50, 90}, "after a restart": {1 << 10, true, 0, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newHarness(t, 1, Options{keyErasureBytes: testCase.keyErasureBytes, WriteBufferBytes: 16 << 10})
			defer h.store.throttle.Suspend()()
			purgedShard := shard.ForEntity(crdttest.FormatID(purgedNumber), testShardCount)
			var entries []stream.Entry
			for number := range entityCount {
				caption := strings.Repeat("caption ", 20)
				if number == purgedNumber {
					caption = "secret"
				}
				op := newOp(number, operation.Change{Field: crdttest.FieldCaption, Bytes: schema.StringValue(schema.TypeText, caption)}, newAdd(crdttest.FieldFollows, caption))
				if number%5 != purgedNumber%5 {
					op.Collection = 1
				}
				if shard.ForEntity(op.ID, testShardCount) == purgedShard {
					entries = append(entries, h.LogOp(0, op))
				}
			}
			assertion.RequireNoError(t, h.store.Apply(entries))
			h.runCheckpoint()
			assertion.RequireNoError(t, h.store.eraseShadowedRecords())
			for _, space := range listContentKeyspaces() { // That leaves many small tables in the last level.
				assertion.RequireNoError(t, h.store.rewriteTables(space.computeShardSpan(0, testShardCount)))
			}
			listTables := func() map[pebble.TableNum]uint64 {
				levels, err := h.store.database.SSTables()
				assertion.RequireNoError(t, err)
				sizes := map[pebble.TableNum]uint64{}
				for _, table := range slices.Concat(levels...) {
					sizes[table.FileNum] = table.Size
				}
				return sizes
			}
			before := listTables()
			purge := newOp(purgedNumber)
			purge.Lifecycle = operation.LifecyclePurge
			assertion.RequireNoError(t, h.store.Apply([]stream.Entry{h.LogOp(0, purge)}))
			if h.runCheckpoint(); testCase.restarts {
				assertion.RequireNoError(t, h.reopenStore(h.cloneDisk()))
			}
			assertion.RequireNoError(t, h.store.eraseShadowedRecords())
			assertion.WaitUntil(t, 20*time.Second, "no file holds a value", func() bool { return h.countStoredCopies(t, "secret") == 0 })
			var keptBytes, totalBytes uint64
			after := listTables()
			for number, sizeBytes := range before {
				keptBytes, totalBytes = keptBytes+after[number], totalBytes+sizeBytes
			}
			if keptPercent := int(100 * keptBytes / totalBytes); keptPercent < testCase.minKeptPercent || keptPercent > testCase.maxKeptPercent {
				t.Errorf("the erasure has kept %d%% of the tables, expected %d%% to %d%%", keptPercent, testCase.minKeptPercent, testCase.maxKeptPercent)
			}
			assertion.RequireNoError(t, h.reopenStore(h.cloneDisk())) // That checks the digest of the entities.
		})
	}
}
