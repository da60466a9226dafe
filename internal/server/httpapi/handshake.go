package httpapi

import (
	"io"
	"net"

	"github.com/feeddb/feeddb/internal/base/concurrency"
)

// handshakeSocket holds a slot of throttle while the server computes its reply to a TLS ClientHello.
// Clients open more connections when answers are late, so unthrottled handshakes would sustain that delay.
// A slow client holds no such slot, because every read and write releases it first.
type handshakeSocket struct {
	net.Conn
	throttle *concurrency.ThrottledQueue // Nil after the first write.
	release  func()                      // Nil unless a slot is held.

	window            *handshakeWindow // Nil after the first read.
	releaseWindowSlot func()           // Nil before it.
	isClosedByPeer    func() bool
}

func (s *handshakeSocket) Read(buffer []byte) (int, error) {
	s.releaseSlot()
	count, err := s.Conn.Read(buffer)
	if s.throttle == nil || err != nil {
		return count, err
	}
	if s.window != nil {
		s.window, s.releaseWindowSlot = nil, s.window.acquireSlot()
	}
	s.release = s.throttle.AcquireSlot()
	if s.isClosedByPeer() {
		return 0, io.ErrUnexpectedEOF
	}
	return count, nil
}

func (s *handshakeSocket) Write(data []byte) (int, error) {
	s.endThrottling()
	return s.Conn.Write(data)
}

func (s *handshakeSocket) endHandshake() {
	s.endThrottling()
	if s.releaseWindowSlot != nil {
		s.releaseWindowSlot()
	}
}

func (s *handshakeSocket) endThrottling() {
	s.releaseSlot()
	s.throttle = nil
}

func (s *handshakeSocket) releaseSlot() {
	if s.release != nil {
		s.release()
		s.release = nil
	}
}
