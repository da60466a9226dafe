package store

import (
	"bufio"
	"errors"
	"fmt"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/feeddb/feeddb/internal/base/concurrency"
)

const (
	// diskFullDelay separates the attempts to write to a full disk.
	diskFullDelay    = 100 * time.Millisecond
	tableBufferBytes = 128 << 10
	// maxTransferBytes bounds one read or write, because a system call can keep its processor for 20 ms.
	maxTransferBytes = 1 << 20
	// openReserveBytes is the free space that Open requires. It exceeds the manifest of 10,000 tables.
	openReserveBytes = 1 << 20
)

// fileSystem adapts the files that Pebble and the store create.
type fileSystem struct {
	vfs.FS
	store *tableStore
}

func (f fileSystem) Unwrap() vfs.FS { return f.FS }

func (f fileSystem) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if isManifestName(f.PathBase(path)) {
		return f.createManifestFile(path, category)
	}
	file, err := f.FS.Create(path, category)
	switch {
	case err != nil:
		return nil, delayIfDiskFull(err)
	case strings.HasSuffix(path, ".sst"):
		isStaged := f.PathBase(f.PathDir(path)) == stagingDirectory
		return &tableFile{File: file, buffer: bufio.NewWriterSize(file, tableBufferBytes), store: f.store, isCompaction: !isStaged}, nil
	}
	return file, nil
}

func (f fileSystem) Open(path string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := f.FS.Open(path, options...)
	if err != nil {
		return nil, err
	}
	return yieldingFile{file}, nil
}

// yieldingFile reads a large block in steps.
type yieldingFile struct{ vfs.File }

func (f yieldingFile) ReadAt(buffer []byte, offset int64) (readCount int, _ error) {
	for {
		count, err := f.File.ReadAt(buffer[readCount:min(readCount+maxTransferBytes, len(buffer))], offset+int64(readCount))
		readCount += count
		if err != nil || readCount == len(buffer) || count < maxTransferBytes {
			return readCount, err
		}
		concurrency.Yield()
	}
}

// delayIfDiskFull slows Pebble's retries of a failed compaction, which are immediate otherwise.
func delayIfDiskFull(err error) error {
	if errors.Is(err, syscall.ENOSPC) {
		time.Sleep(diskFullDelay)
	}
	return err
}

// tableFile combines the blocks of a table into large writes. It also applies the throttle,
// since a block's write is the only point at which one of Pebble's compactions can be paused.
type tableFile struct {
	vfs.File
	buffer       *bufio.Writer
	store        *tableStore
	isCompaction bool
	slice        concurrency.Slice
}

func (f *tableFile) Write(data []byte) (written int, err error) {
	throttle := f.store.throttle
	if f.isCompaction && f.store.isPostponingMaintenance() {
		throttle = postponedThrottle
	}
	for count := 0; written < len(data) && err == nil; written += count {
		throttle.EndSlice(&f.slice)
		count, err = f.buffer.Write(data[written:min(written+maxTransferBytes, len(data))])
	}
	return written, delayIfDiskFull(err)
}

func (f *tableFile) Sync() error {
	return errors.Join(delayIfDiskFull(f.buffer.Flush()), f.File.Sync())
}

func (f *tableFile) SyncData() error { return f.Sync() }

func (f *tableFile) SyncTo(length int64) (isFullSync bool, err error) {
	if err := f.buffer.Flush(); err != nil {
		return false, delayIfDiskFull(err)
	}
	return f.File.SyncTo(length)
}

func (f *tableFile) Close() error { return errors.Join(f.buffer.Flush(), f.File.Close()) }

// checkFreeSpace turns a full disk into an error before Pebble writes a new manifest.
func (t *tableStore) checkFreeSpace() error {
	path := t.joinPath(stagingDirectory, "reserve")
	file, err := t.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err == nil {
		err = file.Preallocate(0, openReserveBytes)
		if !errors.Is(err, syscall.ENOSPC) {
			_, err = file.Write(make([]byte, 4096)) // Not every file system can preallocate.
		}
		err = errors.Join(err, file.Close(), t.options.FS.Remove(path))
	}
	if err != nil {
		return fmt.Errorf("check for free disk space: %w", err)
	}
	return nil
}
