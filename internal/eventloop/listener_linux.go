package eventloop

import (
	"net"

	"golang.org/x/sys/unix"
)

// maxAcceptsPerTurn is how many connections a listener accepts before it lets other tasks run.
const maxAcceptsPerTurn = 16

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
	if l.acceptCount++; l.acceptCount%maxAcceptsPerTurn == 0 {
		l.reader.yieldInto(l.inputQueue)
	}
	for {
		l.mutex.Lock()
		descriptor, address, err := unix.Accept4(l.descriptor, unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC)
		l.mutex.Unlock()
		switch err {
		case nil:
			if !l.hasEmptiedQueue {
				setOptions(descriptor)
			}
			c := l.loop.newConnection(task, task, l.localAddress, convertAddress(address))
			c.descriptor = descriptor
			return c, l.loop.addConnection(c)
		case unix.EAGAIN:
			l.hasEmptiedQueue = true
			l.reader.waitUntil(noDeadline)
		case unix.EINTR, unix.ECONNABORTED:
		default:
			return nil, l.wrapError("accept", err)
		}
	}
}

func convertAddress(address unix.Sockaddr) net.Addr {
	if version4, ok := address.(*unix.SockaddrInet4); ok {
		return &net.TCPAddr{IP: version4.Addr[:], Port: version4.Port}
	}
	version6 := address.(*unix.SockaddrInet6)
	return &net.TCPAddr{IP: version6.Addr[:], Port: version6.Port}
}
