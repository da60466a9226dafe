package hugepages

import (
	"bytes"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

const smallPageBytes = 4 << 10

func isEnabled() bool {
	setting, err := os.ReadFile("/sys/kernel/mm/transparent_hugepage/enabled")
	return err == nil && !bytes.Contains(setting, []byte("[never]")) && os.Getpagesize() == smallPageBytes
}

func measureResidentShare(start uintptr) (share float64, isMapped bool) {
	var pages [hugePageBytes / smallPageBytes]byte
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, start, hugePageBytes, uintptr(unsafe.Pointer(&pages))); errno != 0 {
		return 0, false
	}
	residentCount := 0
	for _, flags := range &pages {
		residentCount += int(flags & 1)
	}
	return float64(residentCount) / float64(len(pages)), true
}

// collapseRange ignores errors, because they only cost CPU. It fails before Linux 6.1.
//
// Accesses to the range wait while the kernel copies it. The host of a virtual machine must not have to supply the
// destination then, so this thread first touches a huge page and frees it. The kernel reuses the one that a core freed last.
func collapseRange(start uintptr) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if spare, err := unix.Mmap(-1, 0, 2*hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS); err == nil {
		aligned := spare[-uintptr(unsafe.Pointer(&spare[0]))%hugePageBytes:][:hugePageBytes]
		_ = unix.Madvise(aligned, unix.MADV_HUGEPAGE)
		_ = unix.Madvise(aligned, unix.MADV_POPULATE_WRITE)
		_ = unix.Munmap(spare)
	}
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, hugePageBytes, unix.MADV_COLLAPSE)
}
