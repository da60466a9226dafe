package store

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/identity"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"golang.org/x/sync/errgroup"
)

// The multiples of Options.WriteBufferBytes at which Apply and ApplyPacks wait for a checkpoint.
// Packs wait first, so that a merge does not stall live writes.
const (
	entryStallFactor = 3
	packStallFactor  = 1.5
)

// The write buffers must stay bounded, and the caller can truncate its log only up to what is saved. checkpointer freezes the
// buffers of shards and ingests them, with their identities and version vectors, in one atomic step.
type checkpointer struct {
	*storeState
	collectionSet *collectionSet
	tableStore    *tableStore

	checkpointMutex              sync.Mutex      // Serializes every change to database.
	packGate                     sync.RWMutex    // Read-locked while a pack is applied, and locked while shards are frozen.
	savedCatalog                 *schema.Catalog // Guarded by checkpointMutex.
	compactionDelay              compactionDelay
	bufferedBytes                atomic.Int64 // Of the active and frozen changes of all shards.
	checkpointSignal, idleSignal chan struct{}
	sweepSignal                  chan struct{}
}

// frozenChanges is what one checkpoint saves of one shard. Its changes are immutable.
type frozenChanges struct {
	*changes
	shard      shard.ID
	metadata   metadata
	identities []identity.Run
	summary    entitySummary
	isMarked   bool // The last attempt to save it wrote the shard's marker. Guarded by checkpointMutex.
}

// Checkpoint makes everything that has been applied durable, atomically with the identities and the
// version vectors, and returns the saved vector of each shard that has one. It blocks a shard only
// to exchange a pointer. After an error such as a full disk nothing is lost, and it can be retried.
func (c *checkpointer) Checkpoint() (map[shard.ID]stream.Vector, error) {
	defer c.throttle.Suspend()()
	return c.CheckpointThrottled(context.Background())
}

// CheckpointThrottled is Checkpoint with its CPU use limited until ctx ends.
func (c *checkpointer) CheckpointThrottled(ctx context.Context) (map[shard.ID]stream.Vector, error) {
	defer context.AfterFunc(ctx, func() { c.throttle.SuspendFor(suspensionTime) })()
	if err := c.beginCall(); err != nil {
		return nil, err
	}
	defer c.endCall()
	c.checkpointMutex.Lock()
	defer c.checkpointMutex.Unlock()
	if err := c.checkpointShards(c.shards); err != nil {
		return nil, err
	}
	vectors := map[shard.ID]stream.Vector{}
	for _, state := range c.shards {
		if len(state.saved.applied) > 0 {
			vectors[state.id] = slices.Clone(state.saved.applied)
		}
	}
	return vectors, nil
}

// limitBufferedBytes starts a checkpoint if the write buffer is full, and waits for one at stallFactor times that size.
func (c *checkpointer) limitBufferedBytes(stallFactor float64) error {
	size, fullSize := c.bufferedBytes.Load(), c.getFullBufferSize()
	if size > fullSize+fullSize/4 {
		c.throttle.SuspendFor(suspensionTime)
	}
	switch stallSize := int64(stallFactor * float64(c.options.WriteBufferBytes)); {
	case size > stallSize:
		c.metrics.stallCount.Add(1)
		return c.checkpointIfLarger(stallSize)
	case size > fullSize:
		concurrency.TrySend(c.checkpointSignal)
	}
	return nil
}

// getFullBufferSize falls to half during a merge. Packs bring a shard's changes together, so a larger buffer would
// combine no more. It falls gradually, so that a heal does not start a checkpoint on every node at once.
func (c *checkpointer) getFullBufferSize() int64 {
	return c.options.WriteBufferBytes - min(c.postponement.getMergedBytes(time.Now())/2, c.options.WriteBufferBytes/2)
}

// getIdleBufferSize returns the size from which an idle store saves its write buffer.
func (c *checkpointer) getIdleBufferSize() int64 { return c.options.WriteBufferBytes / 32 }

func (c *checkpointer) checkpointIfLarge() error { return c.checkpointIfLarger(c.getIdleBufferSize()) }

func (c *checkpointer) checkpointIfFull() error { return c.checkpointIfLarger(c.getFullBufferSize()) }

func (c *checkpointer) checkpointIfLarger(limitBytes int64) error {
	c.checkpointMutex.Lock()
	defer c.checkpointMutex.Unlock()
	if c.bufferedBytes.Load() <= limitBytes {
		return nil
	}
	return c.checkpointShards(c.shards)
}

// checkpointShards saves shards, which are sorted by id. The caller holds checkpointMutex.
func (c *checkpointer) checkpointShards(shards []*shardState) (err error) {
	// What a failed checkpoint has frozen is older than the active changes, so it is saved first.
	if slices.ContainsFunc(shards, func(state *shardState) bool { return state.frozen != nil }) {
		err = c.saveChanges(shards)
	}
	if err == nil {
		err = c.saveChanges(shards)
	}
	if err != nil {
		return fmt.Errorf("checkpoint: %w", err)
	}
	concurrency.TrySend(c.sweepSignal)
	return nil
}

