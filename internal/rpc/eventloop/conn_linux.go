package eventloop

import (
	"cmp"
	"io"
	"math"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxTransferSize bounds one system call, and the bytes that a task reads before it lets others run.
const maxTransferSize = 256 << 10

// connection is the Conn of a Loop.
type connection struct {
	loop                        *Loop
	reader, writer              *Task
	inputQueue                  *taskQueue // Where the reader goes when there is input.
	localAddress, remoteAddress net.Addr

	readDeadline, writeDeadline atomic.Int64 // By readClock.
	// isReadable is cleared by a read that empties the socket, and set by the next event. hasHangup is never cleared.
	isReadable, hasHangup atomic.Bool
	hasUnsent             atomic.Bool // Set while Flush needs events.
	unyieldedBytes        int         // Read since the reader last waited.
	isNonblocking         bool

	mutex      sync.Mutex
	descriptor int // -1 after Close.
	unsent     []byte
	lastRead   time.Time
	maxDelay   time.Duration // In the kernel, of the reads since the write before lastRead.
	hasWritten bool          // Since lastRead.
}

// Adopt takes ownership of socket, also if it fails. A connection whose reader
// is also its writer is taken for a client's, whose input has a lower priority.
func (l *Loop) Adopt(socket *net.TCPConn, reader, writer *Task) (Conn, error) {
	if l == nil {
		return wrapSocket(socket), nil
	}
	c := l.newConnection(reader, writer, socket.LocalAddr(), socket.RemoteAddr())
	if err := c.takeSocket(socket); err != nil {
		return nil, err
	}
	return c, nil
}

func (l *Loop) newConnection(reader, writer *Task, localAddress, remoteAddress net.Addr) *connection {
	c := &connection{loop: l, reader: reader, writer: writer, localAddress: localAddress, remoteAddress: remoteAddress}
	c.inputQueue = &l.ready
	if reader == writer {
		c.inputQueue = &l.arrivals
	}
	c.readDeadline.Store(int64(noDeadline))
	c.writeDeadline.Store(int64(noDeadline))
	return c
}

// netSocket is a connection or listener of package net.
type netSocket interface {
	syscall.Conn
	io.Closer
}

// takeSocket keeps a duplicate of the descriptor. Closing the original removes the socket from the runtime's poller.
func (c *connection) takeSocket(socket netSocket) error {
	defer socket.Close()
	var duplicateError error
	err := controlSocket(socket, func(descriptor uintptr) {
		c.descriptor, duplicateError = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0)
	})
	err = cmp.Or(err, os.NewSyscallError("fcntl", duplicateError))
	if err != nil {
		return err
	}
	return c.loop.addConnection(c)
}

// addConnection closes c if it fails.
func (l *Loop) addConnection(c *connection) error {
	l.mutex.Lock()
	for len(l.connections) <= c.descriptor {
		l.connections = append(l.connections, nil)
	}
	l.connections[c.descriptor] = c
	l.mutex.Unlock()
	err := l.poller.addSocket(c.descriptor)
	if err != nil {
		_ = c.Close()
	}
	return err
}

func (c *connection) Read(buffer []byte) (int, error) {
	if c.reader == c.writer { // The peer may be waiting for the rest of a TLS handshake.
		if err := c.Flush(); err != nil {
			return 0, err
		}
	}
	for len(buffer) > 0 {
		deadline := time.Duration(c.readDeadline.Load())
		switch {
		case hasPassed(deadline):
			return 0, c.wrapError("read", os.ErrDeadlineExceeded)
		case c.unyieldedBytes >= maxTransferSize:
			c.unyieldedBytes = 0
			c.reader.yieldInto(c.inputQueue)
			continue
		case c.isReadable.Swap(false) || c.hasHangup.Load():
			if count, err := c.receive(buffer[:min(len(buffer), maxTransferSize)]); count > 0 || err != nil {
				c.unyieldedBytes += count
				return count, err
			}
		}
		c.unyieldedBytes = 0
		if c.isNonblocking {
			return 0, ErrNoInput
		}
		c.reader.waitUntil(deadline)
	}
	return 0, nil
}

func (c *connection) SetNonblocking(isNonblocking bool) { c.isNonblocking = isNonblocking }

