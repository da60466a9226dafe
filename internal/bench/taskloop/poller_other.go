//go:build !linux

package taskloop

import (
	"errors"
	"net"
	"time"
)

// SupportsSockets is true if DialTCP works on this system.
const SupportsSockets = false

type poller struct{}

func (*poller) hasOpenSockets() bool      { return false }
func (*poller) pollSockets(time.Duration) {}

func sleepThread(duration time.Duration) { time.Sleep(duration) }

// DialTCP fails. Use RunBlocking with the connections of package net.
func (*Task) DialTCP(string, time.Duration) (net.Conn, error) { return nil, errors.ErrUnsupported }
