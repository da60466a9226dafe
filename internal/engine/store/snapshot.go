package store

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// A new replica and a backup need more than the log retains. snapshotter writes a whole shard as of one version vector,
// and replaces a shard atomically with such a copy, or with nothing.
type snapshotter struct {
	*storeState
	collectionSet  *collectionSet
	tableStore     *tableStore
	checkpointer   *checkpointer
	catalogUpdater *catalogUpdater
	eraser         *eraser
}

// WriteSnapshot writes the state and identities of a shard, and returns the version vector that
// they correspond to. That covers everything applied before the call. Apply may run meanwhile.
func (s *snapshotter) WriteSnapshot(id shard.ID, destination io.Writer) (stream.Vector, error) {
	return s.writeSnapshotWith(id, destination, func(catalog *schema.Catalog) *schema.Catalog { return catalog })
}

// WriteBackupSnapshot is WriteSnapshot without the cluster's secret. AdaptSnapshot must precede its installation.
func (s *snapshotter) WriteBackupSnapshot(id shard.ID, destination io.Writer) error {
	_, err := s.writeSnapshotWith(id, destination, (*schema.Catalog).WithoutSecret)
	return err
}

func (s *snapshotter) writeSnapshotWith(id shard.ID, destination io.Writer, convertCatalog func(*schema.Catalog) *schema.Catalog) (stream.Vector, error) {
	return s.readPinnedShard(id, func(snapshot *pebble.Snapshot, catalog *schema.Catalog) error {
		return s.writeSnapshotRecords(id, convertCatalog(catalog), destination, func(space keyspace, visit recordVisitor) error {
			return s.scanRecords(snapshot, space.computeBounds(id), visit)
		})
	})
}

// readPinnedShard passes the results of pinShard to read, and returns the vector.
func (s *snapshotter) readPinnedShard(id shard.ID, read func(*pebble.Snapshot, *schema.Catalog) error) (stream.Vector, error) {
	state, err := s.beginShardCall(id)
	if err != nil {
		return nil, err
	}
	defer s.endCall()
	defer s.eraser.snapshotEpochs.Exit(s.eraser.snapshotEpochs.Enter())
	snapshot, vector, catalog, err := s.pinShard(state)
	if err == nil {
		defer snapshot.Close()
		err = read(snapshot, catalog)
	}
	if err != nil {
		return nil, fmt.Errorf("write snapshot of shard %d: %w", id, err)
	}
	return vector, nil
}

// pinShard saves a shard, and returns a view of Pebble in which it has the returned vector, and only records that the returned catalog describes.
func (s *snapshotter) pinShard(state *shardState) (*pebble.Snapshot, stream.Vector, *schema.Catalog, error) {
	defer s.throttle.Suspend()()
	s.checkpointer.checkpointMutex.Lock()
	defer s.checkpointer.checkpointMutex.Unlock()
	err := s.checkpointer.checkpointShards([]*shardState{state})
	for err == nil {
		if catalog := s.collectionSet.Catalog(); !s.catalogUpdater.hasPendingDrop() {
			return s.tableStore.database.NewSnapshot(), slices.Clone(state.saved.applied), catalog, nil
		}
		err = s.catalogUpdater.finishPendingDrop()
	}
	return nil, nil, nil, err
}

// writeSnapshotRecords writes a header with catalog and the records that readKeyspace supplies.
func (s *snapshotter) writeSnapshotRecords(id shard.ID, catalog *schema.Catalog, destination io.Writer, readKeyspace func(keyspace, recordVisitor) error) error {
	encoded, err := s.encodeHeader(catalog)
	if err != nil {
		return err
	}
	writer := newRecordWriter(destination)
	if err := writer.writeRecord(keyspaceHeader.appendKey(nil, id, nil), encoded); err != nil {
		return err
	}
	for _, space := range shardKeyspaces {
		if err := readKeyspace(space, writer.writeRecord); err != nil {
			return err
		}
	}
	return writer.finishStream()
}

// InstallSnapshot replaces a shard with the output of WriteSnapshot, and returns its version vector.
// The replacement is atomic and durable. If the snapshot is damaged or truncated, nothing changes.
// The caller must not serve the shard during the call. source may be the result of StageSnapshot for the shard.
func (s *snapshotter) InstallSnapshot(id shard.ID, source io.Reader) (stream.Vector, error) {
	if staged, isStaged := source.(*StagedSnapshot); isStaged {
		return staged.install()
	}
	staged, err := s.StageSnapshot(id, source)
	if err != nil {
		return nil, err
	}
	defer staged.Close()
	return staged.install()
}

