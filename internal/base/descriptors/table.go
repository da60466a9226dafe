package descriptors

import "golang.org/x/sys/unix"

// GrowTable grows the process's descriptor table to count entries, or to its limit if that is lower.
// Linux otherwise doubles the table on demand, and each time blocks every open, dial and accept for 10 to 20 ms.
// Errors are ignored, because they only bring those pauses back.
func GrowTable(count int) { _, _ = findFreeDescriptor(min(count, readLimit()) - 1) }

// findFreeDescriptor returns the lowest unused descriptor that is at least minimum.
func findFreeDescriptor(minimum int) (int, error) {
	descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, minimum)
	if err != nil {
		return 0, err
	}
	return descriptor, unix.Close(descriptor)
}
