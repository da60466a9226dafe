package concurrency

import "syscall"

// yieldCore lets the kernel run a thread that waits for this core. The call is not a raw one,
// so a garbage collection does not wait for this thread to run again.
func yieldCore() { _, _, _ = syscall.Syscall(syscall.SYS_SCHED_YIELD, 0, 0, 0) }
