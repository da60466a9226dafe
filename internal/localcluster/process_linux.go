package localcluster

import "syscall"

// getProcessAttributes keeps the terminal's signals from a node, and kills it when the launcher dies.
func getProcessAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
