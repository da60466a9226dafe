package store

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/feeddb/feeddb/internal/crdt"
)

// valueMerger combines the merge operands of one key for Pebble, in reads and in compactions.
// Every merge is commutative, so older and newer operands are treated alike.
type valueMerger struct {
	keyspace      keyspace
	merged, spare []byte
	left, right   crdt.Entity
}

var valueMergerPool = sync.Pool{New: func() any { return &valueMerger{} }}

func newValueMerger(key, value []byte) (pebble.ValueMerger, error) {
	merger := valueMergerPool.Get().(*valueMerger)
	merger.keyspace, merger.merged = keyspace(key[0]), append(merger.merged[:0], value...)
	return merger, nil
}

func (m *valueMerger) MergeNewer(value []byte) error { return m.MergeOlder(value) }

func (m *valueMerger) MergeOlder(value []byte) (err error) {
	switch m.keyspace {
	case keyspaceIdentity:
		m.merged = append(m.merged, value...)
		return nil
	case keyspaceSet:
		m.spare, err = crdt.MergeSets(m.spare, m.merged, value)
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

func (m *valueMerger) Finish(bool) ([]byte, io.Closer, error) { return m.merged, m, nil }

// Close is called once Pebble no longer uses the result of Finish.
func (m *valueMerger) Close() error {
	valueMergerPool.Put(m)
	return nil
}
