package store

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// A table's index bounds only the last key of each block, so an iterator reads one block beyond its upper bound
// to find that it has ended. After a long set, that block holds another viewer's long set. A block property
// therefore records the first key of each block of sets or hashed sets. Tables without the property are read as usual.

// firstKeyProperty is part of the disk format.
const firstKeyProperty = "feeddb.first_set_key"

// firstKeyCollector gives other blocks, index blocks and tables an empty property, which precedes every bound.
type firstKeyCollector struct{ firstKey []byte }

func newFirstKeyCollector() pebble.BlockPropertyCollector { return &firstKeyCollector{} }

func (*firstKeyCollector) Name() string { return firstKeyProperty }

func (c *firstKeyCollector) AddPointKey(key pebble.InternalKey, _ []byte) error {
	if len(c.firstKey) == 0 {
		c.firstKey = append(c.firstKey, key.UserKey...)
	}
	return nil
}

func (c *firstKeyCollector) FinishDataBlock(buffer []byte) ([]byte, error) {
	if len(c.firstKey) > 0 && (keyspace(c.firstKey[0]) == keyspaceSet || keyspace(c.firstKey[0]) == keyspaceHashedSet) {
		buffer = append(buffer, c.firstKey...)
	}
	c.firstKey = c.firstKey[:0]
	return buffer, nil
}

func (*firstKeyCollector) AddRangeKeys(sstable.Span) error                { return nil }
func (*firstKeyCollector) AddPrevDataBlockToIndexBlock()                  {}
func (*firstKeyCollector) FinishIndexBlock(buffer []byte) ([]byte, error) { return buffer, nil }
func (*firstKeyCollector) FinishTable(buffer []byte) ([]byte, error)      { return buffer, nil }
func (*firstKeyCollector) SupportsSuffixReplacement() bool                { return false }
func (*firstKeyCollector) AddCollectedWithSuffixReplacement(_, _, _ []byte) error {
	return errors.ErrUnsupported
}

// upperBoundFilter skips the blocks that begin at or after an iterator's upper bound.
type upperBoundFilter struct{ upperBound []byte }

func (*upperBoundFilter) Name() string { return firstKeyProperty }

func (f *upperBoundFilter) Intersects(firstKey []byte) (bool, error) {
	return bytes.Compare(firstKey, f.upperBound) < 0, nil
}

func (f *upperBoundFilter) SyntheticSuffixIntersects(firstKey, _ []byte) (bool, error) {
	return f.Intersects(firstKey)
}

// newShortScanOptions returns the options of an iterator over [lowerBound, upperBound) that reads no later block of sets.
func newShortScanOptions(lowerBound, upperBound []byte) *pebble.IterOptions {
	filters := append(make([]pebble.BlockPropertyFilter, 0, 2), &upperBoundFilter{upperBound}) // Pebble appends one of its own.
	return &pebble.IterOptions{LowerBound: lowerBound, UpperBound: upperBound, PointKeyFilters: filters}
}
