package httpapi

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
)

// journal/drain.md gives the reasons for these durations.
const (
	// healthCheckLifetime is how long a health check shows that a load balancer is present, unless the drain time is longer.
	healthCheckLifetime = 15 * time.Second
	// drainIdleTime is the time without a request that shows that load balancers have moved away.
	drainIdleTime = 2 * time.Second
	// maxDrainTime leaves room below systemd's default stop timeout of 90 s.
	maxDrainTime = 45 * time.Second
)

// drainState decides how long a router that is stopping serves requests.
type drainState struct {
	isUnready         atomic.Bool
	closesConnections atomic.Bool // Implies isUnready.
	// Both are durations since processStart, or 0 before the first event. lastRequest is recorded only while isUnready.
	lastHealthCheck, lastRequest atomic.Int64
}

// isComplete reports whether a drain that began at start may end at now. Both are durations since processStart.
func (d *drainState) isComplete(start, now, drainTime time.Duration) bool {
	lastHealthCheck, lastRequest := time.Duration(d.lastHealthCheck.Load()), time.Duration(d.lastRequest.Load())
	switch {
	case drainTime == 0, lastHealthCheck == 0, now-lastHealthCheck > max(healthCheckLifetime, drainTime):
		return true
	case now-start < drainTime:
		return false
	}
	return now-lastRequest >= drainIdleTime || now-start >= maxDrainTime
}

// isFromClient tells feeddb's clients, whose requests have a Content-Type, from a load balancer.
func (e exchange) isFromClient() bool {
	return string(e.Request.Header.ContentType()) == jsonContentType
}

// recordHealthCheck ignores feeddb's clients. They fail over by themselves.
func (d *drainState) recordHealthCheck(e exchange) {
	if !e.isFromClient() {
		d.lastHealthCheck.Store(int64(time.Since(processStart)))
	}
}

func (d *drainState) recordRequest() {
	if d.isUnready.Load() {
		d.lastRequest.Store(int64(time.Since(processStart)))
	}
}

// WaitForLoadBalancers makes /readyz fail. If a load balancer polls it, the call returns once drainTime has passed
// and requests have stopped, or at the end of ctx. Connections stay open during drainTime, which saves a TLS handshake for each request.
func (s *Server) WaitForLoadBalancers(ctx context.Context, drainTime time.Duration) {
	s.drain.isUnready.Store(true)
	start := time.Since(processStart)
	for now := start; ctx.Err() == nil && !s.drain.isComplete(start, now, drainTime); now = time.Since(processStart) {
		if now == start {
			s.Logger.Info("waiting for load balancers to move away; a second signal ends the wait", "drain_time", drainTime)
		} else if now-start >= drainTime {
			s.BeginDrain() // A TCP load balancer moves only new connections.
		}
		concurrency.Sleep(ctx, shutdownPollInterval)
	}
}

// BeginDrain makes /readyz fail and closes each connection after its next response,
// so that clients move away while requests are still served.
func (s *Server) BeginDrain() {
	s.drain.isUnready.Store(true)
	s.drain.closesConnections.Store(true)
}
