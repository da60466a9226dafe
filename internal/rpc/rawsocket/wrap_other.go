//go:build !linux || race

package rawsocket

import "net"

// Wrap returns inner. Only Linux has a stable system call interface, and the race detector
// relies on the net package's calls to order a write before its read.
func Wrap(inner net.Conn) net.Conn { return inner }
