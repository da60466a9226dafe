//go:build !linux

package eventloop

import (
	"errors"
	"net"
	"time"
)

// Other systems have no poller, so New returns nil.
type (
	poller      struct{}
	connection  struct{}
	eventBuffer struct{}
)

func openPoller() (*poller, error)                        { return nil, nil }
func (*poller) close() error                              { return nil }
func (*poller) sleep(_, _ time.Duration, _ bool)          {}
func (*poller) setInterrupted(bool)                       {}
func (*Loop) pollLocked(*eventBuffer, time.Duration) bool { return false }

// SupportsDial is true if ManualLoop.Dial works on this system.
const SupportsDial = false

// Dial fails. Use RunBlocking with the connections of package net.
func (*ManualLoop) Dial(*Task, *net.TCPAddr, time.Time) (DialedConn, error) {
	return nil, errors.ErrUnsupported
}

func sleepThread(duration time.Duration) { time.Sleep(duration) }

// AdoptListener returns socket as a Listener.
func (*Loop) AdoptListener(socket *net.TCPListener, _ *Task) (Listener, error) {
	return plainListener{socket}, nil
}

// Adopt returns socket as a Conn.
func (*Loop) Adopt(socket *net.TCPConn, _, _ *Task) (Conn, error) { return wrapSocket(socket), nil }

type watchdog struct{}

func openWatchdog() (*watchdog, error)     { return nil, nil }
func (*watchdog) beginRound(time.Duration) {}
func (*watchdog) endRound()                {}
func (*watchdog) waitForTimeout() bool     { return false }
func (*watchdog) close()                   {}
