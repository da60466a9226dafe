package taskloop

import (
	"errors"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// socket is a TCP connection whose Read and Write block one task and not the loop.
type socket struct {
	task                        *Task
	descriptor                  int // Non-blocking, or -1 once closed.
	localAddress, remoteAddress net.Addr
	readDeadline, writeDeadline time.Time
	// mayHaveInput is true after an event, or a read that filled its buffer. Otherwise a read would
	// probably fail with EAGAIN, so it waits first.
	mayHaveInput bool
	// hasEnded is true once the peer has closed. No further event follows.
	hasEnded  bool
	isWaiting bool
}

// DialTCP returns a connection that only this task may use.
func (t *Task) DialTCP(address string, timeout time.Duration) (net.Conn, error) {
	opened := &socket{task: t}
	var err error
	if t.RunBlocking(func() { err = opened.connect(address, timeout) }); err != nil {
		return nil, err
	}
	if err := t.loop.addSocket(opened); err != nil {
		return nil, errors.Join(err, opened.Close())
	}
	return opened, nil
}

// connect keeps a duplicate of the net package's descriptor. Closing the original removes the
// socket from the runtime's poller, which each message would otherwise wake.
func (s *socket) connect(address string, timeout time.Duration) error {
	original, err := net.DialTimeout("tcp", address, timeout)
	if err != nil {
		return err
	}
	defer original.Close()
	s.localAddress, s.remoteAddress = original.LocalAddr(), original.RemoteAddr()
	raw, err := original.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	controlErr := raw.Control(func(descriptor uintptr) { s.descriptor, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	return errors.Join(controlErr, os.NewSyscallError("fcntl", err))
}

// waitForEvent returns false if the deadline passes first.
func (s *socket) waitForEvent(deadline time.Time) bool {
	s.isWaiting = true
	hasEvent := s.task.suspendUntil(deadline)
	s.isWaiting = false
	return hasEvent
}

func (s *socket) WaitForInput() error {
	if s.descriptor < 0 {
		return net.ErrClosed
	}
	if s.mayHaveInput = s.mayHaveInput || s.waitForEvent(s.readDeadline); !s.mayHaveInput {
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (s *socket) Read(buffer []byte) (int, error) {
	for len(buffer) > 0 {
		if err := s.WaitForInput(); err != nil {
			return 0, err
		}
		count, err := unix.Read(s.descriptor, buffer)
		switch s.mayHaveInput = count == len(buffer) || s.hasEnded; {
		case count > 0:
			return count, nil
		case err == nil:
			return 0, io.EOF
		case err != unix.EAGAIN && err != unix.EINTR:
			return 0, os.NewSyscallError("read", err)
		}
	}
	return 0, nil
}

func (s *socket) Write(buffer []byte) (writtenCount int, err error) {
	for writtenCount < len(buffer) {
		switch count, err := unix.Write(s.descriptor, buffer[writtenCount:]); {
		case err == nil:
			writtenCount += count
		case err != unix.EAGAIN && err != unix.EINTR:
			return writtenCount, os.NewSyscallError("write", err)
		case !s.waitForEvent(s.writeDeadline):
			return writtenCount, os.ErrDeadlineExceeded
		}
	}
	return writtenCount, nil
}

func (s *socket) Close() error {
	if s.descriptor < 0 {
		return net.ErrClosed
	}
	s.task.loop.removeSocket(s)
	err := unix.Close(s.descriptor)
	s.descriptor = -1
	return os.NewSyscallError("close", err)
}

func (s *socket) LocalAddr() net.Addr  { return s.localAddress }
func (s *socket) RemoteAddr() net.Addr { return s.remoteAddress }

func (s *socket) SetDeadline(deadline time.Time) error {
	s.readDeadline, s.writeDeadline = deadline, deadline
	return nil
}

func (s *socket) SetReadDeadline(deadline time.Time) error {
	s.readDeadline = deadline
	return nil
}

func (s *socket) SetWriteDeadline(deadline time.Time) error {
	s.writeDeadline = deadline
	return nil
}
