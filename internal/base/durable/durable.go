// Package durable creates directories and files that survive a power loss once the call has returned.
package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"
)

// SyncDirectory makes the entries of the directory at path durable.
func SyncDirectory(fileSystem vfs.FS, path string) error {
	directory, err := fileSystem.OpenDir(path)
	if err == nil {
		err = errors.Join(directory.Sync(), directory.Close())
	}
	if err != nil {
		return fmt.Errorf("fsync directory %s: %w", path, err)
	}
	return nil
}

// CreateDirectory creates path and its missing ancestors, accessible only to their owner, and fsyncs the parent of each.
func CreateDirectory(fileSystem vfs.FS, path string) error {
	path = filepath.Clean(path)
	parent := filepath.Dir(path)
	if parent == path {
		return nil
	}
	_, err := fileSystem.Stat(path)
	isNew := errors.Is(err, fs.ErrNotExist)
	if isNew {
		if err := CreateDirectory(fileSystem, parent); err != nil {
			return err
		}
	}
	if err := fileSystem.MkdirAll(path, 0o700); err != nil {
		return err
	}
	// An existing directory may be from a process that ended before this fsync. That process cannot
	// have created it in a parent that is inaccessible or on a read-only file system.
	err = SyncDirectory(fileSystem, parent)
	isUnsupported := errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL)
	if !isNew && isUnsupported {
		return nil
	}
	return err
}

// WriteFile creates or replaces a file atomically. An existing file keeps its permissions.
func WriteFile(path string, content []byte, permissions fs.FileMode) error {
	directory := filepath.Dir(path)
	if err := renameio.WriteFile(path, content, permissions, renameio.WithTempDir(directory)); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return SyncDirectory(vfs.Default, directory)
}
