package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/feeddb/feeddb/internal/engine/crdt"
)

// The hidden versions of a busy register go to keyspaceArchive, where nothing merges them, so their number costs no memory.

// defaultMinArchivedBytes is the size from which one checkpoint's versions of a register are archived.
const defaultMinArchivedBytes = 4 << 10

// computePrefixBounds returns the range of the keys that start with prefix, whose first byte is a keyspace.
func computePrefixBounds(prefix []byte) *pebble.IterOptions {
	end := bytes.Clone(prefix)
	for end[len(end)-1] == 0xff {
		end = end[:len(end)-1]
	}
	end[len(end)-1]++
	return &pebble.IterOptions{LowerBound: prefix, UpperBound: end}
}

func (t *tableStore) hasRecords(bounds *pebble.IterOptions) (isFound bool, err error) {
	err = t.scanRecords(t.database, bounds, func(_, _ []byte) error {
		isFound = true
		return errStopScan
	})
	return isFound, err
}

// buildArchiveKey returns the stored key of an archived version of the set with the stored key setKey.
func buildArchiveKey(setKey, recordKey []byte) []byte {
	return slices.Concat([]byte{byte(keyspaceArchive)}, setKey[1:], recordKey)
}

// archiveVersions archives the versions of registers in an operand of a set record, if it is large, and returns the rest.
func (w *setWriter) archiveVersions(key []byte, operand crdt.Set) (remaining crdt.Set, err error) {
	store := w.archive.store
	if len(operand) < store.options.minArchivedBytes {
		return operand, nil
	}
	_, id, field, err := store.collectionSet.collections.Load().parseSetSuffix(key[keyPrefixSize:])
	if err != nil || id != 0 && field.Type.HasSetRecord() { // Field 0 also has the versions of the deleted mark.
		return operand, err
	}
	remaining, changes, err := operand.SplitRegisterVersions(w.yielder.Advance)
	for _, change := range changes {
		if change.EndKey != nil {
			w.archive.deleteRange(buildArchiveKey(key, change.Key), buildArchiveKey(key, change.EndKey))
		} else {
			w.archive.writeRecord(buildArchiveKey(key, change.Key), change.Version, true)
		}
	}
	return remaining, errors.Join(err, w.archive.err)
}

// purgeArchive deletes the archive of the set with the stored key setKey.
func (w *setWriter) purgeArchive(setKey []byte) error {
	bounds := computePrefixBounds(buildArchiveKey(setKey, nil))
	isFound, err := w.archive.store.hasRecords(bounds)
	if isFound {
		w.archive.deleteRange(bounds.LowerBound, bounds.UpperBound)
	}
	return err
}

// reclaimVersion deletes a record of keyspaceArchive if it precedes the horizon.
func (p *sweep) reclaimVersion(writer *setWriter, key, value []byte) error {
	cursor := crdt.Set(value).NewCursor()
	if cursor.Next() && cursor.Stamp.Timestamp.UnixMilli() < p.saved.horizon {
		writer.archive.writeRecord(key, nil, true)
	}
	return p.store.recordFailure(cursor.Err())
}
