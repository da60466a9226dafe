package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// setDirect switches direct I/O on or off, and reports whether the file system allowed that.
func setDirect(file vfs.File, isDirect bool) bool {
	if file.Fd() == vfs.InvalidFd {
		return false
	}
	flags := 0
	if isDirect {
		flags = unix.O_DIRECT
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, flags)
	return err == nil
}

// extendFile allocates the blocks from offset to newSize, which read as zeros.
func extendFile(file vfs.File, offset, newSize int64) {
	_ = unix.Fallocate(int(file.Fd()), 0, offset, newSize-offset) // After a failure, writes allocate their own blocks.
}

// evictCache drops the clean pages of a file. After a failed fsync, Linux keeps the unwritten pages as clean ones.
func evictCache(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
}
