package store

import (
	"bytes"
	"fmt"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/identity"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const (
	// expiryMargin keeps an expired element for readers and digests whose clock is behind the horizon.
	expiryMargin = 10 * time.Second
	// sweepsPerWindow is the number of sweeps of a shard while the horizon advances by its own age.
	// A sweep reads every set, and garbage lasts up to 1 + 1/sweepsPerWindow times that age.
	sweepsPerWindow      = 4
	minimumSweepInterval = 10 * time.Second
	// sweepBatchBytes bounds the sets that a sweep reads while it blocks checkpoints.
	sweepBatchBytes = 16 << 20
)

// Identities and removed elements are needed only while an older op can still arrive. reclaimer records each shard's
// horizon, after which none can, and runs the sweeps that delete them.
type reclaimer struct {
	*storeState
	checkpointer *checkpointer
}

// computeExpiredBy returns the time, in Unix milliseconds, by which an element must have expired to be reclaimed.
func computeExpiredBy(horizon int64) int64 { return horizon - expiryMargin.Milliseconds() }

// Reclaim lets the store delete a shard's identities, removed elements and expired elements that
// precede horizon. The caller guarantees that it has applied every op of the shard whose op_id time
// or timestamp precedes horizon. The call is quick: a sweep does the work after a later checkpoint.
func (r *reclaimer) Reclaim(id shard.ID, horizon time.Time) error {
	state, err := r.beginShardCall(id)
	if err != nil {
		return err
	}
	defer r.endCall()
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if horizon.UnixMilli() <= state.horizon {
		return nil
	}
	if state.horizon == 0 {
		state.sweptHorizon = horizon.UnixMilli() // The first sweep is due one interval from now.
	}
	state.horizon, state.isDirty = horizon.UnixMilli(), true
	state.identities.DropBefore(identity.BucketAt(horizon))
	return nil
}

// Horizon returns the highest time that has been passed to Reclaim for a shard, or the Unix epoch.
// Checkpoints and snapshots preserve it.
func (r *reclaimer) Horizon(id shard.ID) time.Time {
	state := r.shards[id]
	state.mutex.Lock()
	defer state.mutex.Unlock()
	return time.UnixMilli(state.horizon)
}

// sweep is one pass over the stored records of one shard. It uses the horizon of the last
// checkpoint, not the current one: an add that is still in the write buffer may be older than a
// stored remove, and deleting that remove would bring the element back.
type sweep struct {
	store *Store
	shard *shardState
	saved metadata
	// generation is the shard's when the sweep began. A sweep ends if the shard is replaced.
	generation uint64
	// buildsHashedSets makes the sweep write every set's hashed set, and then the marker.
	buildsHashedSets bool
	setMemory        []byte
}

// newSweep requires that the caller holds checkpointMutex.
func (s *shardState) newSweep() sweep {
	return sweep{store: s.store, shard: s, saved: s.saved, generation: s.generation, buildsHashedSets: s.needsHashedSets()}
}

func (r *reclaimer) sweepAfterMerge() error {
	for r.isPostponingMaintenance() {
		if !concurrency.Sleep(r.backgroundContext, time.Second) {
			return nil
		}
	}
	return r.sweepShards()
}

func (r *reclaimer) sweepShards() error {
	for _, state := range r.shards {
		r.checkpointer.checkpointMutex.Lock()
		pass := state.newSweep()
		r.checkpointer.checkpointMutex.Unlock()
		if !pass.buildsHashedSets && !pass.isDue(r.options.Now()) {
			continue
		}
		if err := pass.sweepShard(); err != nil {
			return fmt.Errorf("sweep shard %d: %w", state.id, err)
		}
	}
	return nil
}

func (p *sweep) isDue(now time.Time) bool {
	return len(p.saved.applied) > 0 && isSweepDue(now, p.saved.horizon, p.saved.sweptHorizon)
}

// isSweepDue takes horizons in Unix milliseconds.
func isSweepDue(now time.Time, horizon, sweptHorizon int64) bool {
	return horizon-sweptHorizon >= max((now.UnixMilli()-horizon)/sweepsPerWindow, minimumSweepInterval.Milliseconds())
}

