package server

import "golang.org/x/sys/unix"

// requestHugePages ignores errors: without huge pages, memory is only slower.
func requestHugePages(block []byte) { _ = unix.Madvise(block, unix.MADV_HUGEPAGE) }
