package store

import (
	"cmp"
	"errors"
	"slices"
	"sync"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/store/listcache"
	"github.com/feeddb/feeddb/internal/engine/store/writebuffer"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// readSetLists is ReadLists for sets and weights. Only the lists of found entities are cached.
func (r *entityReader) readSetLists(collectionID schema.CollectionID, id []byte, fields []schema.FieldID, vector *vectorRead, lists []query.KeyList, beforeLoad func()) ([]query.KeyList, error) {
	if r.isExpiredViewer(collectionID, id) {
		return lists, query.ErrViewerNotFound
	}
	now, entity := r.options.Now().UnixMilli(), crdt.ComputeSeededHash(crdt.AppendKey(make([]byte, 0, 64), collectionID, id))
	var isCached bool
	readCache := func() { lists, isCached = r.lists.Lookup(entity, fields, now, lists) }
	if vector.copyBeside(readCache); isCached {
		return lists, nil
	}
	beforeLoad()
	state, target, err := r.collectionSet.resolveEntity(collectionID, id)
	if err == nil && len(fields) > 0 {
		err = target.checkField(slices.Max(fields))
	}
	if err != nil {
		return lists, err
	}
	state.mutex.lockToRead(target.key)
	isFound := state.hasViewer(&target)
	state.mutex.Unlock()
	if !isFound {
		return lists, cmp.Or(r.Err(), query.ErrViewerNotFound)
	}
	if len(fields) == 0 {
		return lists, nil
	}
	endRead, err := r.setSizes.beginRead(entity)
	if err != nil {
		return lists, err
	}
	defer endRead()
	memory := listMemoryPool.Get().(*[]byte)
	defer listMemoryPool.Put(memory)
	// The lists must be of one instant, so those that are loaded alone are then read from the cache.
	if missing := r.lists.ListMissingFields(entity, fields, now); len(missing) > 0 && len(missing) < len(fields) {
		load := listLoad{shard: state, target: target, fields: missing}
		if err := load.readSummaries(memory, now); err != nil {
			return lists, r.recordFailure(err)
		}
		if vector.copyBeside(readCache); isCached {
			return lists, nil
		}
	}
	load := listLoad{shard: state, target: target, fields: fields, vector: vector}
	if err := load.readSummaries(memory, now); err != nil {
		return lists, r.recordFailure(err)
	}
	for _, summary := range load.summaries {
		lists = listcache.AppendCopy(lists, summary.Keys)
	}
	return lists, nil
}

func (c *collectionSet) resolveEntity(collectionID schema.CollectionID, id []byte) (*shardState, entityReference, error) {
	target, err := c.findCollection(collectionID)
	key := crdt.AppendKey(make([]byte, 0, len(id)+3), collectionID, id)
	return c.shards[shard.ForEntity(id, len(c.shards))], entityReference{target, id, key, crdt.HashKey(key)}, err
}

// hasViewer reports whether an entity is written, and neither purged nor expired. The caller holds the shard's mutex.
func (s *shardState) hasViewer(target *entityReference) bool {
	return target.findHolder(target.Retention.ComputeCutoff(s.store.options.Now()), true) != nil
}

// isExpiredViewer precedes the list cache, which does not follow the cutoff.
func (r *entityReader) isExpiredViewer(collectionID schema.CollectionID, id []byte) bool {
	if definition := r.collectionSet.Catalog().Collection(collectionID); definition == nil || definition.Retention == nil {
		return false
	}
	state, target, err := r.collectionSet.resolveEntity(collectionID, id)
	state.mutex.lockToRead(target.key)
	defer state.mutex.Unlock()
	return err == nil && !state.hasViewer(&target)
}

// listLoad is one miss of the list cache. It reads the disk without the shard's mutex, and then
// hands the cache the writes that were applied meanwhile.
type listLoad struct {
	shard     *shardState
	target    entityReference
	fields    []schema.FieldID
	summaries []crdt.Summary // By position in fields.
	vector    *vectorRead    // Is copied when the scan begins.

	// active was the shard's write buffer when the scan began, and newest the last write to each set in it.
	active        *changes
	newest        []writebuffer.Operand
	hasHashedSets bool // The shard's, when the scan began.
}

// listMemoryPool holds the memory of the keys of a listLoad.
var listMemoryPool = sync.Pool{New: func() any { return new([]byte) }}

// readSummaries sets summaries, whose keys alias memory, and caches them.
func (l *listLoad) readSummaries(memory *[]byte, now int64) error {
	scan, err := l.openScan()
	if scan == nil || err != nil {
		return err
	}
	*memory = (*memory)[:0]
	if l.hasHashedSets && l.shard.store.setSizes.getSize(crdt.ComputeSeededHash(l.target.key)) == 0 {
		err = l.readHashedSets(scan, memory, now)
	}
	if err != nil || len(scan.fields) == 0 {
		err = errors.Join(err, scan.iterator.Close())
	} else {
		l.shard.store.metrics.listSetReadCount.Add(1)
		err = scan.visitSets(func(suffix []byte, set crdt.Set) error {
			field := schema.FieldID(suffix[len(suffix)-1])
			summary, err := set.SummarizeField(l.target.index.Hasher(), (*memory)[len(*memory):], &l.target.Fields[field], now)
			l.recordSummary(memory, field, summary)
			return err
		})
	}
	if err == nil {
		l.fillCache()
	}
	return err
}

// readHashedSets leaves in scan the fields whose records must be read, such as all weights.
func (l *listLoad) readHashedSets(scan *setScan, memory *[]byte, now int64) (err error) {
	var weightsFields []schema.FieldID
	scan.fields = nil
	for _, field := range l.fields {
		if l.target.Fields[field].Type == schema.TypeWeights {
			weightsFields = append(weightsFields, field)
		} else {
			scan.fields = append(scan.fields, field)
		}
	}
	if len(scan.fields) > 0 {
		err = scan.visitHashedSets(l.shard.id, &l.target, func(field schema.FieldID, set crdt.HashedSet) bool {
			summary, isDecided := set.SummarizeForQueries((*memory)[len(*memory):], l.target.Fields[field].TTL, now)
			if isDecided {
				l.recordSummary(memory, field, summary)
			}
			return isDecided
		})
	}
	scan.fields = append(scan.fields, weightsFields...)
	return err
}

func (l *listLoad) recordSummary(memory *[]byte, field schema.FieldID, summary crdt.Summary) {
	*memory = codec.AppendRaw(*memory, summary.Keys) // This moves nothing once memory is large enough.
	for position := range l.fields {
		if l.fields[position] == field {
			l.summaries[position] = summary
		}
	}
}

// openScan returns nil if the entity is no longer a viewer.
func (l *listLoad) openScan() (*setScan, error) {
	l.summaries = make([]crdt.Summary, len(l.fields))
	l.shard.mutex.lockToRead(l.target.key)
	defer l.shard.mutex.Unlock()
	l.vector.copyLocked()
	if !l.shard.hasViewer(&l.target) {
		return nil, l.shard.store.Err()
	}
	l.shard.drainQueue()
	l.hasHashedSets = l.shard.hasHashedSets
	l.active, l.newest = l.shard.active, make([]writebuffer.Operand, len(l.fields))
	for position, field := range l.fields {
		l.newest[position] = l.active.sets.Newest(l.active.findSet(l.target.key, field))
		l.summaries[position].Validity = crdt.UnboundedInterval()
	}
	return l.shard.openEntitySetScan(l.target.key, l.fields)
}

func (l *listLoad) fillCache() {
	l.shard.mutex.lockToRead(l.target.key)
	defer l.shard.mutex.Unlock()
	if l.shard.active != l.active || !l.shard.hasViewer(&l.target) {
		return // A checkpoint, a snapshot or a purge has intervened.
	}
	l.shard.drainQueue()
	sets := make([]listcache.Set, 0, 4)
	var missedWrites []listcache.Write
	keyBytes, missedBytes := 0, 0
	for position, field := range l.fields {
		if slices.Contains(l.fields[:position], field) {
			continue
		}
		sets = append(sets, listcache.Set{Field: field, Summary: l.summaries[position]})
		keyBytes += len(l.summaries[position].Keys)
		for operand := range l.active.sets.Operands(l.active.findSet(l.target.key, field), l.newest[position]) {
			missedBytes += len(operand)
			if missedBytes >= minUnlockedBytes {
				return
			}
			for _, element := range appendOperandElements(nil, operand) {
				if element.IsSetTombstone() {
					return
				}
				missedWrites = append(missedWrites, listcache.NewWrite(l.target.index.Hasher(), field, l.target.Fields[field].TTL, &element))
			}
		}
	}
	if cache := l.shard.store.lists; cache.CanHold(keyBytes) {
		l.shard.runUnlockedIfLarge(&l.target, keyBytes, func() { cache.Insert(l.shard.id, crdt.ComputeSeededHash(l.target.key), sets, missedWrites) })
	}
}
