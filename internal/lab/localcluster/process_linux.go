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

// setThreadAffinity ignores errors, because they only cost CPU.
func setThreadAffinity(cores []int) {
	var set unix.CPUSet
	for _, core := range cores {
		set.Set(core)
	}
	_ = unix.SchedSetaffinity(0, &set)
}
