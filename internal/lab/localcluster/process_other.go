//go:build !linux

package localcluster

import "syscall"

// getProcessAttributes keeps the terminal's signals from a node. When the launcher dies, the process group
// of a paused node is orphaned, and the kernel ends it with SIGHUP.
func getProcessAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// applyToThread does nothing: only Linux has these settings.
func (schedulingPolicy) applyToThread() {}

// ListCores returns the cores that this process may use, or none where that is unknown.
func ListCores() []int { return nil }

// RaisePriority does nothing on this system.
func RaisePriority() (restore func()) { return func() {} }
