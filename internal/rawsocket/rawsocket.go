// Package rawsocket reads and writes TCP sockets without telling the Go scheduler about each system call.
//
// The net package announces every read and write as possibly blocking. In a process that was idle a moment
// ago, that wakes the runtime's monitor thread, which then polls until the process is idle again. The sockets
// are non-blocking, so the announcement is unnecessary. journal/transport.md has the measurements.
package rawsocket

import (
	"net"
	"syscall"
	"time"
)

type listener struct{ net.Listener }

// WrapListener applies Wrap to every accepted connection, and enables GetReceiveTime for it.
func WrapListener(inner net.Listener) net.Listener {
	enableTimestamps(inner)
	return listener{inner}
}

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return wrapAccepted(accepted), nil
}

// GetReceiveTime returns the time of the latest read, minus the longest time that any data read since the latest
// write had waited in the kernel. It is known only on Linux. The goroutine that reads must call it.
func GetReceiveTime(socket net.Conn) (receivedAt time.Time, isKnown bool) {
	if timed, ok := socket.(interface{ getReceiveTime() time.Time }); ok {
		receivedAt = timed.getReceiveTime()
	}
	return receivedAt, !receivedAt.IsZero()
}

// IsClosedByPeer reports whether the peer has closed its sending side or reset the connection, even behind unread data.
func IsClosedByPeer(socket net.Conn) (isClosed bool) {
	controlSocket(socket, func(descriptor int) { isClosed = hasPeerClosed(descriptor) })
	return isClosed
}

// controlSocket runs action if socket has an open descriptor.
func controlSocket(socket any, action func(descriptor int)) {
	if provider, ok := socket.(syscall.Conn); ok {
		if raw, err := provider.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { action(int(descriptor)) })
		}
	}
}
