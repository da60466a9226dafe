package httpapi

import (
	"errors"
	"net"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
)

// maxOverloadedHandshakeWait bounds the queue of an overloaded router's handshakes. Their clients can use another router.
const maxOverloadedHandshakeWait = 100 * time.Millisecond

var errHandshakeOverload = errors.New("the router is overloaded")

// handshakeSocket holds a slot of throttle while the server computes its reply to a TLS ClientHello.
// Clients open more connections when answers are late, so unthrottled handshakes would sustain that delay.
// A slow client holds no slot, because every read and write releases it first.
type handshakeSocket struct {
	net.Conn
	throttle     *concurrency.Throttle // Nil after the first write.
	isOverloaded func() bool
	release      func() // Nil unless a slot is held.
}

func (s *handshakeSocket) Read(buffer []byte) (int, error) {
	s.releaseSlot()
	count, err := s.Conn.Read(buffer)
	if s.throttle == nil || err != nil {
		return count, err
	}
	start := time.Now()
	s.release = s.throttle.AcquireSlot()
	if time.Since(start) > maxOverloadedHandshakeWait && s.isOverloaded() {
		return 0, errHandshakeOverload
	}
	return count, nil
}

func (s *Server) isOverloaded() bool { return s.Router != nil && s.Router.IsOverloaded() }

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
