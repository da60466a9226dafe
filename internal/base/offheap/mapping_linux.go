package offheap

import (
	"os"

	"golang.org/x/sys/unix"
)

// AdviseHugePages asks the kernel to back a result of Map with huge pages.
func AdviseHugePages(mapping []byte) {
	_ = unix.Madvise(mapping, unix.MADV_HUGEPAGE) // Fails on a kernel without transparent huge pages.
}

func adviseSmallPages(pages []byte) { _ = unix.Madvise(pages, unix.MADV_NOHUGEPAGE) }

// populatePages faults in pages. It changes no content, so it is harmless if they have been unmapped.
func populatePages(pages []byte) {
	_ = unix.Madvise(pages, unix.MADV_POPULATE_WRITE) // Fails before Linux 5.14.
}

func allocateBlocks(file *os.File, size int64) error {
	return unix.Fallocate(int(file.Fd()), 0, 0, size)
}
