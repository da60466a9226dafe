package store

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

// isDamaged classifies an error of pebble.Open. The caller discards a damaged store, so that takes evidence:
// content that does not decode, or a file that is missing or has the wrong size.
func (t *tableStore) isDamaged(directory string, openErr error) bool {
	if errno, isSystemError := errors.AsType[syscall.Errno](openErr); isSystemError && errno != syscall.ENOENT {
		return false
	}
	isFormatMarkerMissing := errors.Is(openErr, pebble.ErrDBNotPristine)
	return pebble.IsCorruptionError(openErr) || isFormatMarkerMissing || t.hasIncompleteFile(directory)
}

// hasIncompleteFile reports whether the manifest or a table is missing, or a table's size differs from
// that in the manifest. Pebble's errors for these have no type.
func (t *tableStore) hasIncompleteFile(directory string) bool {
	disk := t.options.FS
	description, err := pebble.Peek(directory, disk)
	if err != nil || !description.Exists {
		return false
	}
	if _, err := disk.Stat(description.ManifestFilename); err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	config := t.newDatabaseConfig()
	config.Lock, config.ReadOnly, config.DisableConsistencyCheck, config.DisableTableStats = t.databaseConfig.Lock, true, true, true
	database, err := pebble.Open(directory, config)
	if err != nil {
		return false
	}
	defer database.Close()
	levels, err := database.SSTables()
	return errors.Is(err, fs.ErrNotExist) || pebble.IsCorruptionError(err) || slices.ContainsFunc(slices.Concat(levels...), func(table pebble.SSTableInfo) bool {
		info, err := disk.Stat(disk.PathJoin(directory, table.BackingSSTNum.String()+".sst"))
		return err == nil && !table.Virtual && uint64(info.Size()) != table.Size
	})
}

// removeOptionsFiles deletes Pebble's description of its settings. It holds no data and each start
// writes a new one, but Pebble refuses to open if the previous one does not parse.
func (t *tableStore) removeOptionsFiles(directory string) error {
	names, err := t.options.FS.List(directory)
	for _, name := range names {
		if strings.HasPrefix(name, "OPTIONS-") {
			err = errors.Join(err, t.options.FS.Remove(t.options.FS.PathJoin(directory, name)))
		}
	}
	return err
}
