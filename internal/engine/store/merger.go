package store

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/feeddb/feeddb/internal/engine/crdt"
)

// valueMerger combines the merge operands of one key for Pebble, in reads and in compactions.
// Every merge is commutative, so older and newer operands are treated alike.
type valueMerger struct {
	keyspace      keyspace
	merged, spare []byte
	left, right   crdt.Entity
	// Of a set's operands, merged is the largest. Finish merges the elements of all others into it in one pass.
	elements      []crdt.Element
	elementMemory []byte
}

var valueMergerPool = sync.Pool{New: func() any { return &valueMerger{} }}

func newValueMerger(key, value []byte) (pebble.ValueMerger, error) {
	merger := valueMergerPool.Get().(*valueMerger)
	merger.keyspace, merger.merged = keyspace(key[0]), append(merger.merged[:0], value...)
	merger.elements, merger.elementMemory = merger.elements[:0], merger.elementMemory[:0]
	return merger, nil
}

func (m *valueMerger) MergeNewer(value []byte) error { return m.MergeOlder(value) }

func (m *valueMerger) MergeOlder(value []byte) (err error) {
	switch m.keyspace {
	case keyspaceIdentity:
		m.merged = append(m.merged, value...)
		return nil
	case keyspaceSet:
		return m.addSet(value)
	case keyspaceEntity:
		m.spare, err = m.mergeEntities(value)
	default:
		err = newMalformedError("merge operand in keyspace %d", m.keyspace)
	}
	m.merged, m.spare = m.spare, m.merged
	return err
}

func (m *valueMerger) mergeEntities(value []byte) ([]byte, error) {
	if err := m.left.Decode(value); err != nil {
		return nil, err
	}
	if err := m.right.Decode(m.merged); err != nil {
		return nil, err
	}
	m.left.Merge(&m.right)
	return m.left.AppendTo(m.spare[:0]), nil
}

func (m *valueMerger) addSet(value []byte) (err error) {
	start := len(m.elementMemory)
	if len(value) > len(m.merged) {
		m.elementMemory = append(m.elementMemory, m.merged...)
		m.merged = append(m.merged[:0], value...)
	} else {
		m.elementMemory = append(m.elementMemory, value...)
	}
	m.elements, err = crdt.Set(m.elementMemory[start:]).AppendElements(m.elements)
	return err
}

func (m *valueMerger) Finish(bool) (_ []byte, _ io.Closer, err error) {
	if len(m.elements) == 0 {
		return m.merged, m, nil
	}
	m.spare, err = crdt.Set(m.merged).MergeElements(m.spare, m.elements)
	return m.spare, m, err
}

// Close is called once Pebble no longer uses the result of Finish.
func (m *valueMerger) Close() error {
	valueMergerPool.Put(m)
	return nil
}
