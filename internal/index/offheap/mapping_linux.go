package offheap

import (
	"os"

	"golang.org/x/sys/unix"
)

func adviseHugePages(mapping []byte) {
	_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) // Fails on a kernel without transparent huge pages.
}

func allocateBlocks(file *os.File, size int64) error {
	return unix.Fallocate(int(file.Fd()), 0, 0, size)
}
