package router

import (
	"errors"
	"fmt"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

const (
	// minReadyUptime keeps clients from all moving to the first of several routers that restart together.
	minReadyUptime = time.Second
	// startupGracePeriod is how long a new router is not ready while some shard has no serving replica in its region.
	startupGracePeriod = 5 * time.Second
	// regionGracePeriod replaces it while other regions serve every shard and the router's region lacks several
	// storage nodes, as after a restart of the whole region. It exceeds the time that a large node takes to start.
	regionGracePeriod = 2 * time.Minute
)

// Ready returns nil once the router has the shard map and a storage node's time, and its region serves every shard or a grace period has passed.
func (r *Router) Ready() error {
	if _, err := r.GetState(); err != nil {
		return errors.New(err.Message)
	}
	if err := r.CheckClock(); err != nil && !r.HasClockSample() {
		return errors.New(err.Message)
	}
	if !r.isReady.Load() {
		return fmt.Errorf("router %s is starting, and waiting for %d storage nodes of its region; %d shards have no serving replica in any region",
			r.Self.ID, len(r.ListAvoidedNodes()), r.tracker.FindUnservedShards().Len())
	}
	return nil
}

// IsReady is a cheap form of Ready.
func (r *Router) IsReady() bool { return r.isReady.Load() }

// ListAvoidedNodes returns the storage nodes of the router's region for which some reads go to another region.
func (r *Router) ListAvoidedNodes() []shardmap.NodeID { return r.tracker.ListAvoidedNodes(time.Now()) }

// updateReadiness never withdraws readiness: a router that serves degraded answers is better than none.
func (r *Router) updateReadiness(uptime time.Duration) {
	if r.isReady.Load() || uptime < minReadyUptime || !r.HasClockSample() {
		return
	}
	switch avoidedCount := len(r.ListAvoidedNodes()); {
	case avoidedCount == 1 || r.CheckClock() != nil || !r.tracker.FindUnservedShards().IsEmpty():
		r.isReady.Store(uptime >= startupGracePeriod)
	default:
		r.isReady.Store(avoidedCount == 0 || uptime >= regionGracePeriod)
	}
}
