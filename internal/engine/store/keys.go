package store

import (
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/identity"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// keyspace is the first byte of a Pebble key. The shard and a suffix follow it. The keyspace comes
// first so that compacting one kind of record does not rewrite the others.
type keyspace byte

// The keyspaces. The numbers are part of the disk format.
const (
	keyspaceHeader    keyspace = iota // One record, under shard 0.
	keyspaceMetadata                  // No suffix.
	keyspaceEntity                    // The suffix is crdt.AppendKey.
	keyspaceSet                       // The suffix is crdt.AppendKey and the field.
	keyspaceIdentity                  // The suffix is the bucket.
	keyspaceHashedSet                 // The suffix is that of keyspaceSet, or that of buildMarkerKey.
	keyspaceArchive                   // The suffix is that of keyspaceSet, and the key of a crdt.ArchiveChange.

	keyspaceUnused keyspace = 0xff // Holds no record, only the deletions that replaceManifest writes.
)

// shardKeyspaces lists the keyspaces of the snapshot of a shard, in order.
var shardKeyspaces = [...]keyspace{keyspaceMetadata, keyspaceEntity, keyspaceSet, keyspaceIdentity, keyspaceArchive}

// listStoredKeyspaces returns the keyspaces that hold the records of a shard.
func listStoredKeyspaces() []keyspace { return append(shardKeyspaces[:], keyspaceHashedSet) }

const keyPrefixSize = 3

func (k keyspace) appendKey(buffer []byte, id shard.ID, suffix []byte) []byte {
	return append(binary.BigEndian.AppendUint16(append(buffer, byte(k)), uint16(id)), suffix...)
}

// computeBounds returns the range of the keys of one shard.
func (k keyspace) computeBounds(id shard.ID) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: k.appendKey(nil, id, nil), UpperBound: k.appendKey(nil, id+1, nil)}
}

// computeFieldBounds returns a range of keyspaceSet or keyspaceHashedSet that covers fields of one entity.
func (k keyspace) computeFieldBounds(id shard.ID, entityKey []byte, fields []schema.FieldID) *pebble.IterOptions {
	prefix := slices.Clip(k.appendKey(make([]byte, 0, 64), id, entityKey))
	return newShortScanOptions(append(prefix, byte(slices.Min(fields))), append(prefix, byte(slices.Max(fields)), 0))
}

func appendIdentityKey(buffer []byte, id shard.ID, bucket identity.Bucket) []byte {
	return binary.BigEndian.AppendUint64(keyspaceIdentity.appendKey(buffer, id, nil), uint64(bucket))
}

// parseEntitySuffix returns the entity that the suffix of a stored key names.
func (c *collections) parseEntitySuffix(suffix []byte) (target collection, id []byte, err error) {
	reader := codec.NewReader(suffix)
	collectionID, id := crdt.ReadKey(reader)
	target, err = c.findStoredCollection(collectionID)
	if err != nil {
		reader.Failf("key %x: %v", suffix, err)
	}
	return target, id, reader.Finish()
}

// parseSetSuffix splits the suffix of a stored set's key.
func (c *collections) parseSetSuffix(suffix []byte) (entityKey []byte, id schema.FieldID, field *schema.Field, err error) {
	entityKey = suffix[:max(len(suffix)-1, 0)]
	target, _, err := c.parseEntitySuffix(entityKey)
	if err != nil {
		return nil, 0, nil, err
	}
	id = schema.FieldID(suffix[len(entityKey)])
	if err := target.checkField(id); err != nil {
		return nil, 0, nil, newMalformedError("key %x: %v", suffix, err)
	}
	return entityKey, id, &target.Fields[id], nil
}
