package concurrency

import (
	"syscall"
	"unsafe"
)

// yieldCore lets the kernel run a thread that waits for this core. The call is not a raw one,
// so a garbage collection does not wait for this thread to run again.
func yieldCore() { _, _, _ = syscall.Syscall(syscall.SYS_SCHED_YIELD, 0, 0, 0) }

// readByte and writeByte never block. Their calls are raw, since an ordinary one makes the runtime's monitor thread wake every 20 us.
func readByte(descriptor uintptr, buffer *[1]byte) {
	_, _, _ = syscall.RawSyscall(syscall.SYS_READ, descriptor, uintptr(unsafe.Pointer(buffer)), 1)
}

func writeByte(descriptor uintptr, buffer *[1]byte) (isWritten bool) {
	_, _, errno := syscall.RawSyscall(syscall.SYS_WRITE, descriptor, uintptr(unsafe.Pointer(buffer)), 1)
	return errno == 0
}
