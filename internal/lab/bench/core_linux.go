package bench

import (
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/feeddb/feeddb/internal/lab/localcluster"
)

// corePin keeps a goroutine on some cores, because the kernel can leave two busy threads on the same
// core for tens of milliseconds. It follows the goroutine from thread to thread: with
// runtime.LockOSThread, each preemption would wait for a second thread. A nil *corePin does nothing.
type corePin struct {
	cores    []int
	threadID int // 0 unless a thread is pinned.
}

func (p *corePin) moveToCores() {
	if p == nil {
		return
	}
	var current uint32
	unix.RawSyscall(unix.SYS_GETCPU, uintptr(unsafe.Pointer(&current)), 0, 0)
	if slices.Contains(p.cores, int(current)) {
		return
	}
	p.releaseThread()
	p.threadID = unix.Gettid()
	p.setAffinity(p.cores...)
}

func (p *corePin) releaseThread() {
	if p != nil && p.threadID != 0 {
		p.setAffinity(localcluster.ListCores()...)
	}
}

// setAffinity ignores errors, since they only cost latency.
func (p *corePin) setAffinity(cores ...int) {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	_ = unix.SchedSetaffinity(p.threadID, &set)
}
