//go:build !linux

package localcluster

import "syscall"

// getProcessAttributes keeps the terminal's signals from a node. When the launcher dies, the process group
// of a paused node is orphaned, and the kernel ends it with SIGHUP.
func getProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// setThreadAffinity does nothing: only Linux has this setting.
func setThreadAffinity([]int) {}

// ListCores returns the cores that this process may use, or none where that is unknown.
func ListCores() []int { return nil }
