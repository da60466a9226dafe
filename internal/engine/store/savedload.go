package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/base/blockfile"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/index"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// indexLoader loads the saved indexes of a store whose shards have loaded only their metadata.
type indexLoader struct {
	*savedIndexes
	image  imageManifest
	series series
	shards []shardReplay
}

// shardReplay brings the indexes from the image to the stored state of one shard.
type shardReplay struct {
	*shardState
	deltas []replayedDelta
	bulk   bulkLoads
	// rereads holds the keys of the entities whose state only Pebble has.
	rereads map[string]struct{}
	window  [windowSize]deltaEntity
	keys    [][]byte
	ids     [][]byte
}

type replayedDelta struct {
	*deltaShard
	number int
	// isIngested is false if the checkpoint has failed after writing the delta, whose values may therefore be too new.
	isIngested bool
}

// load reports whether it has loaded the indexes. If not, they are empty and there are no files.
func (x *savedIndexes) load() (isLoaded bool, _ error) {
	s, start := x.store, time.Now()
	x.postponeSave(0)
	if _, err := s.options.FS.Stat(x.joinPath(imageName)); errors.Is(err, fs.ErrNotExist) {
		return false, x.removeFiles(nil)
	}
	loader := &indexLoader{savedIndexes: x}
	err := x.readSavedFile(imageName, &loader.image, loader.loadImage)
	loadedAt := time.Now()
	if err == nil {
		bulk := s.collections.Load().beginBulkLoads() // After an import, most entities of the deltas are new.
		err = runOnShards(len(s.shards), func(id shard.ID) error { return loader.shards[id].replayDeltas(x, bulk) })
		bulk.finish()
	}
	if err == nil {
		x.adoptSeries(&loader.series)
		s.options.Logger.Info("loaded the saved indexes", "entities", s.CountEntities(), "image_time", loadedAt.Sub(start), "deltas", len(loader.series.deltas), "delta_time", time.Since(loadedAt))
		return true, x.removeFiles(&loader.series)
	}
	if s.Err() != nil {
		return false, s.Err()
	}
	s.options.Logger.Warn("the saved indexes cannot be used; the node will rebuild them", "reason", err)
	for _, state := range s.shards {
		state.outlines = nil
		state.resetState(state.saved)
	}
	return false, errors.Join(x.removeFiles(nil), s.replaceIndexes(func(definition *schema.Collection) (*index.Index, error) {
		return index.New(definition, s.buildIndexOptions(s.Catalog()))
	}))
}

