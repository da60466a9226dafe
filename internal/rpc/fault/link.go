package fault

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

const (
	// minRetransmissionTimeout and maxRetransmissionTimeout are the bounds that Linux puts on TCP's timer.
	minRetransmissionTimeout = 200 * time.Millisecond
	maxRetransmissionTimeout = 120 * time.Second
	blockedPollInterval      = 20 * time.Millisecond
)

// Link is the simulated network path from this node to one peer. A nil *Link has no delay and is never blocked.
type Link struct {
	injector *Injector
	cached   atomic.Pointer[linkSettings]
	peer     shardmap.Node
}

type linkSettings struct {
	*versionedState
	roundTrip time.Duration
}

func (l *Link) loadSettings() *linkSettings {
	settings, cached := l.injector.loadSettings(), l.cached.Load()
	if cached == nil || cached.versionedState != settings {
		cached = &linkSettings{settings, settings.state.findRoundTrip(l.injector.self.Region, l.peer.Region)}
		l.cached.Store(cached)
	}
	return cached
}

// HasDelay reports whether SampleDelay may return more than 0.
func (l *Link) HasDelay() bool {
	if l == nil {
		return false
	}
	settings := l.loadSettings()
	return settings.roundTrip > 0 || settings.jitter > 0 || settings.packetLoss > 0
}

// NewLink returns the path to peer, of which only the id and the region are used.
func (i *Injector) NewLink(peer shardmap.Node) *Link {
	if i == nil || peer.ID == i.self.ID {
		return nil
	}
	return &Link{injector: i, peer: peer}
}

// SampleDelay returns the transit time of one message. sendInterval is the time since the connection's previous one.
func (l *Link) SampleDelay(sendInterval time.Duration) time.Duration {
	if l == nil {
		return 0
	}
	settings := l.loadSettings()
	transit := settings.roundTrip / 2
	if settings.jitter > 0 {
		transit += time.Duration(rand.ExpFloat64() * float64(settings.jitter))
	}
	return transit + SampleLossDelay(settings.packetLoss, sendInterval, settings.roundTrip, rand.Float64)
}

// SampleLossDelay returns the time that the loss of packets, each with probability loss, adds to one message.
//
// A loss delays the message as it does in TCP. The sender learns of it from the acknowledgement of the
// next message, or from the retransmission timer on a quiet connection. A lost retransmission always
// waits for the timer, which doubles each time. journal/fault-injection.md compares this with Linux.
func SampleLossDelay(loss float64, sendInterval, roundTrip time.Duration, drawUniform func() float64) (delay time.Duration) {
	detectionTime := min(sendInterval, minRetransmissionTimeout)
	for loss > 0 && detectionTime < maxRetransmissionTimeout && drawUniform() < loss {
		delay += detectionTime + roundTrip
		detectionTime = max(2*detectionTime, minRetransmissionTimeout)
	}
	return delay
}

// IsOpen reports whether WaitUntilOpen would return at once.
func (l *Link) IsOpen() bool { return l == nil || l.isDirectionOpen(&l.injector.self, &l.peer) }

func (l *Link) isDirectionOpen(from, to *shardmap.Node) bool {
	state := l.injector.loadState()
	return len(state.Partitions) == 0 || !state.IsBlocked(from, to, time.Now())
}

// WaitUntilOpen blocks while a partition covers traffic to the peer. It returns false if cancel closes first.
func (l *Link) WaitUntilOpen(cancel <-chan struct{}) bool {
	return l == nil || l.waitForDirection(&l.injector.self, &l.peer, cancel)
}

// WaitUntilReverseOpen is WaitUntilOpen for traffic from the peer.
func (l *Link) WaitUntilReverseOpen(cancel <-chan struct{}) bool {
	return l == nil || l.waitForDirection(&l.peer, &l.injector.self, cancel)
}

func (l *Link) waitForDirection(from, to *shardmap.Node, cancel <-chan struct{}) bool {
	for !l.isDirectionOpen(from, to) {
		select {
		case <-cancel:
			return false
		case <-time.After(blockedPollInterval):
		}
	}
	return true
}
