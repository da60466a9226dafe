package store

import (
	"bytes"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/feeddb/feeddb/internal/crdt"
	"github.com/feeddb/feeddb/internal/identity"
	"github.com/feeddb/feeddb/internal/shard"
	"github.com/feeddb/feeddb/internal/stream"
)

// WriteSnapshot writes the state and identities of a shard, and returns the version vector that
// they correspond to. That covers everything applied before the call. Apply may run meanwhile.
func (s *Store) WriteSnapshot(id shard.ID, destination io.Writer) (stream.Vector, error) {
	state, err := s.beginShardCall(id)
	if err != nil {
		return nil, err
	}
	defer s.endCall()
	snapshot, vector, err := s.pinShard(state)
	if err == nil {
		defer snapshot.Close()
		err = s.writeSnapshotRecords(snapshot, id, newRecordWriter(destination))
	}
	if err != nil {
		return nil, fmt.Errorf("write snapshot of shard %d: %w", id, err)
	}
	return vector, nil
}

// pinShard saves a shard, and returns a view of Pebble in which it has the returned vector.
func (s *Store) pinShard(state *shardState) (*pebble.Snapshot, stream.Vector, error) {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	if err := s.checkpointShards([]*shardState{state}); err != nil {
		return nil, nil, err
	}
	return s.database.NewSnapshot(), slices.Clone(state.saved.applied), nil
}

func (s *Store) writeSnapshotRecords(snapshot *pebble.Snapshot, id shard.ID, writer *recordWriter) error {
	encoded, err := s.encodeHeader(s.Catalog())
	if err != nil {
		return err
	}
	if err := writer.writeRecord(keyspaceHeader.appendKey(nil, id, nil), encoded); err != nil {
		return err
	}
	for _, space := range shardKeyspaces {
		if err := s.scanRecords(snapshot, space.computeBounds(id), writer.writeRecord); err != nil {
			return err
		}
	}
	return writer.finishStream()
}

// InstallSnapshot replaces a shard with the output of WriteSnapshot, and returns its version vector.
// The replacement is atomic and durable. If the snapshot is damaged or truncated, nothing changes.
// The caller must not serve the shard during the call.
func (s *Store) InstallSnapshot(id shard.ID, source io.Reader) (stream.Vector, error) {
	state, err := s.beginShardCall(id)
	if err != nil {
		return nil, err
	}
	defer s.endCall()
	stager := snapshotStager{reader: newRecordReader(source), tables: tableWriter{store: s}, entities: entityDecoder{store: s, shard: id}}
	defer stager.tables.removeTables()
	if err = stager.stageSnapshot(s, id); err == nil {
		err = s.replaceShard(state, &stager.tables)
	}
	if err != nil {
		return nil, fmt.Errorf("install snapshot of shard %d: %w", id, err)
	}
	return stager.metadata.applied, nil
}

// DropShard deletes everything of a shard, atomically and durably.
func (s *Store) DropShard(id shard.ID) error {
	state, err := s.beginShardCall(id)
	if err != nil {
		return err
	}
	defer s.endCall()
	tables := &tableWriter{store: s}
	defer tables.removeTables()
	for _, space := range shardKeyspaces {
		bounds := space.computeBounds(id)
		tables.beginReplacement(bounds.LowerBound)
		tables.endReplacement(bounds.UpperBound)
	}
	if err := s.replaceShard(state, tables); err != nil {
		return fmt.Errorf("drop shard %d: %w", id, err)
	}
	return nil
}

// replaceShard ingests tables that replace every keyspace of a shard, and rebuilds its memory.
func (s *Store) replaceShard(state *shardState, tables *tableWriter) error {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	if err := s.saveCatalog(); err != nil {
		return err
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if err := s.ingestTables(tables); err != nil {
		return err
	}
	if len(state.applied) > 0 {
		s.lists.Clear()
		for _, collectionIndex := range s.collections.Load().indexes {
			collectionIndex.RemoveShard(state.id)
		}
	}
	return s.recordFailure(state.loadStoredState())
}

// snapshotStager checks the records of a snapshot and writes them to tables.
type snapshotStager struct {
	reader   *recordReader
	tables   tableWriter
	entities entityDecoder
	metadata metadata
}

func (t *snapshotStager) stageSnapshot(s *Store, id shard.ID) error {
	reader := t.reader
	if err := reader.readRecord(); err != nil {
		return err
	}
	if expected := keyspaceHeader.appendKey(nil, id, nil); !bytes.Equal(reader.key, expected) {
		return newMalformedError("the first key is %x, expected %x", reader.key, expected)
	}
	err := s.adoptHeader(reader.value)
	if err == nil {
		err = reader.readRecord()
	}
	for position := 0; position < len(shardKeyspaces) && err == nil; position++ {
		err = t.stageKeyspace(shardKeyspaces[position], id)
	}
	if err != nil {
		return err
	}
	if len(reader.key) > 0 {
		return newMalformedError("key %x does not belong to the shard", reader.key)
	}
	return t.entities.verifyDigest(t.metadata.entityDigest)
}

func (t *snapshotStager) stageKeyspace(space keyspace, id shard.ID) error {
	bounds := space.computeBounds(id)
	t.tables.beginReplacement(bounds.LowerBound)
	for reader := t.reader; bytes.HasPrefix(reader.key, bounds.LowerBound) && t.tables.err == nil; {
		if err := t.checkRecord(space, reader.key[keyPrefixSize:], reader.value); err != nil {
			return err
		}
		t.tables.writeRecord(reader.key, reader.value, true)
		if err := reader.readRecord(); err != nil {
			return err
		}
	}
	t.tables.endReplacement(bounds.UpperBound)
	return t.tables.err
}

func (t *snapshotStager) checkRecord(space keyspace, suffix, value []byte) (err error) {
	switch space {
	case keyspaceMetadata:
		if len(suffix) > 0 {
			return newMalformedError("the key of the metadata has suffix %x", suffix)
		}
		t.metadata, err = decodeMetadata(value)
	case keyspaceEntity:
		_, err = t.entities.decodeRecord(suffix, value)
	case keyspaceSet:
		if _, _, _, err = t.tables.store.parseSetSuffix(suffix); err == nil {
			err = crdt.Set(value).Validate()
		}
	case keyspaceIdentity:
		err = identity.ValidateRecords(value)
	}
	return err
}
