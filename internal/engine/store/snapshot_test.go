package store

import (
	"bytes"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/engine/identity"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/klauspost/compress/s2"
)

func TestSnapshotCarriesStateCatalogAndIdentities(t *testing.T) {
	h := newHarness(t, 1, Options{})
	h.applyRandomEntries(500)
	var snapshots bytes.Buffer // Snapshots are self-delimiting, so one stream can hold several.
	for id := range shard.ID(testShardCount) {
		snapshots.Write(h.writeSnapshot(id))
	}
	h.options.Catalog = nil
	assertion.RequireNoError(t, h.reopenStore(vfs.NewCrashableMem()))
	for id := range shard.ID(testShardCount) {
		if vector, err := h.store.InstallSnapshot(id, &snapshots); err != nil || !slices.Equal(vector, h.reference[id].Applied()) {
			t.Fatalf("shard %d: vector %v and error %v, expected %v", id, vector, err, h.reference[id].Applied())
		}
	}
	assertion.RequireNoError(t, h.reopenStore(h.cloneDisk()))
	assertion.RequireNoError(t, h.compareStore())
	for _, entry := range h.log {
		var op operation.Op
		assertion.RequireNoError(t, op.Decode(entry.Payload))
		lookups := []identity.Lookup{{Shard: entry.Shard, Identity: op.Identity}}
		err := h.store.FindIdentities(lookups)
		if found := lookups[0].IsFound; err != nil || found == op.Identity.IsZero() {
			t.Fatalf("identity %v: found = %t, error %v", op.Identity, found, err)
		}
		assertion.RequireNoError(t, h.store.Apply(h.appendToLog(h.LogOp(1, &op))))
	}
	assertion.RequireNoError(t, h.compareStore())
}

// decompressSnapshot returns nil for an invalid S2 stream.
func decompressSnapshot(snapshot []byte) []byte {
	records, err := io.ReadAll(s2.NewReader(bytes.NewReader(snapshot), s2.ReaderMaxBlockSize(streamBlockBytes)))
	if err != nil {
		return nil
	}
	return records
}

func TestDamagedSnapshotChangesNothing(t *testing.T) {
	h := newHarness(t, 1, Options{})
	h.applyRandomEntries(100)
	snapshot := h.writeSnapshot(0)
	h.applyRandomEntries(100)
	damaged := [][]byte{h.writeSnapshot(1)}
	for offset := 0; offset < len(snapshot); offset += 7 {
		changed := bytes.Clone(snapshot)
		changed[offset] ^= 0x55
		for bytes.Equal(decompressSnapshot(changed), decompressSnapshot(snapshot)) {
			changed[offset]++ // The byte is the offset of an S2 copy, and now refers to another occurrence of the same text.
		}
		damaged = append(damaged, changed, snapshot[:offset])
	}
	for number, data := range damaged {
		if _, err := h.store.InstallSnapshot(0, bytes.NewReader(data)); err == nil {
			t.Fatalf("damaged snapshot %d was installed", number)
		}
	}
	assertion.RequireNoError(t, h.compareStore())
}

func TestInspectSnapshotGivesDigest(t *testing.T) {
	h := newHarness(t, 1, Options{})
	h.applyRandomEntries(500)
	entityCount := 0
	for id := range shard.ID(testShardCount) {
		summary, err := InspectSnapshot(id, bytes.NewReader(h.writeSnapshot(id)), h.Now)
		if expected := h.reference[id].Digest(crdttest.Catalog, h.Now); err != nil || summary.Digest != expected {
			t.Fatalf("shard %d: digest %x and error %v, expected %x", id, summary.Digest, err, expected)
		}
		entityCount += summary.EntityCount
	}
	if entityCount != h.store.CountEntities() {
		t.Errorf("the snapshots have %d entities, expected %d", entityCount, h.store.CountEntities())
	}
}

func TestAdaptSnapshotRefusesOtherFields(t *testing.T) {
	h := newHarness(t, 1, Options{})
	snapshot := h.writeSnapshot(0)
	changed := *crdttest.Catalog.Collections[1]
	changed.Fields = slices.Clone(changed.Fields)
	changed.Fields[crdttest.FieldSeen].TTL *= 2
	h.options.Catalog = &schema.Catalog{Version: 1, Collections: []*schema.Collection{crdttest.Catalog.Collections[0], &changed}}
	assertion.RequireNoError(t, h.reopenStore(vfs.NewCrashableMem()))
	if _, err := h.store.AdaptSnapshot(0, bytes.NewReader(snapshot), io.Discard); err == nil || !strings.Contains(err.Error(), `"second"`) {
		t.Errorf("error = %v, expected one that names collection \"second\"", err)
	}
}

// FuzzInstallSnapshot mutates the records and then frames them, so that they pass the checksums.
func FuzzInstallSnapshot(f *testing.F) {
	source := newHarness(f, 1, Options{})
	source.applyRandomEntries(30)
	var records []byte
	reader := newRecordReader(bytes.NewReader(source.writeSnapshot(0)))
	assertion.RequireNoError(f, reader.readRecord())
	for reader.readRecord() == nil && len(reader.key) > 0 {
		records = codec.AppendBytes(codec.AppendBytes(records, reader.key), reader.value)
	}
	f.Add(records)
	header, err := source.store.encodeHeader(crdttest.Catalog)
	assertion.RequireNoError(f, err)
	f.Fuzz(func(t *testing.T, records []byte) {
		var snapshot bytes.Buffer
		writer := newRecordWriter(&snapshot)
		assertion.RequireNoError(t, writer.writeRecord(keyspaceHeader.appendKey(nil, 0, nil), header))
		for reader := codec.NewReader(records); reader.Len() > 0; {
			assertion.RequireNoError(t, writer.writeRecord(reader.Bytes(), reader.Bytes()))
		}
		assertion.RequireNoError(t, writer.finishStream())
		_, _ = source.store.InstallSnapshot(0, bytes.NewReader(records))
		_, _ = source.store.InstallSnapshot(0, &snapshot)
		_, _ = source.store.Digest(0, source.Now)
		assertion.RequireNoError(t, source.store.Err()) // A snapshot is either refused or usable.
	})
}

func TestSnapshotDigestFollowsALaterRetention(t *testing.T) {
	h := newHarness(t, 1, Options{})
	h.applyRandomEntries(100)
	summary, err := InspectSnapshot(0, bytes.NewReader(h.writeSnapshot(0)), h.Now)
	assertion.RequireNoError(t, err)
	later := newRetentionCatalog()
	h.store.SetCatalog(later)
	if expected, err := h.store.Digest(0, h.Now); err != nil || summary.ComputeDigest(later) != expected || expected == summary.Digest {
		t.Errorf("the digest goes from %x to %x, and the store's is %x with error %v", summary.Digest, summary.ComputeDigest(later), expected, err)
	}
}
