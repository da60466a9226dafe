package store

import (
	"encoding/json"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/identity"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// FormatVersion is that of the stores and snapshots that this binary writes. It reads all earlier ones (docs/formats/store.md).
const FormatVersion = 3

// header describes a store or a snapshot. It has the catalog, since the records cannot be
// indexed without one that is at least as new as they are.
type header struct {
	FormatVersion int             `json:"format_version"`
	ShardCount    int             `json:"shard_count"`
	Catalog       *schema.Catalog `json:"catalog"`
}

func (s *storeState) encodeHeader(catalog *schema.Catalog) ([]byte, error) {
	return json.Marshal(header{FormatVersion: FormatVersion, ShardCount: s.options.ShardCount, Catalog: catalog})
}

// saveCatalog makes the current catalog durable. It precedes the ingestion of records that may need
// that catalog. The caller holds checkpointMutex.
func (c *checkpointer) saveCatalog() error {
	catalog := c.collectionSet.Catalog()
	if catalog == c.savedCatalog {
		return nil
	}
	encoded, err := c.encodeHeader(catalog)
	if err != nil {
		return err
	}
	tables := &tableWriter{store: c.tableStore}
	defer tables.removeTables()
	tables.writeRecord(keyspaceHeader.appendKey(nil, 0, nil), encoded, true)
	err = c.tableStore.ingestTables(tables)
	if err == nil {
		c.savedCatalog = catalog
	}
	return err
}

func decodeHeader(encoded []byte) (decoded header, err error) {
	switch err := json.Unmarshal(encoded, &decoded); {
	case err != nil:
		return header{}, newMalformedError("header: %v", err)
	case decoded.FormatVersion < 1 || decoded.FormatVersion > FormatVersion:
		return header{}, fmt.Errorf("the data has format version %d, but this binary reads versions 1 to %d", decoded.FormatVersion, FormatVersion)
	case decoded.ShardCount < 1 || decoded.Catalog == nil || slices.Contains(decoded.Catalog.Collections, nil):
		return header{}, newMalformedError("header %.80q lacks a shard count or a catalog", encoded)
	}
	return decoded, nil
}

func (s *storeState) checkShardCount(source header) error {
	if source.ShardCount != s.options.ShardCount {
		return fmt.Errorf("the data has shard count %d, but the cluster has %d", source.ShardCount, s.options.ShardCount)
	}
	return nil
}

// readHeader returns the zero value if database has no header.
func readHeader(database pebble.Reader) (header, error) {
	encoded, err := appendStoredValue(nil, database, keyspaceHeader.appendKey(nil, 0, nil))
	if err != nil || len(encoded) == 0 {
		return header{}, err
	}
	return decodeHeader(encoded)
}

// metadata is the record that every checkpoint saves for each shard that has changed.
type metadata struct {
	applied stream.Vector
	// entityDigest is the digest without the terms of sets. Loading the shard verifies it.
	entityDigest crdt.Int128
	identityEnd  identity.Bucket // No stored bucket is at or above it.
	// horizon is the highest argument of Reclaim, and sweptHorizon the one that the last sweep
	// used, both in Unix milliseconds. Invariant: sweptHorizon <= horizon.
	horizon, sweptHorizon int64
	// Of purgeCount purges, the content of the first erasedPurgeCount has left every table.
	purgeCount, erasedPurgeCount uint64
	// The shard has no record of a collection that was deleted at or before the catalog version clearedVersion.
	clearedVersion uint64
	// The indexes leave out the entities that had expired by evictedAsOf, in Unix milliseconds.
	evictedAsOf int64
}

func (m *metadata) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint64(codec.AppendUint64(m.applied.AppendTo(buffer), m.entityDigest.Low), m.entityDigest.High)
	buffer = codec.AppendVarint(codec.AppendVarint(codec.AppendUvarint(buffer, m.identityEnd), m.horizon), m.sweptHorizon)
	buffer = codec.AppendUvarint(codec.AppendUvarint(buffer, m.purgeCount), m.erasedPurgeCount)
	return codec.AppendVarint(codec.AppendUvarint(buffer, m.clearedVersion), m.evictedAsOf)
}

// decodeMetadata decodes a stored record. An empty one stands for a shard that has never been saved.
func decodeMetadata(data []byte) (decoded metadata, err error) {
	if len(data) == 0 {
		return metadata{}, nil
	}
	reader := codec.NewReader(data)
	decoded.applied = stream.ReadVector(reader)
	decoded.entityDigest = crdt.Int128{Low: reader.Uint64(), High: reader.Uint64()}
	decoded.identityEnd = identity.Bucket(reader.Uvarint())
	decoded.horizon, decoded.sweptHorizon = reader.Varint(), reader.Varint()
	decoded.purgeCount, decoded.erasedPurgeCount = reader.Uvarint(), reader.Uvarint()
	if reader.Len() > 0 {
		decoded.clearedVersion, decoded.evictedAsOf = reader.Uvarint(), reader.Varint()
	}
	return decoded, reader.Finish()
}
