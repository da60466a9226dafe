//go:build !race

package rawsocket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// maxTransferSize bounds the time of one system call, during which the goroutine cannot be preempted.
const maxTransferSize = 256 << 10

type connection struct {
	*net.TCPConn
	reader, writer direction
}

// direction holds the arguments and results of one system call, so that no call allocates a closure.
type direction struct {
	name         string
	trap         uintptr
	runWhenReady func(attempt func(descriptor uintptr) bool) error
	attempt      func(descriptor uintptr) bool

	mutex  sync.Mutex
	buffer []byte
	count  uintptr
	errno  syscall.Errno
}

// Wrap returns a connection that behaves like inner, deadlines included. Anything but TCP is returned unchanged.
func Wrap(inner net.Conn) net.Conn {
	socket, isTCP := inner.(*net.TCPConn)
	if !isTCP {
		return inner
	}
	raw, err := socket.SyscallConn()
	if err != nil {
		return inner
	}
	c := &connection{
		TCPConn: socket,
		reader:  direction{name: "read", trap: syscall.SYS_READ, runWhenReady: raw.Read},
		writer:  direction{name: "write", trap: syscall.SYS_WRITE, runWhenReady: raw.Write},
	}
	c.reader.attempt, c.writer.attempt = c.reader.attemptSystemCall, c.writer.attemptSystemCall
	return c
}

func (d *direction) attemptSystemCall(descriptor uintptr) bool {
	for {
		d.count, _, d.errno = syscall.RawSyscall(d.trap, descriptor, uintptr(unsafe.Pointer(&d.buffer[0])), uintptr(len(d.buffer)))
		if d.errno != syscall.EINTR {
			return d.errno != syscall.EAGAIN
		}
	}
}

func (c *connection) transferLocked(d *direction, buffer []byte) (int, error) {
	d.buffer = buffer[:min(len(buffer), maxTransferSize)]
	err := d.runWhenReady(d.attempt)
	d.buffer = nil
	if err != nil {
		return 0, err
	}
	if d.errno != 0 {
		return 0, &net.OpError{Op: d.name, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(d.name, d.errno)}
	}
	return int(d.count), nil
}

func (c *connection) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	c.reader.mutex.Lock()
	defer c.reader.mutex.Unlock()
	count, err := c.transferLocked(&c.reader, buffer)
	if count == 0 && err == nil {
		return 0, io.EOF
	}
	return count, err
}

func (c *connection) Write(buffer []byte) (writtenCount int, err error) {
	c.writer.mutex.Lock()
	defer c.writer.mutex.Unlock()
	for count := 0; writtenCount < len(buffer) && err == nil; writtenCount += count {
		count, err = c.transferLocked(&c.writer, buffer[writtenCount:])
	}
	return writtenCount, err
}
