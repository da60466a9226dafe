package rawsocket

import "golang.org/x/sys/unix"

// ReserveDescriptors grows the process's descriptor table to count entries, or to its limit if that is lower.
// Linux otherwise doubles the table on demand, and each time blocks every open, dial and accept for 10 to 20 ms.
// Errors are ignored, because they only bring those pauses back.
func ReserveDescriptors(count uint64) {
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) != nil {
		return
	}
	if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, int(min(count, limit.Cur))-1); err == nil {
		_ = unix.Close(descriptor)
	}
}
