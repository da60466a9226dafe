package eventloop

import "golang.org/x/sys/unix"

// stateEstablished is TCPS_ESTABLISHED of netinet/tcp_fsm.h.
const stateEstablished = 4

func hasPeerClosed(descriptor int) bool {
	info, err := unix.GetsockoptTCPConnectionInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_CONNECTION_INFO)
	return err == unix.ECONNRESET || err == nil && info.State != stateEstablished
}
