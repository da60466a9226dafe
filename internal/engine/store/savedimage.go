package store

import (
	"github.com/feeddb/feeddb/internal/base/blockfile"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/index"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// imageManifest describes an image.
type imageManifest struct {
	savedHeader
	CatalogVersion uint64 `json:"catalog_version"`
	LastDeletion   uint64 `json:"last_deletion"`
	// The deltas from FirstDelta to before EndDelta have every write that the image may reflect.
	FirstDelta int            `json:"first_delta"`
	EndDelta   int            `json:"end_delta"`
	EntityKey  entityHasher   `json:"entity_hash_key"`
	Shards     []imageShard   `json:"shards"`
	Indexes    []*index.Saved `json:"indexes"` // By collection, and null for a deleted one.
}

type imageShard struct {
	entitySummary
	PurgeCount uint64  `json:"purge_count"` // At the start of the image.
	State      stateID `json:"state"`       // Before EndDelta.
	// Unindexed is an array of unindexedEntry. LargeKeys holds the length-prefixed keys of the entities with outlines.
	Unindexed blockfile.Block `json:"unindexed"`
	LargeKeys blockfile.Block `json:"large_keys"`
}

type unindexedEntry struct {
	hash      entityHash
	lifecycle uint64
}

// newImageManifest requires that the caller holds checkpointMutex.
func (x *savedIndexes) newImageManifest(current *series) *imageManifest {
	catalog := x.store.Catalog()
	manifest := &imageManifest{
		savedHeader: newSavedHeader(current.id), CatalogVersion: catalog.Version, LastDeletion: catalog.FindLastDeletion(),
		FirstDelta: current.getNextDelta(), EntityKey: x.store.entityHasher,
	}
	for _, state := range x.store.shards {
		manifest.Shards = append(manifest.Shards, imageShard{PurgeCount: state.saved.purgeCount})
	}
	return manifest
}

func (m *imageManifest) describeUsage(sizeBytes int64) *imageUsage {
	usage := &imageUsage{sizeBytes: sizeBytes, catalogVersion: m.CatalogVersion}
	for _, saved := range m.Shards {
		usage.purgeCounts = append(usage.purgeCounts, saved.PurgeCount)
	}
	return usage
}

// saveImage requires that the caller holds saveMutex.
func (x *savedIndexes) saveImage() error {
	s, stagedPath := x.store, x.store.joinPath(stagingDirectory, imageName)
	x.isSaving.Store(true)
	defer x.isSaving.Store(false)
	current, manifest, err := x.beginImage()
	if err != nil {
		return err
	}
	defer x.stagedBytes.Store(0)
	defer s.options.FS.Remove(stagedPath) // Open removes what is left.
	check := func(writtenBytes int64) error {
		x.stagedBytes.Store(writtenBytes)
		if x.whileSaving != nil {
			x.whileSaving()
		}
		switch {
		case x.series.Load() != current:
			return errDiscarded
		case x.getDiskHeadroom() < 0 && writtenBytes > x.store.options.WriteBufferBytes: // The first measurement may count a discarded image.
			return errLacksDiskSpace
		}
		return s.Err()
	}
	sizeBytes, err := x.writeSavedFile(stagedPath, check, func(writer *blockfile.Writer) (any, error) {
		if err := x.writeImageContent(writer, manifest); err != nil || !writer.Pace() {
			return nil, err // Finish returns the writer's error.
		}
		return manifest, x.completeImage(current, manifest)
	})
	if err != nil {
		return err
	}
	return x.publishImage(current, manifest, stagedPath, sizeBytes)
}

func (x *savedIndexes) writeImageContent(writer *blockfile.Writer, manifest *imageManifest) (err error) {
	known := x.store.collections.Load()
	manifest.Indexes = make([]*index.Saved, len(known.indexes))
	for id, held := range known.indexes {
		if known.isDeleted(schema.CollectionID(id)) {
			continue
		}
		if manifest.Indexes[id], err = held.Save(writer); err != nil {
			return err
		}
	}
	for id, state := range x.store.shards {
		state.saveUnindexedState(writer, &manifest.Shards[id])
	}
	return nil
}

// saveUnindexedState writes what the shard knows of its entities beside the indexes.
func (s *shardState) saveUnindexedState(writer *blockfile.Writer, saved *imageShard) {
	const stepLength = 512
	var entries []unindexedEntry
	var keys []byte
	s.mutex.Lock()
	saved.entitySummary = s.summarizeEntities()
	for hash, lifecycle := range s.unindexed { // A map may change between the steps of a loop over it.
		if entries = append(entries, unindexedEntry{hash, uint64(lifecycle)}); len(entries) == stepLength {
			s.mutex.Unlock()
			blockfile.AppendArray(writer, entries)
			entries = entries[:0]
			s.mutex.Lock()
		}
	}
	s.mutex.Unlock()
	saved.Unindexed = blockfile.WriteArray(writer, entries)

	s.mutex.Lock()
	for _, large := range s.outlines {
		if keys = codec.AppendBytes(keys, crdt.AppendKey(nil, large.collection, []byte(large.id))); len(keys) >= 16*stepLength {
			s.mutex.Unlock()
			writer.Append(keys)
			keys = keys[:0]
			s.mutex.Lock()
		}
	}
	s.mutex.Unlock()
	saved.LargeKeys = blockfile.WriteArray(writer, keys)
}

// completeImage runs the checkpoint whose delta has the last writes that the image may reflect.
func (x *savedIndexes) completeImage(current *series, manifest *imageManifest) error {
	s := x.store
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	if err := s.checkpointShards(s.shards); err != nil {
		return err
	}
	manifest.EndDelta = current.getNextDelta()
	for id, state := range s.shards {
		manifest.Shards[id].State = state.saved.computeStateID()
	}
	return nil
}
