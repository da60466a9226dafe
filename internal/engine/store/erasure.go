package store

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/offheap"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// A purge, a dropped shard and an installed snapshot only shadow the stored records. An erasure rewrites
// the tables that hold them. journal/erasure.md explains the schedule.

const (
	// The pause after an erasure is erasurePauseFactor times its duration, within these bounds.
	erasurePauseFactor = 20
	minErasurePause    = 10 * time.Second
	maxErasurePause    = 6 * time.Hour
	// erasureBatchBytes bounds the shards of one compaction, which needs as much free disk space and delays others.
	erasureBatchBytes    = 256 << 20
	snapshotPollInterval = 100 * time.Millisecond
)

// erasureState is the part of a Store that erasures use.
type erasureState struct {
	// snapshots tracks the calls of WriteSnapshot, for which a compaction keeps shadowed records.
	snapshots offheap.Epochs
	// generationSum is the sum of the shards' generations at the last erasure.
	generationSum uint64
	manifestCount atomic.Uint64 // Of those that Pebble has created since Open.
}

func listContentKeyspaces() []keyspace {
	return slices.DeleteFunc(listStoredKeyspaces(), func(space keyspace) bool { return space == keyspaceMetadata || space == keyspaceIdentity })
}

func (s *Store) runErasures() {
	for pause := minErasurePause; concurrency.Sleep(s.backgroundContext, pause); {
		start := time.Now()
		if err := s.eraseShadowedRecords(); err != nil && s.Err() == nil {
			s.options.Logger.Error("store task failed", "task", "erasure", "error", err)
		}
		pause = min(max(erasurePauseFactor*time.Since(start), minErasurePause), maxErasurePause)
	}
}

// eraseShadowedRecords removes from the disk what the saved purges and the replaced shards have shadowed.
func (s *Store) eraseShadowedRecords() error {
	var passes []sweep
	var generationSum uint64
	s.checkpointMutex.Lock()
	for _, state := range s.shards {
		passes, generationSum = append(passes, state.newSweep()), generationSum+state.generation
	}
	isAnyReplaced := generationSum != s.erasure.generationSum
	s.checkpointMutex.Unlock()

	var replaced shard.Set
	var err error
	if isAnyReplaced {
		replaced, err = s.findRangeDeletions()
	}
	if err == nil {
		err = s.eraseShards(slices.DeleteFunc(passes, func(pass sweep) bool {
			return pass.saved.erasedPurgeCount == pass.saved.purgeCount && !replaced.Contains(pass.shard.id)
		}))
	}
	if err == nil {
		s.checkpointMutex.Lock()
		s.erasure.generationSum = generationSum
		s.checkpointMutex.Unlock()
	}
	return err
}

// findRangeDeletions returns the shards whose content a range deletion may shadow, also one from before a restart.
func (s *Store) findRangeDeletions() (found shard.Set, _ error) {
	levels, err := s.database.SSTables(pebble.WithProperties())
	for _, table := range slices.Concat(levels...) {
		if table.Properties.NumRangeDeletions == 0 {
			continue
		}
		for _, space := range listContentKeyspaces() {
			for _, state := range s.shards {
				bounds := space.computeBounds(state.id)
				if bytes.Compare(table.Smallest.UserKey, bounds.UpperBound) < 0 && bytes.Compare(bounds.LowerBound, table.Largest.UserKey) < 0 {
					found.Add(state.id)
				}
			}
		}
	}
	return found, err
}

// eraseShards rewrites the shards of passes, which are sorted by id.
func (s *Store) eraseShards(passes []sweep) error {
	if len(passes) == 0 {
		return nil
	}
	for epoch := s.erasure.snapshots.Current(); !s.erasure.snapshots.HasDrained(epoch); {
		if !concurrency.Sleep(s.backgroundContext, snapshotPollInterval) {
			return ErrClosed
		}
	}
	for _, space := range listContentKeyspaces() {
		for rest := passes; len(rest) > 0; {
			count := s.countErasureBatch(space, rest)
			if err := s.rewriteTables(space, rest[0].shard.id, rest[count-1].shard.id); err != nil {
				return err
			}
			rest = rest[count:]
		}
	}
	if err := s.replaceManifest(); err != nil {
		return err
	}
	if err := s.savedIndexes.erasePurges(passes); err != nil {
		return err
	}
	for _, pass := range passes {
		pass.updateMetadata(func(updated *metadata) { updated.erasedPurgeCount = pass.saved.purgeCount })
	}
	return nil
}

// countErasureBatch returns how many of passes one compaction covers, since small shards share tables.
func (s *Store) countErasureBatch(space keyspace, passes []sweep) (count int) {
	start := space.computeBounds(passes[0].shard.id).LowerBound
	for count = 1; count < len(passes); count++ {
		if size, err := s.database.EstimateDiskUsage(start, space.computeBounds(passes[count].shard.id).UpperBound); err != nil || size > erasureBatchBytes {
			break
		}
	}
	return count
}

// rewriteTables compacts one keyspace of the shards from first to last. Pebble rewrites a table of its last level
// only if another overlaps it, so this first adds one that spans the range and deletes two keys that cannot exist.
func (s *Store) rewriteTables(space keyspace, first, last shard.ID) error {
	start, end := space.appendKey(nil, first, nil), space.appendKey(nil, last, bytes.Repeat([]byte{0xff}, 16))
	tables := &tableWriter{store: s}
	defer tables.removeTables()
	tables.writeRecord(start, nil, true)
	tables.writeRecord(end, nil, true)
	s.checkpointMutex.Lock()
	err := s.ingestTables(tables)
	s.checkpointMutex.Unlock()
	if err != nil {
		return err
	}
	return s.database.Compact(s.backgroundContext, start, end, false)
}
