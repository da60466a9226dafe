package eventloop

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// hasPeerClosed reads the first byte of struct tcp_info, which is the connection's state.
func hasPeerClosed(descriptor int) bool {
	state, size := uint8(0), uint32(1)
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO,
		uintptr(unsafe.Pointer(&state)), uintptr(unsafe.Pointer(&size)), 0)
	return errno == 0 && state != unix.BPF_TCP_ESTABLISHED
}
