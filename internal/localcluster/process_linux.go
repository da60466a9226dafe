package localcluster

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// getProcessAttributes keeps the terminal's signals from a node, and kills it when the launcher dies.
func getProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// initialCores is read before any thread of this process can have been pinned.
var initialCores = func() (cores unix.CPUSet) {
	_ = unix.SchedGetaffinity(0, &cores)
	return cores
}()

// ListCores returns the cores that this process may use, or none where that is unknown.
func ListCores() (cores []int) {
	for core := 0; len(cores) < initialCores.Count(); core++ {
		if initialCores.IsSet(core) {
			cores = append(cores, core)
		}
	}
	return cores
}

// applyToThread sets the policy of this thread, which the processes that it starts inherit.
// Errors are ignored, because they only cost CPU.
func (p schedulingPolicy) applyToThread() (restore func()) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(p.timerSlack), 0, 0, 0)
	original, err := unix.SchedGetAttr(0, 0)
	setsAttributes := err == nil && original.Policy == unix.SCHED_NORMAL
	if setsAttributes {
		attributes := unix.SchedAttr{Nice: original.Nice, Runtime: uint64(p.timeSlice)}
		if p.usesBatchClass {
			attributes.Policy = unix.SCHED_BATCH
		}
		_ = unix.SchedSetAttr(0, &attributes, 0)
	}
	var originalCores unix.CPUSet
	setsCores := len(p.cores) > 0 && unix.SchedGetaffinity(0, &originalCores) == nil
	if setsCores {
		var cores unix.CPUSet
		for _, core := range p.cores {
			cores.Set(core)
		}
		_ = unix.SchedSetaffinity(0, &cores)
	}
	return func() {
		if setsCores {
			_ = unix.SchedSetaffinity(0, &originalCores)
		}
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) // 0 selects the thread's default.
		if setsAttributes {
			_ = unix.SchedSetAttr(0, original, 0)
		}
	}
}
