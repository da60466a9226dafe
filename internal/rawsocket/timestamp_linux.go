//go:build !race

package rawsocket

import (
	"net"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"
)

// timedConnection reads with recvmsg, which also returns the time at which the kernel received the data.
type timedConnection struct {
	*connection
	message syscall.Msghdr
	vector  syscall.Iovec
	control struct {
		header    syscall.Cmsghdr
		timestamp syscall.Timespec
	}
	lastRead   time.Time
	maxDelay   time.Duration // Of the reads since the write before lastRead.
	hasWritten atomic.Bool   // Since lastRead.
}

// enableTimestamps sets the option on the listener, so that it covers data that arrives before the accept.
// Without it, GetReceiveTime returns the time of the read.
func enableTimestamps(inner net.Listener) {
	controlSocket(inner, func(descriptor int) {
		_ = syscall.SetsockoptInt(descriptor, syscall.SOL_SOCKET, syscall.SO_TIMESTAMPNS, 1)
	})
}

func wrapAccepted(inner net.Conn) net.Conn {
	wrapped, isWrapped := Wrap(inner).(*connection)
	if !isWrapped {
		return inner
	}
	c := &timedConnection{connection: wrapped}
	c.message = syscall.Msghdr{Iov: &c.vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&c.control))}
	c.reader.attempt = c.attemptReceive
	return c
}

func (c *timedConnection) attemptReceive(descriptor uintptr) bool {
	reader := &c.reader
	c.vector.Base = &reader.buffer[0]
	c.vector.SetLen(len(reader.buffer))
	for reader.errno = syscall.EINTR; reader.errno == syscall.EINTR; {
		c.message.SetControllen(int(unsafe.Sizeof(c.control)))
		reader.count, _, reader.errno = syscall.RawSyscall(syscall.SYS_RECVMSG, descriptor, uintptr(unsafe.Pointer(&c.message)), 0)
	}
	c.vector.Base = nil
	if reader.errno == 0 && reader.count > 0 {
		c.recordRead()
	}
	return reader.errno != syscall.EAGAIN
}

func (c *timedConnection) recordRead() {
	c.lastRead = time.Now()
	if c.hasWritten.Swap(false) {
		c.maxDelay = 0
	}
	if c.message.Controllen > 0 && c.control.header.Type == syscall.SCM_TIMESTAMPNS {
		c.maxDelay = max(c.maxDelay, time.Duration(c.lastRead.UnixNano()-c.control.timestamp.Nano()))
	}
}

func (c *timedConnection) Write(buffer []byte) (int, error) {
	c.hasWritten.Store(true)
	return c.connection.Write(buffer)
}

func (c *timedConnection) getReceiveTime() time.Time { return c.lastRead.Add(-c.maxDelay) }
