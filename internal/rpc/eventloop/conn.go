package eventloop

import (
	"net"
	"syscall"
	"time"

	"github.com/feeddb/feeddb/internal/rpc/rawsocket"
)

// Conn is a TCP connection whose waits suspend tasks. Its reader task calls Read, SetNonblocking and GetReceiveTime,
// and its writer task Flush. Any goroutine may call the other methods.
//
// Write may keep data that the socket has no room for, instead of waiting. A TLS connection
// writes with its mutex held, and a task that waited there could block the loop's worker for good.
type Conn interface {
	net.Conn
	// Flush waits until the socket has taken all written data.
	Flush() error
	CloseWrite() error
	// SetNonblocking makes Read return ErrNoInput instead of waiting. It has no effect without a loop.
	SetNonblocking(isNonblocking bool)
	// GetReceiveTime returns the time of the latest read, minus the longest time that any data read
	// since the latest write had waited in the kernel. It is known only on a loop.
	GetReceiveTime() (receivedAt time.Time, isKnown bool)
	// GetRoundTripTime returns the shortest round trip that TCP has measured. It is known only on a loop.
	GetRoundTripTime() (roundTripTime time.Duration, isKnown bool)
	// IsClosedByPeer reports whether the peer has closed its sending side or reset the connection, even behind unread data.
	IsClosedByPeer() bool
}

// ErrNoInput is a temporary net.Error, so a TLS connection remains usable after it.
var ErrNoInput error = syscall.EAGAIN

// Listener accepts clients' connections. Its task calls Accept, and any goroutine may call Close.
type Listener interface {
	// Accept returns a connection whose reader and writer is task.
	Accept(task *Task) (Conn, error)
	Close() error
}

// plainListener is the Listener of a nil Loop.
type plainListener struct{ *net.TCPListener }

func (l plainListener) Accept(*Task) (Conn, error) {
	socket, err := l.AcceptTCP()
	if err != nil {
		return nil, err
	}
	return wrapSocket(socket), nil
}

// plainConnection is the Conn of a nil Loop.
type plainConnection struct {
	net.Conn
	socket *net.TCPConn
}

func wrapSocket(socket *net.TCPConn) Conn { return &plainConnection{rawsocket.Wrap(socket), socket} }

func (c *plainConnection) SetNonblocking(bool)               {}
func (c *plainConnection) Flush() error                      { return nil }
func (c *plainConnection) CloseWrite() error                 { return c.socket.CloseWrite() }
func (c *plainConnection) GetReceiveTime() (time.Time, bool) { return time.Time{}, false }

func (c *plainConnection) GetRoundTripTime() (time.Duration, bool) { return 0, false }

func (c *plainConnection) IsClosedByPeer() (isClosed bool) {
	_ = controlSocket(c.socket, func(descriptor uintptr) { isClosed = hasPeerClosed(int(descriptor)) })
	return isClosed
}

// controlSocket runs action unless socket is closed.
func controlSocket(socket syscall.Conn, action func(descriptor uintptr)) error {
	raw, err := socket.SyscallConn()
	if err != nil {
		return err
	}
	return raw.Control(action)
}