// receive returns 0 and no error if the socket is empty.
func (c *connection) receive(buffer []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var control struct {
		header    unix.Cmsghdr
		timestamp unix.Timespec
	}
	vector := unix.Iovec{Base: &buffer[0]}
	vector.SetLen(len(buffer))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	count, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(c.descriptor), uintptr(unsafe.Pointer(&message)), 0)
	switch {
	case errno == unix.EAGAIN:
		return 0, nil
	case errno != 0:
		return 0, c.wrapError("read", errno)
	case count == 0:
		c.hasHangup.Store(true)
		return 0, io.EOF
	case int(count) == len(buffer):
		c.isReadable.Store(true)
	}
	c.lastRead = time.Now()
	if c.hasWritten {
		c.maxDelay, c.hasWritten = 0, false
	}
	if control.header.Type == unix.SCM_TIMESTAMPNS {
		c.maxDelay = max(c.maxDelay, time.Duration(c.lastRead.UnixNano()-control.timestamp.Nano()))
	}
	return int(count), nil
}

func (c *connection) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasWritten = true
	rest := data
	if len(c.unsent) == 0 {
		var err error
		rest, _, err = c.sendLocked(data)
		if err != nil {
			return 0, err
		}
	}
	c.unsent = append(c.unsent, rest...)
	return len(data), nil
}

// sendLocked makes one system call, and returns the data that remains.
func (c *connection) sendLocked(data []byte) (rest []byte, isFull bool, err error) {
	count, _, errno := unix.RawSyscall6(unix.SYS_SENDTO, uintptr(c.descriptor),
		uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(min(len(data), maxTransferSize)), unix.MSG_NOSIGNAL, 0, 0)
	switch errno {
	case 0:
		return data[count:], false, nil
	case unix.EAGAIN:
		return data, true, nil
	default:
		return nil, false, c.wrapError("write", errno)
	}
}

func (c *connection) Flush() (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.unsent) == 0 {
		return nil
	}
	c.hasUnsent.Store(true)
	defer c.hasUnsent.Store(false)
	for isFull := false; len(c.unsent) > 0; c.unsent, isFull, err = c.sendLocked(c.unsent) {
		deadline := time.Duration(c.writeDeadline.Load())
		if hasPassed(deadline) {
			return c.wrapError("write", os.ErrDeadlineExceeded)
		}
		c.mutex.Unlock()
		if !isFull {
			c.writer.Wake()
		}
		c.writer.waitUntil(deadline)
		c.mutex.Lock()
	}
	c.unsent = nil
	return err
}

func (c *connection) Close() error {
	c.mutex.Lock()
	descriptor := c.descriptor
	c.descriptor, c.unsent = -1, nil
	c.mutex.Unlock()
	if descriptor < 0 {
		return c.wrapError("close", net.ErrClosed)
	}
	c.hasHangup.Store(true)
	c.readDeadline.Store(int64(noDeadline))
	c.loop.mutex.Lock()
	c.loop.connections[descriptor] = nil
	c.loop.wakeLocked(c.reader)
	c.loop.wakeLocked(c.writer)
	c.loop.mutex.Unlock()
	return c.wrapError("close", unix.Close(descriptor))
}

func (c *connection) CloseWrite() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.wrapError("close", unix.Shutdown(c.descriptor, unix.SHUT_WR))
}

func (c *connection) IsClosedByPeer() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return hasPeerClosed(c.descriptor)
}

func (c *connection) GetReceiveTime() (time.Time, bool) {
	return c.lastRead.Add(-c.maxDelay), !c.lastRead.IsZero()
}

func (c *connection) GetRoundTripTime() (time.Duration, bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	info, err := unix.GetsockoptTCPInfo(c.descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0, false
	}
	return time.Duration(info.Min_rtt) * time.Microsecond, info.Min_rtt > 0 && info.Min_rtt < math.MaxUint32
}

func (c *connection) SetDeadline(deadline time.Time) error {
	return cmp.Or(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	if isEarlier := storeDeadline(&c.readDeadline, deadline); isEarlier {
		c.reader.Wake()
	}
	return nil
}

// SetWriteDeadline relies on Flush setting hasUnsent before it loads the deadline.
func (c *connection) SetWriteDeadline(deadline time.Time) error {
	if isEarlier := storeDeadline(&c.writeDeadline, deadline); isEarlier && c.hasUnsent.Load() {
		c.writer.Wake()
	}
	return nil
}

// storeDeadline reports whether a task may be waiting for a later deadline.
func storeDeadline(stored *atomic.Int64, deadline time.Time) (isEarlier bool) {
	clockTime := int64(toClockTime(deadline))
	return clockTime < stored.Swap(clockTime)
}

func hasPassed(deadline time.Duration) bool { return deadline != noDeadline && deadline <= readClock() }

func (c *connection) LocalAddr() net.Addr  { return c.localAddress }
func (c *connection) RemoteAddr() net.Addr { return c.remoteAddress }

func (c *connection) wrapError(operation string, err error) error {
	switch err {
	case nil:
		return nil
	case unix.EBADF:
		err = net.ErrClosed
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.localAddress, Addr: c.remoteAddress, Err: err}
}
