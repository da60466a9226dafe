package store

import (
	"bytes"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/feeddb/feeddb/internal/base/concurrency"
)

// keyScan lists the entities of one shard and collection that had state when it was opened, visible or not.
// It is opened under the shard's mutex, and is then run without it.
type keyScan struct {
	store        *Store
	afterKey     []byte
	iterator     *pebble.Iterator
	bufferedKeys []iter.Seq[[]byte]
}

// openKeyScan covers the keys that follow afterKey in its collection.
func (s *shardState) openKeyScan(afterKey []byte) (*keyScan, error) {
	iterator, err := s.stored.NewIter(&pebble.IterOptions{
		LowerBound: append(keyspaceEntity.appendKey(nil, s.id, afterKey), 0),
		UpperBound: append(keyspaceEntity.appendKey(nil, s.id, afterKey[:1]), 0xff, 0xff), // No id is that long.
	})
	scan := &keyScan{store: s.store, afterKey: afterKey, iterator: iterator}
	for _, layer := range s.listLayers() {
		scan.bufferedKeys = append(scan.bufferedKeys, layer.entities.SnapshotKeys())
	}
	return scan, err
}

// visitKeys calls visit for at most maxCount keys in ascending order, until it returns errStopScan, and closes the scan.
// isComplete is true only if it has visited every key.
func (k *keyScan) visitKeys(maxCount int, visit func(key []byte) error) (isComplete bool, err error) {
	buffered, visitedCount := k.selectBufferedKeys(maxCount), 0
	visitNext := func(key []byte) {
		err = visit(key)
		visitedCount++
		if err == nil && visitedCount == maxCount {
			err = errStopScan
		}
	}
	scanErr := k.store.drainIterator(k.iterator, func(storedKey, _ []byte) error {
		key := storedKey[keyPrefixSize:]
		for ; err == nil && len(buffered) > 0 && bytes.Compare(buffered[0], key) <= 0; buffered = buffered[1:] {
			if !bytes.Equal(buffered[0], key) {
				visitNext(buffered[0])
			}
		}
		if err == nil {
			visitNext(key)
		}
		return err
	})
	for ; scanErr == nil && err == nil && len(buffered) > 0; buffered = buffered[1:] {
		visitNext(buffered[0])
	}
	if scanErr != nil || err == errStopScan {
		return false, scanErr
	}
	return err == nil, err
}

// selectBufferedKeys returns the lowest maxCount keys of the write buffers, in ascending order.
func (k *keyScan) selectBufferedKeys(maxCount int) (selected [][]byte) {
	var yielder concurrency.Yielder
	var highestKey []byte // Nil until maxCount keys are known.
	keepLowest := func() {
		slices.SortFunc(selected, func(a, b []byte) int {
			yielder.Advance(4)
			return bytes.Compare(a, b)
		})
		selected = slices.CompactFunc(selected, bytes.Equal)
		if len(selected) >= maxCount {
			selected, highestKey = selected[:maxCount], selected[maxCount-1]
		}
	}
	for _, keys := range k.bufferedKeys {
		for key := range keys {
			yielder.Advance(16)
			followsStart := key[0] == k.afterKey[0] && bytes.Compare(key, k.afterKey) > 0
			if followsStart && (highestKey == nil || bytes.Compare(key, highestKey) < 0) {
				selected = append(selected, key)
			}
			if len(selected) == 2*maxCount {
				keepLowest()
			}
		}
	}
	keepLowest()
	return selected
}
