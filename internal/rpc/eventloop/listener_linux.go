package eventloop

import (
	"encoding/binary"
	"net"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxAcceptsPerTurn is how many connections a listener accepts before it lets other tasks run.
const maxAcceptsPerTurn = 48

// inheritedOptions are set once on the listener, instead of on each connection. The kernel records when data
// arrives even before its connection is accepted. The others are the defaults of package net.
var inheritedOptions = []struct{ level, name, value int }{
	{unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1},
	{unix.IPPROTO_TCP, unix.TCP_NODELAY, 1},
	{unix.SOL_SOCKET, unix.SO_KEEPALIVE, 1},
	{unix.IPPROTO_TCP, unix.TCP_KEEPIDLE, 15},
	{unix.IPPROTO_TCP, unix.TCP_KEEPINTVL, 15},
}

// listener is the Listener of a Loop.
type listener struct {
	*connection
	acceptCount int
	// hasEmptiedQueue is set once no connection is left that arrived too early to inherit the options.
	hasEmptiedQueue bool
}

// AdoptListener takes ownership of socket, also if it fails. Accepting has the priority of
// work in progress, because the request of a new connection then waits among the arrivals.
func (l *Loop) AdoptListener(socket *net.TCPListener, task *Task) (Listener, error) {
	if l == nil {
		return plainListener{socket}, nil
	}
	c := l.newConnection(task, task, socket.Addr(), nil)
	c.inputQueue = &l.ready
	if err := c.takeSocket(socket); err != nil {
		return nil, err
	}
	setOptions(c.descriptor)
	return &listener{connection: c}, nil
}

// setOptions ignores errors. Without timestamps, GetReceiveTime returns the time of the read.
func setOptions(descriptor int) {
	for _, option := range inheritedOptions {
		_ = unix.SetsockoptInt(descriptor, option.level, option.name, option.value)
	}
}

func (l *listener) Accept(task *Task) (Conn, error) {
	l.acceptCount++
	if l.acceptCount%maxAcceptsPerTurn == 0 {
		l.reader.yieldInto(l.inputQueue)
	}
	for {
		switch descriptor, address, errno := l.takeNextSocket(); errno {
		case 0:
			if !l.hasEmptiedQueue {
				setOptions(descriptor)
			}
			c := l.loop.newConnection(task, task, l.localAddress, address)
			c.descriptor = descriptor
			return c, l.loop.addConnection(c)
		case unix.EAGAIN:
			l.hasEmptiedQueue = true
			l.reader.waitUntil(noDeadline)
		case unix.EINTR, unix.ECONNABORTED:
		default:
			return nil, l.wrapError("accept", errno)
		}
	}
}

// takeNextSocket makes a raw system call, so that the runtime does not hand the worker's processor to another thread.
func (l *listener) takeNextSocket() (descriptor int, address *net.TCPAddr, errno syscall.Errno) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	raw, size := new(unix.RawSockaddrInet6), uint32(unix.SizeofSockaddrInet6)
	result, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, uintptr(l.descriptor),
		uintptr(unsafe.Pointer(raw)), uintptr(unsafe.Pointer(&size)), unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0, 0)
	address = &net.TCPAddr{IP: raw.Addr[:], Port: int(binary.BigEndian.Uint16((*[2]byte)(unsafe.Pointer(&raw.Port))[:]))}
	if raw.Family == unix.AF_INET {
		address.IP = (*unix.RawSockaddrInet4)(unsafe.Pointer(raw)).Addr[:]
	}
	return int(result), address, errno
}
