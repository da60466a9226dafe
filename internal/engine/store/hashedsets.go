package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// Each write of a set record is ingested together with its crdt.HashedSet, which is all that most misses of the list cache read.
// Snapshots omit hashed sets. A shard has a marker once all of its sets have one, and a sweep builds those of a shard without it.

// maxSummarizedBytes leaves sets that may be large to the read path that measures them.
const maxSummarizedBytes = minLargeSetBytes / 4

// writesHashedSets is false while a node may still return to a version that cannot merge them. It then stays true.
func writesHashedSets(catalog *schema.Catalog) bool {
	return catalog.HasProvisionalStamps() && len(catalog.Collections) > 0
}

// buildMarkerKey returns a key that precedes those of the shard's hashed sets.
func buildMarkerKey(id shard.ID) []byte { return keyspaceHashedSet.appendKey(nil, id, []byte{0}) }

// computeMarker identifies the secret on which hashed sets depend. The store must have a collection.
func (c *collectionSet) computeMarker() []byte {
	return codec.AppendUint64(nil, c.collections.Load().hasher.ComputeKey(nil))
}

func (s *shardState) loadMarker() error {
	marker, err := appendStoredValue(nil, s.store.database, buildMarkerKey(s.id))
	s.hasHashedSets = writesHashedSets(s.store.Catalog()) && bytes.Equal(marker, s.store.computeMarker())
	if s.needsHashedSets() {
		concurrency.TrySend(s.store.sweepSignal)
	}
	return err
}

// needsHashedSets requires that the caller holds checkpointMutex.
func (s *shardState) needsHashedSets() bool {
	return !s.hasHashedSets && len(s.saved.applied) > 0 && writesHashedSets(s.store.Catalog())
}

// setWriter writes set records, their archives and, if isHashing, their hashed sets. Its user holds checkpointMutex until it has ingested all.
type setWriter struct {
	sets, hashedSets *tableWriter
	archive          *tableWriter
	isHashing        bool
	key              []byte
	hashed           crdt.HashedSet
	yielder          concurrency.Yielder
}

func (t *tableStore) newSetWriter() *setWriter {
	return &setWriter{sets: &tableWriter{store: t}, hashedSets: &tableWriter{store: t}, archive: &tableWriter{store: t}, isHashing: writesHashedSets(t.collectionSet.Catalog())}
}

// writeSet is tableWriter.writeRecord for a key of keyspaceSet.
func (w *setWriter) writeSet(key []byte, set crdt.Set, isReplacement bool) error {
	if len(set) == 0 && !isReplacement {
		return nil
	}
	w.sets.writeRecord(key, set, isReplacement)
	if !w.isHashing {
		return w.sets.err
	}
	return errors.Join(w.sets.err, w.writeHashedSet(key, set, isReplacement))
}

func (w *setWriter) writeHashedSet(key []byte, set crdt.Set, isReplacement bool) (err error) {
	w.hashed, err = set.ComputeHashedSet(&w.sets.store.collectionSet.collections.Load().hasher, w.hashed, func(entryCount int) { w.yielder.Advance(16 * entryCount) })
	if err != nil {
		return err
	}
	if isReplacement || len(w.hashed) > 0 {
		w.key = append(append(w.key[:0], byte(keyspaceHashedSet)), key[1:]...)
		w.hashedSets.writeRecord(w.key, w.hashed, isReplacement)
	}
	return w.hashedSets.err
}

func (w *setWriter) writeMarker(id shard.ID, marker []byte) {
	w.hashedSets.writeRecord(buildMarkerKey(id), marker, true)
}

// markEmptyShard writes the marker of a shard that has no stored set, which spares it a sweep. It precedes the shard's sets.
func (w *setWriter) markEmptyShard(id shard.ID) (isMarked bool, err error) {
	store := w.sets.store
	if !w.isHashing || store.shards[id].hasHashedSets {
		return false, nil
	}
	hasSets, err := store.hasRecords(keyspaceSet.computeBounds(id))
	isMarked = !hasSets
	if isMarked {
		w.writeMarker(id, store.collectionSet.computeMarker())
	}
	return isMarked, err
}

// visitHashedSets calls visit for each of the fields of a scan of one entity. It removes from the scan
// the fields for which visit returns true. The set is valid during the call.
func (s *setScan) visitHashedSets(id shard.ID, target *entityReference, visit func(schema.FieldID, crdt.HashedSet) (isDecided bool)) error {
	iterator, err := s.iterator.Clone(pebble.CloneOptions{IterOptions: keyspaceHashedSet.computeFieldBounds(id, target.key, s.fields)})
	if err != nil {
		return err
	}
	merger := valueMergerPool.Get().(*valueMerger)
	defer merger.Close()
	unvisited, suffix := slices.Clone(s.fields), append(slices.Clip(target.key), 0)
	s.fields = []schema.FieldID{}
	visitField := func(field schema.FieldID, stored crdt.HashedSet) error {
		if !slices.Contains(unvisited, field) {
			return nil
		}
		unvisited = slices.DeleteFunc(unvisited, func(other schema.FieldID) bool { return other == field })
		suffix[len(suffix)-1] = byte(field)
		merged, isSmall, err := merger.addBufferedWrites(target.index.Hasher(), stored, s.buffered[string(suffix)])
		if err == nil && isSmall && visit(field, merged) {
			delete(s.buffered, string(suffix))
		} else {
			s.fields = append(s.fields, field)
		}
		return err
	}
	err = s.store.drainIterator(iterator, func(key, value []byte) error { return visitField(schema.FieldID(key[len(key)-1]), value) })
	for err == nil && len(unvisited) > 0 {
		err = visitField(unvisited[0], nil)
	}
	return err
}

// addBufferedWrites returns stored with buffered applied, unless they exceed maxSummarizedBytes. The result may alias the merger.
func (m *valueMerger) addBufferedWrites(hasher *shard.Hasher, stored crdt.HashedSet, buffered bufferedSet) (_ crdt.HashedSet, isSmall bool, err error) {
	if buffered.isReplaced {
		stored = nil
	}
	sizeBytes := len(stored)
	for _, operand := range buffered.operands {
		sizeBytes += len(operand)
	}
	if err := stored.Validate(); err != nil || sizeBytes > maxSummarizedBytes {
		return nil, false, err
	}
	if len(buffered.operands) == 0 {
		return stored, true, nil
	}
	writes, err := m.mergeBuffered(nil, buffered)
	if err == nil {
		m.merged, err = writes.ComputeHashedSet(hasher, m.merged, func(int) {})
	}
	if err != nil {
		return nil, false, err
	}
	m.spare = crdt.MergeHashedSets(m.spare, stored, m.merged)
	return m.spare, true, nil
}
