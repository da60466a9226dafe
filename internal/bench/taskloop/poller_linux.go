package taskloop

import (
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// SupportsSockets is true if DialTCP works on this system.
const SupportsSockets = true

// poller is an edge-triggered epoll instance, which is open while it has sockets.
//
// Its waits are raw system calls. The runtime's monitor thread would take the processor from an
// ordinary one and then wake every 20 us, which was 40% of the CPU at a low rate.
type poller struct {
	descriptor int
	sockets    map[int32]*socket
	events     [64]unix.EpollEvent
}

func (p *poller) hasOpenSockets() bool { return p.sockets != nil }

func (p *poller) addSocket(added *socket) (err error) {
	if !p.hasOpenSockets() {
		if p.descriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
			return os.NewSyscallError("epoll_create1", err)
		}
		p.sockets = map[int32]*socket{}
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(added.descriptor)}
	p.sockets[event.Fd] = added
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_ADD, added.descriptor, &event))
}

func (p *poller) removeSocket(removed *socket) {
	if !p.hasOpenSockets() {
		return
	}
	// Closing is not enough while a forked child still has the descriptor. This fails only if addSocket did.
	_ = unix.EpollCtl(p.descriptor, unix.EPOLL_CTL_DEL, removed.descriptor, nil)
	if delete(p.sockets, int32(removed.descriptor)); len(p.sockets) == 0 {
		unix.Close(p.descriptor)
		p.sockets = nil
	}
}

// pollSockets resumes the tasks that wait for a socket with an event.
func (p *poller) pollSockets(timeout time.Duration) {
	// A wait that a signal interrupts returns -1, and leaves its events to the next one.
	timeoutMs := (max(timeout, 0) + time.Millisecond - 1).Milliseconds()
	count, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.descriptor), uintptr(unsafe.Pointer(&p.events)), uintptr(len(p.events)), uintptr(timeoutMs), 0, 0)
	for _, event := range p.events[:max(int(count), 0)] {
		ready := p.sockets[event.Fd]
		if ready == nil {
			continue // An earlier task of this round closed it.
		}
		ready.mayHaveInput = ready.mayHaveInput || event.Events != unix.EPOLLOUT
		if ready.hasEnded = event.Events&unix.EPOLLRDHUP != 0; ready.isWaiting {
			ready.task.Resume()
		}
	}
}

func sleepThread(duration time.Duration) {
	timeout := unix.NsecToTimespec(int64(duration))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&timeout)), 0, 0) // A signal only shortens the sleep.
}
