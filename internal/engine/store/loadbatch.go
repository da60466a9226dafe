package store

import (
	"errors"
	"runtime"
	"sync"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/index"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"golang.org/x/sync/errgroup"
)

const loadBatchBytes = 32 << 10

// bulkLoads has an element for each collection of a store that is in use, or none while all indexes are being rebuilt.
type bulkLoads []*index.BulkLoad

func (c *collections) beginBulkLoads() bulkLoads {
	bulk := make(bulkLoads, len(c.indexes))
	for id, held := range c.indexes {
		if held != nil {
			bulk[id] = held.BeginBulkLoad()
		}
	}
	return bulk
}

// hasIndex is false for a collection that a newer catalog has added.
func (b bulkLoads) hasIndex(target collection) bool {
	return int(target.ID) < len(b) && b[target.ID] != nil && b[target.ID].Index == target.index
}

func (b bulkLoads) finish() {
	for _, load := range b {
		if load != nil {
			load.Finish()
		}
	}
}

// entityLoader rebuilds what a shard keeps in memory of its entities. Indexing a record takes several
// times as long as reading it, so other goroutines do that, in batches.
type entityLoader struct {
	shard  *shardState
	bulk   bulkLoads
	mutex  sync.Mutex // Guards digest and shard.
	digest crdt.Int128
}

// loadBatch holds records as pairs of length-prefixed key suffix and value, and the memory to index them.
type loadBatch struct {
	records   []byte
	decoder   entityDecoder
	indexer   entityIndexer
	keys, ids [][]byte
}

var loadBatchPool = sync.Pool{New: func() any { return new(loadBatch) }}

// loadEntities returns the digest of the stored entities.
func (s *shardState) loadEntities(bulk bulkLoads) (crdt.Int128, error) {
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	loader, batch := &entityLoader{shard: s, bulk: bulk}, loadBatchPool.Get().(*loadBatch)
	startBatch := func(full *loadBatch) { workers.Go(func() error { return loader.indexBatch(full) }) }
	err := s.store.scanRecords(s.stored, keyspaceEntity.computeBounds(s.id), func(key, value []byte) error {
		batch.records = codec.AppendBytes(codec.AppendBytes(batch.records, key[keyPrefixSize:]), value)
		if len(batch.records) >= loadBatchBytes {
			startBatch(batch)
			batch = loadBatchPool.Get().(*loadBatch)
		}
		return nil
	})
	startBatch(batch)
	err = errors.Join(err, workers.Wait())
	return loader.digest, err
}

// indexBatch adds the batch's entities and releases it.
func (l *entityLoader) indexBatch(batch *loadBatch) error {
	defer loadBatchPool.Put(batch)
	defer concurrency.Yield() // The store may be serving other shards.
	s, decoder, reader := l.shard, &batch.decoder, codec.NewReader(batch.records)
	*decoder = entityDecoder{collections: s.store.collections.Load(), shard: s.id, shardCount: s.store.options.ShardCount, entity: decoder.entity}
	batch.records = batch.records[:0]
	var latestWrite hlc.Timestamp
	for count := 0; reader.Len() > 0; count++ {
		if count%windowSize == 0 {
			batch.prefetchWindow(*reader)
		}
		target, err := decoder.decodeRecord(reader.Bytes(), reader.Bytes())
		if err != nil {
			return err
		}
		latestWrite = max(latestWrite, decoder.entity.FindLatestWrite())
		l.loadEntity(&batch.indexer, &target, &decoder.entity)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.digest, s.latestLoadedWrite = l.digest.Add(decoder.digest), max(s.latestLoadedWrite, latestWrite)
	s.writtenDigests.Merge(decoder.writtenDigests)
	return nil
}

// loadEntity adds an entity that has no outline, and is not among the deleted or unindexed ones.
func (l *entityLoader) loadEntity(indexer *entityIndexer, target *entityReference, entity *crdt.Entity) (isVisible bool) {
	s := l.shard
	selected := s.selectIndex(target.collection, entity)
	if isLargeEntity(entity) {
		created := indexer.newOutline(s, target, entity)
		l.mutex.Lock()
		s.addOutline(target.key, created)
		l.mutex.Unlock()
	} else if selected == target.index && l.bulk.hasIndex(target.collection) {
		l.bulk[target.ID].Put(target.id, indexer.collectValues(target.collection, entity))
	} else {
		indexer.putEntity(s, target, entity)
	}
	if selected == target.index {
		return true
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	s.recordUnindexed(target.key, getEntityLifecycle(entity))
	return false
}

// prefetchWindow covers the next windowSize records of reader.
func (b *loadBatch) prefetchWindow(reader codec.Reader) {
	for b.keys = b.keys[:0]; len(b.keys) < windowSize && reader.Len() > 0; reader.Bytes() {
		b.keys = append(b.keys, reader.Bytes())
	}
	b.ids = b.decoder.collections.prefetchKeys(b.ids, b.keys)
}

// prefetchKeys loads what the indexes read for entity keys. It returns the reusable memory of ids.
func (c *collections) prefetchKeys(ids, keys [][]byte) [][]byte {
	var run collection
	ids = ids[:0]
	for _, key := range keys {
		target, id, err := c.parseEntitySuffix(key)
		if err != nil {
			break
		}
		if len(ids) > 0 && target != run {
			run.index.Prefetch(ids)
			ids = ids[:0]
		}
		run, ids = target, append(ids, id)
	}
	if len(ids) > 0 {
		run.index.Prefetch(ids)
	}
	return ids
}
