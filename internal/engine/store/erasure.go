package store

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/offheap"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const (
	// The pause after an erasure is erasurePauseFactor times its duration, within these bounds.
	erasurePauseFactor = 20
	minErasurePause    = 10 * time.Second
	maxErasurePause    = 6 * time.Hour
	// A compaction needs as much free disk space as it rewrites, and delays others. So one that covers several shards
	// has at most one part in batchesPerKeyErasure of defaultKeyErasureBytes.
	batchesPerKeyErasure = 4
	snapshotPollInterval = 100 * time.Millisecond
)

// A purge, a dropped shard and an installed snapshot only shadow the stored records. eraser rewrites
// the tables that hold them. journal/erasure.md explains the schedule.
type eraser struct {
	*storeState
	tableStore   *tableStore
	checkpointer *checkpointer

	erasureMutex sync.Mutex // Held during an erasure, which has taken the keys of the purges that it will mark as erased.
	// snapshotEpochs tracks the calls of WriteSnapshot, for which a compaction keeps shadowed records.
	snapshotEpochs offheap.Epochs
	// erasedGenerationSum is the sum of the shards' generations at the last erasure.
	erasedGenerationSum uint64
}

// erasurePass is the erasure of one shard.
type erasurePass struct {
	sweep
	purged purgedKeys
}

func listContentKeyspaces() []keyspace {
	return slices.DeleteFunc(listStoredKeyspaces(), func(space keyspace) bool { return space == keyspaceMetadata || space == keyspaceIdentity })
}

func (e *eraser) runErasures() {
	for pause := minErasurePause; concurrency.Sleep(e.backgroundContext, pause); {
		start := time.Now()
		if err := e.eraseShadowedRecords(); err != nil && e.Err() == nil {
			e.options.Logger.Error("store task failed", "task", "erasure", "error", err)
		}
		pause = min(max(erasurePauseFactor*time.Since(start), minErasurePause), maxErasurePause)
	}
}

// eraseShadowedRecords removes from the disk what the saved purges and the replaced shards have shadowed.
func (e *eraser) eraseShadowedRecords() error {
	e.erasureMutex.Lock()
	defer e.erasureMutex.Unlock()
	var passes []erasurePass
	var generationSum uint64
	e.checkpointer.checkpointMutex.Lock()
	for _, state := range e.shards {
		passes, generationSum = append(passes, erasurePass{state.newSweep(), state.unerased}), generationSum+state.generation
		state.unerased = purgedKeys{}
	}
	isAnyReplaced := generationSum != e.erasedGenerationSum
	e.checkpointer.checkpointMutex.Unlock()

	var replaced shard.Set
	var err error
	if isAnyReplaced {
		replaced, err = e.findRangeDeletions()
	}
	var due []erasurePass
	for _, pass := range passes {
		pass.purged.isIncomplete = pass.purged.isIncomplete || replaced.Contains(pass.shard.id)
		if pass.saved.erasedPurgeCount != pass.saved.purgeCount || replaced.Contains(pass.shard.id) {
			due = append(due, pass)
		}
	}
	if err == nil {
		err = e.eraseShards(due)
	}
	e.checkpointer.checkpointMutex.Lock()
	defer e.checkpointer.checkpointMutex.Unlock()
	if err == nil {
		e.erasedGenerationSum = generationSum
		return nil
	}
	for _, pass := range due {
		pass.shard.unerased.merge(pass.purged)
	}
	return err
}

// findRangeDeletions returns the shards whose content a range deletion may shadow, also one from before a restart.
func (e *eraser) findRangeDeletions() (found shard.Set, _ error) {
	levels, err := e.tableStore.database.SSTables(pebble.WithProperties())
	for _, table := range slices.Concat(levels...) {
		if table.Properties.NumRangeDeletions == 0 {
			continue
		}
		for _, space := range listContentKeyspaces() {
			for _, state := range e.shards {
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
func (e *eraser) eraseShards(passes []erasurePass) error {
	if len(passes) == 0 {
		return nil
	}
	for epoch := e.snapshotEpochs.Current(); !e.snapshotEpochs.HasDrained(epoch); {
		if !concurrency.Sleep(e.backgroundContext, snapshotPollInterval) {
			return ErrClosed
		}
	}
	for _, space := range listContentKeyspaces() {
		for rest := passes; len(rest) > 0; {
			var spans []keySpan
			spans, rest = e.cutErasureBatch(space, rest)
			for _, span := range spans {
				if err := e.rewriteTables(span); err != nil {
					return err
				}
			}
		}
	}
	if err := e.replaceManifest(); err != nil {
		return err
	}
	if err := e.savedIndexes.erasePurges(passes); err != nil {
		return err
	}
	for _, pass := range passes {
		pass.updateMetadata(func(updated *metadata) { updated.erasedPurgeCount = pass.saved.purgeCount })
	}
	return nil
}

// cutErasureBatch returns the spans to compact for the first of passes, and the other passes.
// Small shards share tables, so one span covers several. Of a large one it covers only what is purged.
func (e *eraser) cutErasureBatch(space keyspace, passes []erasurePass) (spans []keySpan, rest []erasurePass) {
	first, count := passes[0].shard.id, 0
	for count < len(passes) && e.tableStore.estimateSpanBytes(space.computeShardSpan(first, passes[count].shard.id)) <= e.options.keyErasureBytes/batchesPerKeyErasure {
		count++
	}
	if count == 0 {
		return e.listPurgedSpans(space, first, passes[0].purged), passes[1:]
	}
	return []keySpan{space.computeShardSpan(first, passes[count-1].shard.id)}, passes[count:]
}

// listProbeKeys returns ascending keys that no record has: the ends of span, and one in each table of the last level between them.
func (e *eraser) listProbeKeys(span keySpan) ([][]byte, error) {
	const impossibleSuffixBytes = 4 * api.MaxIDBytes
	levels, err := e.tableStore.database.SSTables()
	if err != nil {
		return nil, err
	}
	keys := [][]byte{span.first}
	for _, table := range levels[len(levels)-1] {
		key := slices.Concat(table.Smallest.UserKey, make([]byte, impossibleSuffixBytes))
		if bytes.Compare(keys[len(keys)-1], key) < 0 && bytes.Compare(key, span.last) < 0 {
			keys = append(keys, key)
		}
	}
	return append(keys, span.last), nil
}

// rewriteTables compacts a span. Pebble rewrites a table of its last level only if another overlaps it, so this first adds
// deletions of listProbeKeys. The ends alone would not do: a compaction into a middle level puts them in separate tables.
func (e *eraser) rewriteTables(span keySpan) error {
	keys, err := e.listProbeKeys(span)
	if err != nil {
		return err
	}
	tables := &tableWriter{store: e.tableStore}
	defer tables.removeTables()
	for _, key := range keys {
		tables.writeRecord(key, nil, true)
	}
	e.checkpointer.checkpointMutex.Lock()
	err = e.tableStore.ingestTables(tables)
	e.checkpointer.checkpointMutex.Unlock()
	if err != nil {
		return err
	}
	defer e.tableStore.compactions.suspendDelay()()
	return e.tableStore.database.Compact(e.backgroundContext, span.first, span.last, false)
}
