package eventloop

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/feeddb/feeddb/internal/base/prefetch"
)

// poller watches sockets with its own epoll instance, so that they wake no thread while the loop is busy.
// The loop sleeps in the Go runtime's poller, on a second instance that holds the first one and a timer.
// Its system calls never block, so they are raw: see package rawsocket.
type poller struct {
	sockets, timer, sleeper int // Descriptors.
	sleeperFile             *os.File
	sleeperControl          syscall.RawConn
	tryWake                 func(uintptr) bool // hasWakeEvent, bound once.

	closeMutex sync.RWMutex
	isClosed   bool // Guarded by closeMutex.

	timerExpiry       time.Duration // By readClock.
	isWatchingSockets bool
	sleeperEvents     [2]unix.EpollEvent
}

type eventBuffer [256]unix.EpollEvent

func openPoller() (*poller, error) {
	sockets, socketsError := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	sleeper, sleeperError := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timer, timerError := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	err := errors.Join(socketsError, sleeperError, timerError, unix.SetNonblock(sleeper, true),
		unix.EpollCtl(sleeper, unix.EPOLL_CTL_ADD, timer, &unix.EpollEvent{Events: unix.EPOLLIN}),
		unix.EpollCtl(sleeper, unix.EPOLL_CTL_ADD, sockets, &unix.EpollEvent{}))
	p := &poller{sockets: sockets, timer: timer, sleeper: sleeper, sleeperFile: os.NewFile(uintptr(sleeper), "epoll"), timerExpiry: noDeadline}
	p.tryWake = p.hasWakeEvent
	if err == nil {
		p.sleeperControl, err = p.sleeperFile.SyscallConn()
	}
	if err != nil {
		_ = p.close()
		return nil, fmt.Errorf("create the event loop: %w", err)
	}
	return p, nil
}

func (p *poller) close() error {
	p.closeMutex.Lock()
	defer p.closeMutex.Unlock()
	p.isClosed = true
	return errors.Join(p.sleeperFile.Close(), unix.Close(p.timer), unix.Close(p.sockets))
}

func (p *poller) addSocket(descriptor int) error {
	p.closeMutex.RLock()
	defer p.closeMutex.RUnlock()
	if p.isClosed {
		return net.ErrClosed
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(descriptor)}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.sockets, unix.EPOLL_CTL_ADD, descriptor, &event))
}

// readEvents returns the pending events of an epoll instance that fit in buffer. Only a ManualLoop sets timeout.
func readEvents(instance int, buffer []unix.EpollEvent, timeout time.Duration) []unix.EpollEvent {
	timeoutMs := (max(timeout, 0) + time.Millisecond - 1).Milliseconds()
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(instance), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), uintptr(timeoutMs), 0, 0)
	if errno == unix.EINTR {
		return nil
	}
	assertSuccess("epoll_pwait", errno)
	return buffer[:count]
}

// sleep returns at wakeTime, after setInterrupted(true) or, if watchesSockets is set, once a socket has an event.
func (p *poller) sleep(now, wakeTime time.Duration, watchesSockets bool) {
	if watchesSockets != p.isWatchingSockets {
		var event unix.EpollEvent
		p.isWatchingSockets = watchesSockets
		if watchesSockets {
			event.Events = unix.EPOLLIN
		}
		_, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(p.sleeper), unix.EPOLL_CTL_MOD, uintptr(p.sockets), uintptr(unsafe.Pointer(&event)), 0, 0)
		assertSuccess("epoll_ctl", errno)
	}
	switch wakeTime {
	case p.timerExpiry:
	case noDeadline:
		setTimer(p.timer, 0)
	default:
		setTimer(p.timer, wakeTime-now)
	}
	p.timerExpiry = wakeTime
	_ = p.sleeperControl.Read(p.tryWake) // Fails only if it is interrupted.
}

func (p *poller) hasWakeEvent(uintptr) bool {
	return len(readEvents(p.sleeper, p.sleeperEvents[:], 0)) > 0
}

func (p *poller) setInterrupted(isInterrupted bool) {
	var deadline time.Time
	if isInterrupted {
		deadline = processStart
	}
	_ = p.sleeperFile.SetReadDeadline(deadline) // Fails only after close.
}

// assertSuccess checks a system call that fails only for invalid arguments.
func assertSuccess(name string, errno syscall.Errno) {
	if errno != 0 {
		panic(os.NewSyscallError(name, errno))
	}
}

// pollLocked wakes the tasks whose sockets are ready. An event may belong to an earlier connection
// with the same descriptor, which only costs the new one reads that find nothing.
func (l *Loop) pollLocked(buffer *eventBuffer, timeout time.Duration) (hasMoreEvents bool) {
	l.mutex.Unlock()
	events := readEvents(l.poller.sockets, buffer[:], timeout)
	l.mutex.Lock()
	// Other workers wait for the mutex, so the cache misses of all events are overlapped.
	for _, event := range events {
		prefetch.Value(l.connections[event.Fd])
	}
	for _, event := range events {
		if c := l.connections[event.Fd]; c != nil {
			prefetch.Value(c.reader)
		}
	}
	for _, event := range events {
		c := l.connections[event.Fd]
		if c == nil {
			continue
		}
		if event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
			c.hasHangup.Store(true)
		}
		if event.Events != unix.EPOLLOUT {
			c.isReadable.Store(true)
			l.wakeIntoLocked(c.reader, c.inputQueue)
		}
		if c.hasUnsent.Load() {
			l.wakeLocked(c.writer)
		}
	}
	return len(events) == len(buffer)
}
