package store

import (
	"errors"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/engine/crdt"
)

// valueMerger combines the merge operands of one key for Pebble, in reads and in compactions.
// Every merge is commutative, so older and newer operands are treated alike.
type valueMerger struct {
	keyspace      keyspace
	merged, spare []byte
	left, right   crdt.Entity
	// Of a set's operands, merged is the largest. Finish merges all others into it in one pass.
	builder       setBuilder
	elementMemory []byte
}

const maxPooledMergerBytes = 4 << 20

var valueMergerPool = sync.Pool{New: func() any { return &valueMerger{} }}

func newValueMerger(key, value []byte) (pebble.ValueMerger, error) {
	merger := valueMergerPool.Get().(*valueMerger)
	merger.keyspace, merger.merged = keyspace(key[0]), codec.AppendRaw(merger.merged[:0], value)
	merger.elementMemory = merger.elementMemory[:0]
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
	case keyspaceHashedSet:
		err = errors.Join(crdt.HashedSet(m.merged).Validate(), crdt.HashedSet(value).Validate())
		if err == nil {
			m.spare = crdt.MergeHashedSets(m.spare, m.merged, value)
		}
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

func (m *valueMerger) addSet(value []byte) error {
	if len(m.elementMemory) > maxPooledMergerBytes {
		m.elementMemory = nil // Growing it would copy what the builder still aliases.
	}
	start := len(m.elementMemory)
	if len(value) > len(m.merged) {
		m.elementMemory = codec.AppendRaw(m.elementMemory, m.merged)
		m.merged = codec.AppendRaw(m.merged[:0], value)
	} else {
		m.elementMemory = codec.AppendRaw(m.elementMemory, value)
	}
	m.builder.addSet(m.elementMemory[start:])
	return m.builder.err
}

func (m *valueMerger) Finish(bool) ([]byte, io.Closer, error) {
	merged, err := m.builder.finishSet(&m.spare, m.merged) // Outside keyspaceSet the builder is empty.
	return merged, m, err
}

// Close is called once Pebble no longer uses the result of Finish.
func (m *valueMerger) Close() error {
	if cap(m.merged)+cap(m.spare) <= maxPooledMergerBytes {
		valueMergerPool.Put(m)
	}
	return nil
}
