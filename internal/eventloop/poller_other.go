//go:build !linux

package eventloop

import (
	"net"
	"time"
)

// Other systems have no poller, so every *Loop is nil.
type (
	poller      struct{}
	connection  struct{}
	eventBuffer struct{}
)

func openPoller() (*poller, error)               { return nil, nil }
func (*poller) close() error                     { return nil }
func (*poller) sleep(_, _ time.Duration, _ bool) {}
func (*poller) setInterrupted(bool)              {}
func (*Loop) pollLocked(*eventBuffer) bool       { return false }

// AdoptListener returns socket as a Listener.
func (*Loop) AdoptListener(socket *net.TCPListener, _ *Task) (Listener, error) {
	return plainListener{socket}, nil
}

// Adopt returns socket as a Conn.
func (*Loop) Adopt(socket *net.TCPConn, _, _ *Task) (Conn, error) { return wrapSocket(socket), nil }