func (p *sweep) sweepShard() error {
	id := p.shard.id
	var marker []byte
	if p.buildsHashedSets {
		marker = p.store.computeMarker() // A secret that changes during the sweep must not match it.
	}
	err := p.runStep(func(writer *setWriter) error {
		writer.sets.beginReplacement(keyspaceIdentity.appendKey(nil, id, nil))
		writer.sets.endReplacement(appendIdentityKey(nil, id, identity.BucketAt(time.UnixMilli(p.saved.horizon))))
		return nil
	})
	if err == nil {
		err = p.sweepKeyspace(keyspaceArchive, p.reclaimVersion)
	}
	if err == nil {
		err = p.sweepKeyspace(keyspaceSet, p.reclaimSet)
	}
	if err == nil && p.buildsHashedSets {
		err = p.runStep(func(writer *setWriter) error {
			writer.writeMarker(id, marker)
			return nil
		})
	}
	if err == nil {
		p.updateMetadata(func(updated *metadata) {
			updated.sweptHorizon = p.saved.horizon
			p.shard.hasHashedSets = p.shard.hasHashedSets || p.buildsHashedSets
		})
	}
	return err
}

// updateMetadata changes the shard's current and saved metadata, unless the shard has been replaced.
func (p *sweep) updateMetadata(update func(*metadata)) {
	p.store.checkpointMutex.Lock()
	defer p.store.checkpointMutex.Unlock()
	p.shard.mutex.Lock()
	defer p.shard.mutex.Unlock()
	if p.shard.generation == p.generation {
		update(&p.shard.metadata)
		update(&p.shard.saved)
		p.shard.isDirty = true
	}
}

// runStep ingests what step writes, with no other change to Pebble between its reads and that.
// It does nothing if the shard has been replaced.
func (p *sweep) runStep(step func(*setWriter) error) error {
	p.store.checkpointMutex.Lock()
	defer p.store.checkpointMutex.Unlock()
	if p.shard.generation != p.generation {
		return nil
	}
	writer := p.store.newSetWriter()
	defer writer.sets.removeTables()
	defer writer.hashedSets.removeTables()
	defer writer.archive.removeTables()
	if err := step(writer); err != nil {
		return err
	}
	if err := p.store.saveCatalog(); err != nil {
		return err
	}
	return p.store.ingestTables(writer.sets, writer.hashedSets, writer.archive)
}

// sweepKeyspace calls reclaimRecord for each of the shard's records in space, in steps of sweepBatchBytes.
func (p *sweep) sweepKeyspace(space keyspace, reclaimRecord func(writer *setWriter, key, value []byte) error) (err error) {
	for next := space.appendKey(nil, p.shard.id, nil); next != nil && err == nil; {
		bounds, readBytes := space.computeBounds(p.shard.id), 0
		bounds.LowerBound, next = next, nil
		err = p.runStep(func(writer *setWriter) error {
			return p.store.scanRecords(p.store.database, bounds, func(key, value []byte) error {
				if readBytes >= sweepBatchBytes {
					next = bytes.Clone(key)
					return errStopScan
				}
				readBytes += len(key) + len(value)
				return reclaimRecord(writer, key, value)
			})
		})
	}
	return err
}

// reclaimSet replaces a record of keyspaceSet if it holds garbage.
func (p *sweep) reclaimSet(writer *setWriter, key, value []byte) error {
	_, _, field, err := p.store.collections.Load().parseSetSuffix(key[keyPrefixSize:])
	if err != nil {
		return p.store.recordFailure(err)
	}
	remaining, droppedCount, err := crdt.Set(value).ReclaimField(p.setMemory, field, p.saved.horizon, computeExpiredBy(p.saved.horizon))
	p.setMemory = remaining
	switch {
	case err != nil:
		return p.store.recordFailure(err)
	case droppedCount > 0:
		p.store.metrics.reclaimedElementCount.Add(uint64(droppedCount))
		return writer.writeSet(key, remaining, true)
	case p.buildsHashedSets:
		return writer.writeHashedSet(key, value, true)
	}
	return nil
}
