// Package resourceusage measures the calling process.
package resourceusage

import (
	"fmt"
	"os"
	"syscall"
	"time"
)

// ReadCPUTime returns the user and system time of all threads.
func ReadCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for an invalid argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// ReadResidentBytes returns the resident set size, or 0 on a system without /proc.
func ReadResidentBytes() int {
	var virtualPages, residentPages int
	if statistics, err := os.ReadFile("/proc/self/statm"); err == nil {
		_, _ = fmt.Sscan(string(statistics), &virtualPages, &residentPages)
	}
	return residentPages * os.Getpagesize()
}