// StagedSnapshot is a checked snapshot in the form of tables. Staging one can overlap the installation of another.
type StagedSnapshot struct {
	shard   *shardState
	tables  tableWriter
	header  header
	applied stream.Vector
}

// StageSnapshot is the first half of InstallSnapshot, and changes nothing. The caller must close the result.
func (s *snapshotter) StageSnapshot(id shard.ID, source io.Reader) (*StagedSnapshot, error) {
	state, err := s.beginShardCall(id)
	if err != nil {
		return nil, err
	}
	defer s.endCall()
	defer s.throttle.Suspend()()
	staged := &StagedSnapshot{shard: state, tables: tableWriter{store: s.tableStore}}
	if err := staged.writeTables(source); err != nil {
		staged.tables.removeTables()
		return nil, fmt.Errorf("stage snapshot of shard %d: %w", id, err)
	}
	return staged, nil
}

func (t *StagedSnapshot) install() (stream.Vector, error) {
	s := t.shard.store
	if err := s.beginCall(); err != nil {
		return nil, err
	}
	defer s.endCall()
	defer s.throttle.Suspend()()
	err := s.adoptHeader(t.header)
	if err == nil {
		err = s.replaceShard(t.shard, &t.tables)
	}
	if err != nil {
		return nil, fmt.Errorf("install snapshot of shard %d: %w", t.shard.id, err)
	}
	return t.applied, nil
}

// Read fails. It lets a StagedSnapshot take the place of its stream, which only InstallSnapshot reads.
func (t *StagedSnapshot) Read([]byte) (int, error) { return 0, errors.ErrUnsupported }

// Close deletes the tables, unless InstallSnapshot has moved them into the store.
func (t *StagedSnapshot) Close() error {
	t.tables.removeTables()
	return nil
}

// writeTables writes tables that replace every keyspace of the shard.
func (t *StagedSnapshot) writeTables(source io.Reader) error {
	id, tables := t.shard.id, &t.tables
	decoder, err := openSnapshot(id, source)
	if err != nil {
		return err
	}
	for _, space := range shardKeyspaces {
		bounds := space.computeBounds(id)
		tables.beginReplacement(bounds.LowerBound)
		err := decoder.readKeyspace(space, func(key, value []byte) error {
			tables.writeRecord(key, value, true)
			return tables.err
		})
		if err != nil {
			return err
		}
		tables.endReplacement(bounds.UpperBound)
	}
	tables.clearKeyspace(keyspaceHashedSet, id)
	if err := decoder.finishSnapshot(); err != nil {
		return err
	}
	t.header, t.applied = decoder.header, decoder.metadata.applied
	return tables.finishTable()
}

// DropShard deletes everything of a shard, atomically and durably.
func (s *snapshotter) DropShard(id shard.ID) error {
	state, err := s.beginShardCall(id)
	if err != nil {
		return err
	}
	defer s.endCall()
	defer s.throttle.Suspend()()
	tables := &tableWriter{store: s.tableStore}
	defer tables.removeTables()
	for _, space := range listStoredKeyspaces() {
		tables.clearKeyspace(space, id)
	}
	if err := s.replaceShard(state, tables); err != nil {
		return fmt.Errorf("drop shard %d: %w", id, err)
	}
	return nil
}

// replaceShard ingests tables that replace every keyspace of a shard, and rebuilds its memory.
func (s *snapshotter) replaceShard(state *shardState, tables *tableWriter) error {
	bulk := s.collectionSet.collections.Load().beginBulkLoads()
	defer bulk.finish() // Without the locks, so that checkpoints go on.
	s.checkpointer.checkpointMutex.Lock()
	defer s.checkpointer.checkpointMutex.Unlock()
	if err := s.checkpointer.saveCatalog(); err != nil {
		return err
	}
	s.savedIndexes.discardOrWarn("a shard was installed or dropped")
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if err := s.tableStore.ingestTables(tables); err != nil {
		return err
	}
	if len(state.applied) > 0 {
		s.lists.RemoveShard(state.id)
		for _, collectionIndex := range s.collectionSet.listIndexes() {
			collectionIndex.RemoveShards(shard.SetOf(state.id))
		}
	}
	if err := state.releaseOutlines(); err != nil {
		return s.recordFailure(err)
	}
	return s.recordFailure(state.loadStoredState(bulk))
}