func (c *checkpointer) saveChanges(shards []*shardState) error {
	start := time.Now()
	snapshot := c.tableStore.database.NewSnapshot()
	defer snapshot.Close()
	var frozen []*frozenChanges
	c.packGate.Lock()
	for _, state := range shards {
		if state.freezeChanges(snapshot) {
			frozen = append(frozen, state.frozen)
		}
	}
	c.packGate.Unlock()
	if len(frozen) == 0 {
		return nil
	}
	c.savedIndexes.writeDelta(frozen) // First, because it can give no values of an entity that has changed again.
	err := c.writeCheckpoint(frozen)
	for _, saved := range frozen {
		c.shards[saved.shard].finishCheckpoint(err == nil)
	}
	c.metrics.checkpointCount.Add(1)
	c.metrics.checkpointNanoseconds.Add(uint64(time.Since(start)))
	return err
}

// freezeChanges reports whether the shard has something to save. If so, the shard reads from
// snapshot until finishCheckpoint, so that no reader sees the frozen increments twice.
func (s *shardState) freezeChanges(snapshot *pebble.Snapshot) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.frozen == nil {
		if !s.isDirty {
			return false
		}
		s.drainQueue()
		s.collectChangedSets()
		s.frozen = &frozenChanges{changes: s.active, shard: s.id}
		s.frozen.identities, s.identityEnd = s.identities.Freeze()
		s.frozen.metadata, s.latestFrozenWrite = s.metadata, max(s.latestFrozenWrite, s.active.latestWrite)
		s.frozen.summary = s.summarizeEntities()
		s.active, s.applied, s.isDirty = &changes{}, slices.Clone(s.applied), false
		*s.scratch = applyScratch{} // Releases the memory that an unusually large op has needed.
	}
	s.stored = snapshot
	return true
}

func (s *shardState) finishCheckpoint(isSaved bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.stored = s.store.database
	if isSaved {
		s.store.bufferedBytes.Add(-s.frozen.countedBytes)
		s.hasHashedSets = s.hasHashedSets || s.frozen.isMarked
		s.unerased.merge(s.frozen.purged)
		s.saved, s.frozen = s.frozen.metadata, nil
		s.identities.ReleaseFrozen()
	}
}

func (c *checkpointer) writeCheckpoint(frozen []*frozenChanges) error {
	metadataTables, entityTables, identityTables, sets := &tableWriter{store: c.tableStore}, &tableWriter{store: c.tableStore}, &tableWriter{store: c.tableStore}, c.tableStore.newSetWriter()
	sections := []func(*frozenChanges) error{
		func(f *frozenChanges) error { return f.writeMetadata(metadataTables) },
		func(f *frozenChanges) error { return f.writeEntities(entityTables) },
		func(f *frozenChanges) error { return f.writeSets(sets) },
		func(f *frozenChanges) error { return f.writeIdentities(identityTables) },
	}
	writers := []*tableWriter{metadataTables, entityTables, sets.sets, identityTables, sets.hashedSets, sets.archive} // In the order of sections.
	for _, writer := range writers {
		defer writer.removeTables()
	}
	var group errgroup.Group
	if c.bufferedBytes.Load() <= c.options.WriteBufferBytes {
		group.SetLimit(1) // No writer is about to wait, so the other processors are left to queries.
	}
	for position, writeSection := range sections {
		group.Go(func() error {
			for _, changes := range frozen {
				if err := writeSection(changes); err != nil {
					return err
				}
			}
			return writers[position].finishTable()
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	if err := c.saveCatalog(); err != nil {
		return err
	}
	var savedBytes int64
	for _, changes := range frozen {
		savedBytes += changes.countedBytes
	}
	c.paceCompactions(savedBytes)
	return c.tableStore.ingestTables(writers...)
}

func (f *frozenChanges) writeMetadata(writer *tableWriter) error {
	writer.writeRecord(keyspaceMetadata.appendKey(nil, f.shard, nil), f.metadata.appendTo(nil), true)
	return writer.err
}

func (f *frozenChanges) writeEntities(writer *tableWriter) (err error) {
	var entity crdt.Entity
	var key, value []byte
	for record := range f.entities.SortedRecords() {
		value, err = f.appendEntity(value[:0], record, &entity)
		if err != nil {
			return err
		}
		key = keyspaceEntity.appendKey(key[:0], f.shard, f.entities.Key(record))
		writer.writeRecord(key, value, f.entities.IsReplaced(record))
	}
	return writer.err
}

func (f *frozenChanges) writeSets(writer *setWriter) (err error) {
	f.isMarked, err = writer.markEmptyShard(f.shard)
	if err != nil {
		return err
	}
	hasArchive, err := writer.archive.store.hasRecords(keyspaceArchive.computeBounds(f.shard))
	if err != nil {
		return err
	}
	var builder setBuilder
	var key, memory []byte
	for record := range f.sets.SortedRecords() {
		for operand := range f.sets.Operands(record, 0) {
			builder.addOperand(operand)
		}
		value, err := builder.finishSet(&memory, nil)
		if err != nil {
			return err
		}
		key = keyspaceSet.appendKey(key[:0], f.shard, f.sets.Key(record))
		if !f.sets.IsReplaced(record) {
			value, err = writer.archiveVersions(key, value)
		} else if hasArchive {
			err = writer.purgeArchive(key)
		}
		if err != nil {
			return err
		}
		if err := writer.writeSet(key, value, f.sets.IsReplaced(record)); err != nil {
			return err
		}
	}
	return nil
}

func (f *frozenChanges) writeIdentities(writer *tableWriter) error {
	var key []byte
	for _, run := range f.identities {
		key = appendIdentityKey(key[:0], f.shard, run.Bucket)
		writer.writeRecord(key, run.Records, false)
	}
	return writer.err
}
