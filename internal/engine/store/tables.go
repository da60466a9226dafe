package store

import (
	"bytes"
	"context"
	"fmt"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const (
	// stagingDirectory holds files that are not part of the state. Open empties it.
	stagingDirectory = "staging"
	targetTableBytes = 32 << 20
	// bytesPerSync spreads the writeback of a table, so that its final sync does not delay the log's.
	bytesPerSync = 1 << 20
)

// tableWriter writes records, in the order of their keys, to tables in the staging directory.
// After the first error its methods do nothing, and finishTable returns that error.
type tableWriter struct {
	store     *tableStore
	paths     []string
	table     *sstable.Writer // Nil between tables.
	sizeBytes int             // Of the records in table.
	// clearStart is the start of the part of the range being replaced that no table covers yet.
	clearStart []byte
	err        error
}

// prepareTable opens a table for the record with the given key. It returns false after an error.
func (w *tableWriter) prepareTable(key []byte, valueSize int) bool {
	if w.sizeBytes >= targetTableBytes {
		if w.clearStart != nil {
			w.endReplacement(key)
			w.beginReplacement(key)
		}
		_ = w.finishTable() // It is in w.err.
	}
	if w.table == nil && w.err == nil {
		w.createTable()
	}
	w.sizeBytes += len(key) + valueSize
	return w.err == nil
}

func (w *tableWriter) createTable() {
	s := w.store
	path := s.joinPath(stagingDirectory, fmt.Sprintf("%d.sst", s.stagingCount.Add(1)))
	var file vfs.File
	file, w.err = s.databaseConfig.FS.Create(path, vfs.WriteCategoryUnspecified)
	if w.err != nil {
		return
	}
	w.paths = append(w.paths, path)
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
	w.table = sstable.NewWriter(objstorageprovider.NewFileWritable(file), s.databaseConfig.MakeWriterOptions(0, s.database.TableFormat()))
}

// writeRecord writes a value that replaces the stored one, or else one that is merged with it.
// An empty replacement deletes the key.
func (w *tableWriter) writeRecord(key, value []byte, isReplacement bool) {
	switch {
	case !w.prepareTable(key, len(value)):
	case !isReplacement:
		w.err = w.table.Merge(key, value)
	case len(value) == 0:
		w.err = w.table.Delete(key)
	default:
		w.err = w.table.Set(key, value)
	}
}

// deleteRange deletes the stored keys in [start, end). The next record must not precede end.
func (w *tableWriter) deleteRange(start, end []byte) {
	if w.prepareTable(start, len(end)) {
		w.err = w.table.DeleteRange(start, end)
	}
}

// beginReplacement and endReplacement delete the stored keys in [start, end).
// The records that are written between the two calls take their place.
func (w *tableWriter) beginReplacement(start []byte) { w.clearStart = bytes.Clone(start) }

func (w *tableWriter) endReplacement(end []byte) {
	if w.table == nil && w.err == nil {
		w.createTable()
	}
	if w.err == nil {
		w.err = w.table.DeleteRange(w.clearStart, bytes.Clone(end))
	}
	w.clearStart = nil
	_ = w.finishTable() // A table that spans two ranges would overlap everything between them.
}

// clearKeyspace deletes the stored keys of one shard.
func (w *tableWriter) clearKeyspace(space keyspace, id shard.ID) {
	bounds := space.computeBounds(id)
	w.beginReplacement(bounds.LowerBound)
	w.endReplacement(bounds.UpperBound)
}

// finishTable closes and syncs the open table, if any, and returns the writer's first error.
func (w *tableWriter) finishTable() error {
	if w.table != nil {
		if err := w.table.Close(); w.err == nil {
			w.err = err
		}
	}
	w.table, w.sizeBytes = nil, 0
	return w.err
}

// removeTables deletes whatever ingestTables has not moved into Pebble.
func (w *tableWriter) removeTables() {
	_ = w.finishTable()
	for _, path := range w.paths {
		_ = w.store.options.FS.Remove(path) // Open removes what is left.
	}
}

// ingestTables adds the tables of writers to Pebble, atomically and durably. Their key ranges
// must not overlap. The caller holds checkpointMutex.
func (t *tableStore) ingestTables(writers ...*tableWriter) error {
	var paths []string
	for _, writer := range writers {
		if err := writer.finishTable(); err != nil {
			return fmt.Errorf("write table: %w", err)
		}
		paths = append(paths, writer.paths...)
	}
	if err := t.Err(); err != nil || len(paths) == 0 {
		return err
	}
	if err := t.database.Ingest(context.Background(), paths); err != nil {
		return fmt.Errorf("ingest %d tables: %w", len(paths), err)
	}
	t.compactions.UpdateGetAllowedWithoutPermission() // More tables may allow more compactions.
	return nil
}
