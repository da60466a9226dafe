package httpapi

import (
	"hash/crc32"
	"net"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
)

// handshakeSocket holds a slot of throttle while the server computes its reply to a TLS ClientHello.
// Clients open more connections when answers are late, so unthrottled handshakes would sustain that delay.
// A slow client holds no slot, because every read and write releases it first.
type handshakeSocket struct {
	net.Conn
	throttle *concurrency.Throttle // Nil after the first write.
	host     *clientHost           // Nil after the first read.
	release  func()                // Nil unless a slot is held.
}

func (s *handshakeSocket) Read(buffer []byte) (int, error) {
	s.releaseSlot()
	count, err := s.Conn.Read(buffer)
	if s.throttle == nil || err != nil {
		return count, err
	}
	if host := s.host; host != nil {
		host.turn.Lock()
		defer host.turn.Unlock()
		time.Sleep(host.reserveHandshake(time.Now()))
	}
	s.host, s.release = nil, s.throttle.AcquireSlot()
	return count, nil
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

// A host that is using its established connections opens dialBurst more at once, and then one in each dialInterval.
// A pool that dials for every waiting request would otherwise spend its own processors on handshakes, and so dial more.
const (
	dialBurst     = 128
	dialInterval  = 2500 * time.Microsecond
	hostReuseTime = time.Second
)

// clientHosts is a hash table by IP address. Hosts that collide share a limit.
type clientHosts [1024]clientHost

// clientHost paces the TLS handshakes of one host. It is safe for concurrent use.
type clientHost struct {
	turn sync.Mutex // Held while a handshake waits for the throttle, so that hosts take turns.

	mutex    sync.Mutex // Guards the fields below.
	reusedAt time.Time  // When a connection last carried a request other than its first.
	dialTime time.Time  // Advances by dialInterval for each handshake.
}

func (h *clientHosts) findHost(address net.Addr) *clientHost {
	return &h[crc32.ChecksumIEEE(address.(*net.TCPAddr).IP)%uint32(len(h))]
}

func (h *clientHost) recordReuse(now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.reusedAt = now
}

// reserveHandshake returns how long a handshake waits.
func (h *clientHost) reserveHandshake(now time.Time) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if now.Sub(h.reusedAt) > hostReuseTime {
		return 0
	}
	delay := max(h.dialTime.Sub(now), -dialBurst*dialInterval) + dialInterval
	h.dialTime = now.Add(delay)
	return max(delay, 0)
}
