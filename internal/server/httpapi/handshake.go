package httpapi

import (
	"net"

	"github.com/feeddb/feeddb/internal/base/concurrency"
)

// handshakeSocket holds a slot of throttle while the server computes its reply to a TLS ClientHello.
// Clients open more connections when answers are late, so unthrottled handshakes would sustain that delay.
// A slow client holds no slot, because every read and write releases it first.
type handshakeSocket struct {
	net.Conn
	throttle *concurrency.Throttle // Nil after the first write.
	release  func()                // Nil unless a slot is held.
}

func (s *handshakeSocket) Read(buffer []byte) (int, error) {
	s.releaseSlot()
	count, err := s.Conn.Read(buffer)
	if s.throttle != nil && err == nil {
		s.release = s.throttle.AcquireSlot()
	}
	return count, err
}

func (s *handshakeSocket) Write(data []byte) (int, error) {
	s.endThrottling()
	return s.Conn.Write(data)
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
