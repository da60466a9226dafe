package scheduling

import (
	"cmp"
	"os"
	"runtime"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// initialAttributes is read before any policy is applied. It is nil if that failed.
var initialAttributes, _ = unix.SchedGetAttr(0, 0)

// countMachineCores includes the cores that this process may not use.
func countMachineCores() int {
	if fileSystem, err := procfs.NewDefaultFS(); err == nil {
		if stat, err := fileSystem.Stat(); err == nil {
			return len(stat.CPU)
		}
	}
	return runtime.NumCPU()
}

// setAttributes leaves a process unchanged that was started in another class than SCHED_NORMAL.
func (p Policy) setAttributes(threadID int) {
	if initialAttributes == nil || initialAttributes.Policy != unix.SCHED_NORMAL {
		return
	}
	attributes := unix.SchedAttr{Nice: cmp.Or(initialAttributes.Nice, p.Nice), Runtime: uint64(p.TimeSlice)}
	if p.UsesBatchClass {
		attributes.Policy = unix.SCHED_BATCH
	}
	_ = unix.SchedSetAttr(threadID, &attributes, 0)
}

// ApplyToProcess sets the kernel's settings of this process's threads, which later threads inherit.
// Errors are ignored, because they only cost CPU. A build with cgo cannot set the timer slack.
func (p Policy) ApplyToProcess() {
	if p.TimerSlack != 0 {
		// Without privileges, a thread can set only its own timer slack.
		_, _, _ = syscall.AllThreadsSyscall(unix.SYS_PRCTL, unix.PR_SET_TIMERSLACK, uintptr(p.TimerSlack), 0)
	}
	// A thread may start another before its attributes are set, so the listing repeats until it has no new thread.
	isSet := map[int]bool{}
	for previousCount := -1; previousCount < len(isSet); {
		previousCount = len(isSet)
		threads, _ := procfs.AllThreads(os.Getpid())
		for _, thread := range threads {
			p.setAttributes(thread.PID)
			isSet[thread.PID] = true
		}
	}
}
