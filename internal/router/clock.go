package router

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/uptime"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/hlc"
)

// An update sorts the votes of all machines, and each machine sends samples. Spacing the updates keeps their cost linear in the nodes.
const (
	updateSpacingPerNode = 500 * time.Microsecond
	maxUnspacedNodeCount = 32
)

// clusterClock estimates the cluster's time from the replies to probes. It is safe for concurrent use.
type clusterClock struct {
	uptime   *uptime.Clock
	readWall func() time.Time
	start    atomic.Pointer[hlc.Reading] // As of the start of uptime.
	// hasSample is set once start rests on more than the router's own clock.
	hasSample atomic.Bool

	mutex        sync.Mutex
	estimator    hlc.Estimator
	machineKeys  map[shardmap.NodeID]string // Of the storage nodes that the router probes.
	nextUpdateAt time.Duration
}

func newClusterClock(readWall func() time.Time) *clusterClock {
	c := &clusterClock{uptime: uptime.Start(), readWall: readWall}
	c.start.Store(&hlc.Reading{Time: readWall().Round(0)})
	return c
}

func (c *clusterClock) setMap(shardMap *shardmap.Map) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var machines []string
	c.machineKeys = map[shardmap.NodeID]string{}
	for _, node := range shardMap.Nodes {
		if node.HasRole(shardmap.RoleStorage) && !shardMap.ListReadableShards(node.ID).IsEmpty() {
			c.machineKeys[node.ID] = shardMap.GetMachineKey(node.ID)
			machines = append(machines, c.machineKeys[node.ID])
		}
	}
	c.estimator.SetMachines("", machines)
}

func (c *clusterClock) recordSample(from shardmap.NodeID, sample hlc.Sample, sentAt time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	machine, isVoter := c.machineKeys[from]
	if !isVoter {
		return
	}
	now, wall := c.uptime.Elapsed(), c.readWall()
	sample.MaxAge = time.Since(sentAt)
	c.estimator.RecordSample(machine, now, wall, sample)
	if len(c.machineKeys) > maxUnspacedNodeCount && now < c.nextUpdateAt && c.start.Load().Level == hlc.LevelConfirmed {
		return
	}
	c.nextUpdateAt = now + time.Duration(len(c.machineKeys))*updateSpacingPerNode
	c.estimator.Update(now, wall)
	c.start.Store(new(c.estimator.Read(0)))
	c.hasSample.Store(true)
}

// ReadClock returns the router's estimate of the cluster's time. Its own wall clock has no vote.
func (r *Router) ReadClock() hlc.Reading { return r.clock.start.Load().Add(r.clock.uptime.Elapsed()) }

// GetClusterTime returns the Time of ReadClock. It may be wrong while CheckClock fails.
func (r *Router) GetClusterTime() time.Time { return r.ReadClock().Time }

// HasClockSample reports whether any storage node has told the router its time.
func (r *Router) HasClockSample() bool { return r.clock.hasSample.Load() }

// CheckClock returns an error until the router knows the cluster's time. After that it always returns nil.
func (r *Router) CheckClock() *api.Error {
	if r.clock.start.Load().Level != hlc.LevelUnknown {
		return nil
	}
	return api.Errorf(api.CodeNotReady, "router %s does not know the cluster's time: it needs two storage machines whose clocks agree within %v", r.Self.ID, hlc.MaxSkew)
}