// replaceIndexes closes each index that create returns another for. Nothing else may use the store.
func (c *collectionSet) replaceIndexes(create func(*schema.Collection) (*index.Index, error)) error {
	known := c.collections.Load()
	for _, definition := range known.catalog.ListCollections() {
		created, err := create(definition)
		if created != nil {
			err, known.indexes[definition.ID] = known.indexes[definition.ID].Close(), created
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *indexLoader) loadImage(reader *blockfile.Reader) error {
	s, image := l.store, &l.image
	if err := l.planReplay(); err != nil {
		return err
	}
	l.series.image, s.entityHasher = image.describeUsage(reader.Size()), image.EntityKey
	err := s.replaceIndexes(func(definition *schema.Collection) (*index.Index, error) {
		if int(definition.ID) >= len(image.Indexes) || image.Indexes[definition.ID] == nil { // The deltas have all of its entities.
			return nil, nil
		}
		return index.Load(definition, s.buildIndexOptions(s.Catalog()), reader, image.Indexes[definition.ID])
	})
	if err != nil {
		return err
	}
	return runOnShards(len(s.shards), func(id shard.ID) error { return l.shards[id].loadUnindexedState(reader, &image.Shards[id]) })
}

// planReplay reads the manifests of the deltas, and checks that they lead from the image to the stored state.
func (l *indexLoader) planReplay() error {
	s, image := l.store, &l.image
	switch err := image.check(image.SeriesID); {
	case err != nil:
		return err
	case len(image.Shards) != len(s.shards):
		return fmt.Errorf("the image has %d shards, expected %d", len(image.Shards), len(s.shards))
	case image.LastDeletion != s.Catalog().FindLastDeletion():
		return errors.New("a collection has been deleted since the image was saved")
	}
	for _, state := range s.shards {
		l.shards = append(l.shards, shardReplay{shardState: state, rereads: map[string]struct{}{}})
	}
	l.series = series{id: image.SeriesID, firstDelta: image.FirstDelta}
	var endReason error // The first delta that is missing or torn may be that of a checkpoint that was interrupted.
	for endReason == nil {
		endReason = l.readNextDelta()
	}
	if l.series.getNextDelta() < image.EndDelta {
		return endReason
	}
	for id := range l.shards {
		if !l.shards[id].traceStates(image.Shards[id].State, image.EndDelta) {
			return fmt.Errorf("no deltas lead to the stored state of shard %d; they end with: %w", id, endReason)
		}
	}
	return nil
}

func (l *indexLoader) readNextDelta() error {
	var delta deltaManifest
	number := l.series.getNextDelta()
	return l.readSavedFile(formatDeltaName(number), &delta, func(reader *blockfile.Reader) error {
		if err := delta.check(l.series.id); err != nil {
			return err
		}
		if delta.Number != number || slices.ContainsFunc(delta.Shards, func(part deltaShard) bool { return int(part.Shard) >= len(l.shards) }) {
			return newMalformedError("the file has number %d, or a shard that is not below %d", delta.Number, len(l.shards))
		}
		for index := range delta.Shards {
			replay := &l.shards[delta.Shards[index].Shard]
			replay.deltas = append(replay.deltas, replayedDelta{deltaShard: &delta.Shards[index], number: number})
		}
		l.series.deltas = append(l.series.deltas, deltaUsage{sizeBytes: reader.Size(), cost: delta.Cost})
		return nil
	})
}

// traceStates follows the deltas back from the stored state, and reports whether they reach that at the end of the image.
func (r *shardReplay) traceStates(imageState stateID, endDelta int) bool {
	state := r.saved.computeStateID()
	for index := range slices.Backward(r.deltas) {
		if delta := &r.deltas[index]; delta.number < endDelta {
			delta.isIngested = true // At the latest by the checkpoint that has completed the image.
		} else if delta.After == state {
			delta.isIngested, state = true, delta.Before
		}
	}
	return state == imageState
}

func (r *shardReplay) adoptSummary(summary entitySummary) error {
	if count := len(r.store.Catalog().Collections); len(summary.WrittenDigests) > count {
		return newMalformedError("shard %d has the digests of %d collections, expected at most %d", r.id, len(summary.WrittenDigests), count)
	}
	r.writtenDigests, r.latestLoadedWrite, r.latestFrozenWrite = summary.WrittenDigests, summary.LatestWrite, summary.LatestWrite
	return nil
}

func (r *shardReplay) loadUnindexedState(reader *blockfile.Reader, saved *imageShard) error {
	entries, err := blockfile.ReadSlice[unindexedEntry](reader, saved.Unindexed)
	if err != nil {
		return err
	}
	r.unindexed = make(map[entityHash]operation.Lifecycle, len(entries))
	for _, entry := range entries {
		r.recordUnindexedHash(entry.hash, operation.Lifecycle(entry.lifecycle))
	}
	encoded, err := reader.ReadBytes(nil, saved.LargeKeys)
	keys := codec.NewReader(encoded)
	for err == nil && keys.Len() > 0 {
		r.rereads[keys.Text()] = struct{}{}
	}
	return cmp.Or(err, keys.Finish(), r.adoptSummary(saved.entitySummary))
}

func (r *shardReplay) replayDeltas(files *savedIndexes, bulk bulkLoads) error {
	r.bulk = bulk
	var data []byte
	for _, delta := range r.deltas {
		err := files.readSavedFile(formatDeltaName(delta.number), nil, func(reader *blockfile.Reader) (err error) {
			for _, block := range delta.Blocks {
				if data, err = reader.ReadBytes(data, block); err != nil {
					return err
				}
				if err := r.replayBlock(codec.NewReader(data), delta.isIngested); err != nil {
					return err
				}
			}
			return nil
		})
		if err == nil && delta.isIngested {
			err = r.adoptSummary(delta.entitySummary)
		}
		if err != nil {
			return err
		}
	}
	for _, key := range slices.Sorted(maps.Keys(r.rereads)) {
		if err := r.rereadEntity([]byte(key)); err != nil {
			return err
		}
	}
	return nil
}

func (r *shardReplay) replayBlock(reader *codec.Reader, isIngested bool) error {
	known := r.store.collections.Load()
	for reader.Len() > 0 {
		for r.keys = r.keys[:0]; len(r.keys) < windowSize && reader.Len() > 0; {
			next := &r.window[len(r.keys)]
			next.decode(reader)
			r.keys = append(r.keys, next.key)
		}
		if reader.Err() != nil {
			break
		}
		r.ids = known.prefetchKeys(r.ids, r.keys)
		for index := range r.keys {
			if next := &r.window[index]; !next.hasValues || !isIngested {
				r.rereads[string(next.key)] = struct{}{}
			} else if err := r.putValues(known, next); err != nil {
				return err
			}
		}
	}
	return reader.Finish()
}

// putValues makes an entity visible.
func (r *shardReplay) putValues(known *collections, saved *deltaEntity) error {
	target, id, err := known.parseEntitySuffix(saved.key)
	if err != nil {
		return err
	}
	if !target.index.AreWellFormed(saved.values) {
		return newMalformedError("the values of entity %q do not match the schema of collection %q", id, target.Name)
	}
	r.bulk[target.ID].Put(id, saved.values)
	delete(r.rereads, string(saved.key))
	r.forgetHiddenEntity(target, id, saved.key)
	return nil
}

// forgetHiddenEntity does not rely on the image's unindexed map and deleted index to agree, since they are of different times.
func (r *shardReplay) forgetHiddenEntity(target collection, id, key []byte) {
	delete(r.unindexed, r.store.entityHasher.hashKey(key))
	if deleted := target.index.FindDeletedIndex(); deleted != nil {
		deleted.Remove(id)
	}
}

// rereadEntity replaces whatever the memory holds of an entity with its stored state.
func (r *shardReplay) rereadEntity(key []byte) error {
	known := r.store.collections.Load()
	target, id, err := known.parseEntitySuffix(key)
	if err != nil || target.index == nil {
		return err
	}
	r.scratch.storedKey = keyspaceEntity.appendKey(r.scratch.storedKey[:0], r.id, key)
	value, err := r.readStoredValue()
	if err != nil {
		return r.store.recordFailure(err)
	}
	r.forgetHiddenEntity(target, id, key)
	if len(value) == 0 {
		target.index.Remove(id)
		return nil
	}
	decoder := entityDecoder{collections: known, shard: r.id, shardCount: len(r.store.shards)}
	stored, err := decoder.decodeRecord(key, value)
	if err != nil {
		return r.store.recordFailure(err)
	}
	if isVisible := (&entityLoader{shard: r.shardState}).loadEntity(&r.scratch.indexer, &stored, &decoder.entity); !isVisible {
		target.index.Remove(id)
	}
	return nil
}

// verifyStoredEntities finds, in the background, the damage that rebuilding the indexes would have found at the start.
func (s *Store) verifyStoredEntities() {
	for _, state := range s.shards {
		if err := state.verifyStoredEntities(); err != nil {
			_ = s.recordFailure(err) // Every later call returns it.
			return
		}
	}
}

func (s *shardState) verifyStoredEntities() error {
	defer s.store.snapshotEpochs.Exit(s.store.snapshotEpochs.Enter())
	s.store.checkpointMutex.Lock()
	decoder, expected := entityDecoder{collections: s.store.collections.Load(), shard: s.id, shardCount: len(s.store.shards)}, s.saved.entityDigest
	iterator, err := s.store.database.NewIter(keyspaceEntity.computeBounds(s.id))
	s.store.checkpointMutex.Unlock()
	if err != nil {
		return err
	}
	recordCount, slice := 0, concurrency.Slice{}
	err = s.store.drainIterator(iterator, func(key, value []byte) error {
		if recordCount++; recordCount%windowSize == 0 {
			s.store.throttle.EndSlice(&slice)
		}
		_, err := decoder.decodeRecord(key[keyPrefixSize:], value)
		return err
	})
	if err != nil {
		return err
	}
	return verifyEntityDigest(s.id, decoder.digest, expected)
}
