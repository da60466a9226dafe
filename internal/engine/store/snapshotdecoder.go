package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/identity"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// snapshotDecoder reads and checks a snapshot. The caller reads each of shardKeyspaces in turn,
// and trusts no record until finishSnapshot has returned nil.
type snapshotDecoder struct {
	reader      *recordReader
	header      header
	metadata    metadata
	entities    entityDecoder
	entityCount int // Of the visible entities so far.
}

func openSnapshot(id shard.ID, source io.Reader) (*snapshotDecoder, error) {
	reader := newRecordReader(source)
	if err := reader.readRecord(); err != nil {
		return nil, err
	}
	if expected := keyspaceHeader.appendKey(nil, id, nil); !bytes.Equal(reader.key, expected) {
		return nil, newMalformedError("the first key is %.64x, expected %x", reader.key, expected)
	}
	decoded, err := decodeHeader(reader.value)
	if err != nil {
		return nil, err
	}
	entities := entityDecoder{collections: newUnindexedCollections(decoded.Catalog), shard: id, shardCount: decoded.ShardCount}
	return &snapshotDecoder{reader: reader, header: decoded, entities: entities}, reader.readRecord()
}

func (d *snapshotDecoder) readKeyspace(space keyspace, visit recordVisitor) (err error) {
	for prefix := space.appendKey(nil, d.entities.shard, nil); err == nil && bytes.HasPrefix(d.reader.key, prefix); {
		err = d.checkRecord(space, d.reader.key[keyPrefixSize:], d.reader.value)
		if err == nil {
			err = visit(d.reader.key, d.reader.value)
		}
		if err == nil {
			err = d.reader.readRecord()
		}
	}
	return err
}

func (d *snapshotDecoder) checkRecord(space keyspace, suffix, value []byte) (err error) {
	switch space {
	case keyspaceMetadata:
		if len(suffix) > 0 {
			return newMalformedError("the key of the metadata has suffix %.64x", suffix)
		}
		d.metadata, err = decodeMetadata(value)
	case keyspaceEntity:
		_, err = d.entities.decodeRecord(suffix, value)
		if d.entities.entity.IsVisible() {
			d.entityCount++
		}
	case keyspaceSet:
		_, _, _, err = d.entities.collections.parseSetSuffix(suffix)
		if err == nil {
			err = crdt.Set(value).Validate()
		}
	case keyspaceArchive:
		err = crdt.Set(value).Validate()
	case keyspaceIdentity:
		err = identity.ValidateRecords(value)
	}
	return err
}

func (d *snapshotDecoder) finishSnapshot() error {
	if len(d.reader.key) > 0 {
		return newMalformedError("key %.64x does not belong to shard %d", d.reader.key, d.entities.shard)
	}
	return verifyEntityDigest(d.entities.shard, d.entities.digest, d.metadata.entityDigest)
}

// SnapshotSummary describes the content of a snapshot.
type SnapshotSummary struct {
	Catalog     *schema.Catalog
	EntityCount int       // Of visible entities.
	Digest      [16]byte  // With Catalog.
	AsOf        time.Time // Of the digests.
	ShardCount  int
	Applied     stream.Vector

	fullDigest     crdt.Int128
	writtenDigests crdt.WrittenDigests
}

// ComputeDigest returns the digest in a store with catalog, which is Catalog or a later version. A retention changes it.
func (s *SnapshotSummary) ComputeDigest(catalog *schema.Catalog) [16]byte {
	return s.writtenDigests.SubtractFrom(s.fullDigest, catalog).Bytes()
}

// InspectSnapshot checks every record of a snapshot, and computes the digest that a store which
// installed it would return for asOf, or for the snapshot's horizon if that is later.
func InspectSnapshot(id shard.ID, source io.Reader, asOf time.Time) (SnapshotSummary, error) {
	decoder, err := openSnapshot(id, source)
	if err == nil {
		err = decoder.readKeyspace(keyspaceMetadata, func(_, _ []byte) error { return nil })
	}
	if err != nil {
		return SnapshotSummary{}, err
	}
	asOf = time.UnixMilli(max(asOf.UnixMilli(), decoder.metadata.horizon))
	sets := crdt.NewSetDigester(asOf.UnixMilli())
	digestSet := newDigestVisitor(decoder.entities.collections, sets)
	for _, space := range shardKeyspaces {
		err := decoder.readKeyspace(space, func(key, value []byte) error {
			if space != keyspaceSet {
				return nil
			}
			return digestSet(key[keyPrefixSize:], value)
		})
		if err != nil {
			return SnapshotSummary{}, err
		}
	}
	summary := SnapshotSummary{
		Catalog: decoder.header.Catalog, EntityCount: decoder.entityCount, AsOf: asOf, ShardCount: decoder.header.ShardCount, Applied: decoder.metadata.applied,
		fullDigest: decoder.entities.digest.Add(sets.Sum), writtenDigests: decoder.entities.writtenDigests,
	}
	summary.Digest = summary.ComputeDigest(summary.Catalog)
	return summary, decoder.finishSnapshot()
}

// AdaptSnapshot copies another cluster's snapshot so that InstallSnapshot accepts it, and returns
// its progress. Catalog versions of two clusters are not comparable, so the copy has this
// store's catalog, which must have the snapshot's collections and fields under the same ids.
func (s *snapshotter) AdaptSnapshot(id shard.ID, source io.Reader, destination io.Writer) (*RestoredProgress, error) {
	decoder, err := openSnapshot(id, source)
	if err == nil {
		err = s.checkShardCount(decoder.header)
	}
	if err != nil {
		return nil, err
	}
	catalog := s.collectionSet.Catalog()
	for _, foreign := range decoder.header.Catalog.ListCollections() {
		if catalog.IsDeletedSince(foreign.ID, 0) {
			return nil, fmt.Errorf("collection %q: %w", foreign.Name, ErrIncompatibleCatalog)
		}
		if err := checkCompatibility(catalog.Collection(foreign.ID), foreign); err != nil {
			return nil, err
		}
	}
	progress := &RestoredProgress{}
	readKeyspace := func(space keyspace, visit recordVisitor) error {
		return decoder.readKeyspace(space, func(key, value []byte) error {
			return visit(key, s.adaptRecord(decoder, space, value, progress))
		})
	}
	if err := s.writeSnapshotRecords(id, catalog, destination, readKeyspace); err != nil {
		return nil, err
	}
	return progress, decoder.finishSnapshot()
}

// ErrIncompatibleCatalog means that no later catalog of this cluster can suit a snapshot.
var ErrIncompatibleCatalog = errors.New("the cluster's collections or fields were created differently from the snapshot's")

func checkCompatibility(own, foreign *schema.Collection) error {
	if own == nil {
		own = &schema.Collection{Name: foreign.Name}
	}
	commonCount := min(len(own.Fields), len(foreign.Fields))
	switch {
	case own.Name != foreign.Name || !slices.Equal(own.Fields[:commonCount], foreign.Fields[:commonCount]):
		return fmt.Errorf("collection %q: %w", foreign.Name, ErrIncompatibleCatalog)
	case commonCount < len(foreign.Fields):
		return fmt.Errorf("collection %q: %w", foreign.Name, query.ErrSchemaUnknown)
	}
	return nil
}
