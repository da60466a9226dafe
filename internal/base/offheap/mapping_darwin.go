package offheap

import (
	"os"

	"golang.org/x/sys/unix"
)

// AdviseHugePages asks the kernel to back a result of Map with huge pages, which only Linux does.
func AdviseHugePages([]byte) {}

func adviseSmallPages([]byte) {}

func populatePages([]byte) {}

func allocateBlocks(file *os.File, size int64) error {
	request := unix.Fstore_t{Flags: unix.F_ALLOCATEALL, Posmode: unix.F_PEOFPOSMODE, Length: size}
	if err := unix.FcntlFstore(file.Fd(), unix.F_PREALLOCATE, &request); err != nil {
		return err
	}
	return file.Truncate(size)
}
