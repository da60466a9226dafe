//go:build !linux

package wal

import "github.com/cockroachdb/pebble/v2/vfs"

func setDirect(vfs.File, bool) bool { return false }

func extendFile(vfs.File, int64, int64) {}

func evictCache(vfs.File) error { return nil }

// WithAsyncWrites returns fileSystem: only Linux has asynchronous writes.
func WithAsyncWrites(fileSystem vfs.FS) vfs.FS { return fileSystem }
