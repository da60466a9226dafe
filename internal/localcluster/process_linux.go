package localcluster

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// getProcessAttributes keeps the terminal's signals from a node, and kills it when the launcher dies.
func getProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// applyToThread sets the policy of this thread, which the processes that it starts inherit.
// Errors are ignored, because they only cost CPU.
func (p schedulingPolicy) applyToThread() (restore func()) {
	_ = unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(p.timerSlack), 0, 0, 0)
	original, err := unix.SchedGetAttr(0, 0)
	usesBatch := p.usesBatchClass && err == nil && original.Policy == unix.SCHED_NORMAL
	if usesBatch {
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: unix.SCHED_BATCH, Nice: original.Nice}, 0)
	}
	return func() {
		_ = unix.Prctl(unix.PR_SET_TIMERSLACK, 0, 0, 0, 0) // 0 selects the thread's default.
		if usesBatch {
			_ = unix.SchedSetAttr(0, original, 0)
		}
	}
}
