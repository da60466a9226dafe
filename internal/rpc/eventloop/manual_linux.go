package eventloop

import (
	"cmp"
	"net"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SupportsDial is true if ManualLoop.Dial works on this system.
const SupportsDial = true

// Dial suspends task, which must be its caller, until it has connected. The connection keeps deadline as its read deadline.
func (l *ManualLoop) Dial(task *Task, address *net.TCPAddr, deadline time.Time) (_ DialedConn, err error) {
	if l.poller == nil {
		l.poller, err = openPoller()
		if err != nil {
			return nil, err
		}
	}
	family, target := unix.AF_INET6, unix.Sockaddr(&unix.SockaddrInet6{Addr: address.AddrPort().Addr().As16(), Port: address.Port})
	if version4 := address.IP.To4(); version4 != nil {
		family, target = unix.AF_INET, &unix.SockaddrInet4{Addr: [4]byte(version4), Port: address.Port}
	}
	c := l.newConnection(task, task, nil, address)
	c.readDeadline.Store(int64(toClockTime(deadline)))
	c.descriptor, err = unix.Socket(family, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, c.wrapError("dial", err)
	}
	_ = unix.SetsockoptInt(c.descriptor, unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1) // As in setOptions.
	err = cmp.Or(unix.SetsockoptInt(c.descriptor, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1), unix.Connect(c.descriptor, target))
	if addError := l.addConnection(c); addError != nil {
		return nil, addError
	}
	if err == unix.EINPROGRESS {
		err = c.waitForHandshake(target)
	}
	if err != nil {
		_ = c.Close()
		return nil, c.wrapError("dial", err)
	}
	return c, nil
}

// waitForHandshake repeats connect, which reports the state of the first attempt.
func (c *connection) waitForHandshake(target unix.Sockaddr) error {
	c.hasUnsent.Store(true)
	defer c.hasUnsent.Store(false)
	for deadline := time.Duration(c.readDeadline.Load()); !hasPassed(deadline); c.writer.waitUntil(deadline) {
		if err := unix.Connect(c.descriptor, target); err != unix.EALREADY {
			return err
		}
	}
	return os.ErrDeadlineExceeded
}

func (c *connection) WaitForInput(waitDeadline time.Time) error {
	if err := c.Flush(); err != nil {
		return err
	}
	c.unyieldedBytes = 0
	for deadline := min(toClockTime(waitDeadline), time.Duration(c.readDeadline.Load())); !c.isReadable.Load() && !c.hasHangup.Load(); c.reader.waitUntil(deadline) {
		if hasPassed(deadline) {
			return c.wrapError("read", os.ErrDeadlineExceeded)
		}
	}
	return nil
}

func sleepThread(duration time.Duration) {
	timeout := unix.NsecToTimespec(int64(duration))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0) // A signal only shortens the sleep.
}
