package store

import (
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/store/writebuffer"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// bufferedSet holds the writes to one set that no checkpoint has saved.
type bufferedSet struct {
	operands   [][]byte // They are immutable.
	isReplaced bool     // The stored set is obsolete.
}

// setScan is a consistent view of some sets of one shard. It is opened under the shard's mutex,
// which takes no disk read, and is then run without the mutex.
type setScan struct {
	store    *Store
	iterator *pebble.Iterator
	buffered map[string]bufferedSet // By key suffix.
	fields   []schema.FieldID       // The fields to visit, or nil for all.
}

// listLayers returns the shard's buffered changes, oldest first.
func (s *shardState) listLayers() []*changes {
	s.drainQueue()
	if s.frozen != nil {
		return []*changes{s.frozen.changes, s.active}
	}
	return []*changes{s.active}
}

// openEntitySetScan covers one or more sets of one entity. Their keys are adjacent.
func (s *shardState) openEntitySetScan(entityKey []byte, fields []schema.FieldID) (*setScan, error) {
	iterator, err := s.stored.NewIter(keyspaceSet.computeFieldBounds(s.id, entityKey, fields))
	scan := &setScan{store: s.store, iterator: iterator, buffered: map[string]bufferedSet{}, fields: fields}
	for _, layer := range s.listLayers() {
		for _, field := range fields {
			if record := layer.findSet(entityKey, field); record != 0 {
				scan.addBuffered(layer, record)
			}
		}
	}
	return scan, err
}

func (c *changes) findSet(entityKey []byte, field schema.FieldID) writebuffer.Record {
	return c.sets.Find(append(append(make([]byte, 0, 64), entityKey...), byte(field)))
}

func (s *setScan) addBuffered(layer *changes, record writebuffer.Record) {
	suffix := string(layer.sets.Key(record))
	set := s.buffered[suffix]
	if layer.sets.IsReplaced(record) {
		set = bufferedSet{isReplaced: true}
	}
	set.operands = slices.AppendSeq(set.operands, layer.sets.Operands(record, 0))
	s.buffered[suffix] = set
}

// visitSets calls visit once for each set that has state, and closes the scan.
// The arguments of visit are valid during the call.
func (s *setScan) visitSets(visit func(suffix []byte, set crdt.Set) error) error {
	err := s.store.drainIterator(s.iterator, func(key, value []byte) error {
		if s.fields != nil && !slices.Contains(s.fields, schema.FieldID(key[len(key)-1])) {
			return nil
		}
		return s.visitSet(key[keyPrefixSize:], value, visit)
	})
	for suffix := range s.buffered {
		if err == nil {
			err = s.visitSet([]byte(suffix), nil, visit)
		}
	}
	return s.store.recordFailure(err)
}

func (s *setScan) visitSet(suffix []byte, stored crdt.Set, visit func(suffix []byte, set crdt.Set) error) (err error) {
	s.store.setSizes.observeSet(suffix, stored)
	buffered, found := s.buffered[string(suffix)]
	if !found {
		return visit(suffix, stored)
	}
	delete(s.buffered, string(suffix))
	merger := valueMergerPool.Get().(*valueMerger)
	defer merger.Close()
	merged, err := merger.mergeBuffered(stored, buffered)
	if err != nil {
		return err
	}
	s.store.setSizes.observeSet(suffix, merged)
	return visit(suffix, merged)
}

// mergeBuffered returns stored with buffered applied. The result may alias stored or m.spare.
func (m *valueMerger) mergeBuffered(stored crdt.Set, buffered bufferedSet) (crdt.Set, error) {
	if buffered.isReplaced {
		stored = nil
	}
	for _, operand := range buffered.operands {
		m.builder.addOperand(operand)
	}
	return m.builder.finishSet(&m.spare, stored)
}
