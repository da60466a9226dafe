package store

import (
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// WritePartialSnapshot is WriteSnapshot with only the entities of collections, for a store with Options.IsPartial.
// It has all identities, because they do not name their collection.
func (s *snapshotter) WritePartialSnapshot(id shard.ID, collections schema.CollectionSet, destination io.Writer) (stream.Vector, error) {
	return s.readPinnedShard(id, func(snapshot *pebble.Snapshot, catalog *schema.Catalog) error {
		scanSelected := func(space keyspace, visit recordVisitor) (err error) {
			for collection := range catalog.Collections {
				if collections.Contains(schema.CollectionID(collection)) && err == nil {
					err = s.scanRecords(snapshot, space.computeCollectionBounds(id, schema.CollectionID(collection)), visit)
				}
			}
			return err
		}
		entities := entityDecoder{collections: newUnindexedCollections(catalog), shard: id, shardCount: s.options.ShardCount}
		err := scanSelected(keyspaceEntity, func(key, value []byte) error {
			_, err := entities.decodeRecord(key[keyPrefixSize:], value)
			return err
		})
		if err != nil {
			return err
		}
		return s.writeSnapshotRecords(id, catalog, destination, func(space keyspace, visit recordVisitor) error {
			switch space {
			case keyspaceMetadata:
				return s.scanRecords(snapshot, space.computeBounds(id), func(key, value []byte) error {
					saved, err := decodeMetadata(value)
					if err != nil {
						return err
					}
					saved.entityDigest = entities.digest
					return visit(key, saved.appendTo(nil))
				})
			case keyspaceIdentity:
				return s.scanRecords(snapshot, space.computeBounds(id), visit)
			default:
				return scanSelected(space, visit)
			}
		})
	})
}
