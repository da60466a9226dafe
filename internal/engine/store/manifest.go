package store

import (
	"errors"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/feeddb/feeddb/internal/base/durable"
)

// Pebble's manifest is a log of the tables that were added and removed, with the first and the last key of each.
// Keys hold entity ids and set elements, so an erasure ends by replacing the manifest.

const (
	manifestPrefix       = "MANIFEST"
	manifestMarkerPrefix = "marker.manifest."
)

func isManifestName(name string) bool {
	return strings.HasPrefix(name, manifestPrefix) || strings.HasPrefix(name, manifestMarkerPrefix)
}

// replaceManifest returns once the manifest names no table that was removed before the call. Pebble has no call for
// that. It starts a new manifest once the current one exceeds MaxManifestFileSize and records more changes than there
// are tables, so this adds and removes tables without records until it does.
func (e *eraser) replaceManifest() error {
	for count := e.tableStore.manifestCount.Load(); e.tableStore.manifestCount.Load() == count; {
		if err := e.rewriteTables(keyspaceUnused.computeShardSpan(0, 0)); err != nil {
			return err
		}
	}
	return nil
}

// removeEarlierManifests runs once a new manifest is durable and current. Pebble would keep the previous one, for debugging.
func (t *tableStore) removeEarlierManifests(created pebble.ManifestCreateInfo) {
	if created.Err != nil {
		return
	}
	disk := t.options.FS
	directory := disk.PathDir(created.Path)
	names, err := disk.List(directory)
	for _, name := range names {
		if strings.HasPrefix(name, manifestPrefix) && name != disk.PathBase(created.Path) {
			err = errors.Join(err, disk.RemoveAll(disk.PathJoin(directory, name)))
		}
	}
	if err != nil {
		t.options.Logger.Warn("removing an earlier manifest failed; the next one will try again", "error", err)
	}
	t.manifestCount.Add(1)
}

// retryWhileDiskFull waits for space, because Pebble ends the process when it cannot write its manifest. Reads continue meanwhile.
func (l *lifetime) retryWhileDiskFull(attempt func() error) error {
	for attemptCount := 0; ; attemptCount++ {
		err := delayIfDiskFull(attempt())
		if !errors.Is(err, syscall.ENOSPC) {
			return err
		}
		if l.shutdown.isRequested.Load() {
			l.shutdown.abandon()
		}
		if attemptCount == 0 {
			l.logger.Error("checkpoints are waiting for disk space", "error", err)
		}
	}
}

// createManifestFile syncs the directory. Pebble does so only after it has created both the manifest and the marker
// that names it, so a power failure could keep the marker alone.
func (f fileSystem) createManifestFile(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	var file vfs.File
	err := f.store.retryWhileDiskFull(func() (err error) {
		file, err = f.FS.Create(path, category)
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := durable.SyncDirectory(f.FS, f.PathDir(path)); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return manifestFile{file, f.store}, nil
}

// manifestFile repeats only writes: a failed sync may have lost data.
type manifestFile struct {
	vfs.File
	store *tableStore
}

func (f manifestFile) Write(data []byte) (writtenCount int, err error) {
	err = f.store.retryWhileDiskFull(func() error {
		count, err := f.File.Write(data[writtenCount:])
		writtenCount += count
		return err
	})
	return writtenCount, err
}
