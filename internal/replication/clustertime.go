package replication

import (
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/hlc"
)

// maxPlausibleDowntime is how far past savedTime a wall clock that no peer supports is believed.
const maxPlausibleDowntime = 15 * time.Minute

// clusterTime is a node's estimate of the time that the cluster agrees on. docs/internals/clocks.md gives the rules.
//
// The local wall clock may be wrong, so the estimate is a vote of the machines' clocks. But all clocks may be wrong
// together, and reclamation cannot be undone. So a time from before the start also limits how fast that advances.
// Only its own methods access the fields.
type clusterTime struct {
	readWallClock func() time.Time
	estimator     hlc.Estimator
	hasTicked     bool // Until then the estimator may have no reading of the local clock.
	// savedTime is a time that the cluster had reached when this incarnation started, or zero.
	savedTime            time.Time
	isSavedTimeConfirmed bool // It is from recoverSavedTime.
	// leadEnd is the argument of recoverLeadEnd, until the time is known.
	leadEnd time.Time
}

func (c *clusterTime) read(now time.Duration) hlc.Reading {
	reading := c.estimator.Read(now)
	if reading.Level != hlc.LevelUnknown {
		return reading
	}
	if !c.hasTicked {
		reading.Time = c.readWallClock()
	}
	if saved := c.savedTime.Add(now); c.hasSavedTime() && reading.Time.Sub(saved) > maxPlausibleDowntime {
		reading.Time = saved
	}
	return reading
}

func (c *clusterTime) getLevel(now time.Duration) hlc.Level { return c.estimator.Read(now).Level }

// getJump returns the size of a jump of most clocks that is still in doubt, or 0.
func (c *clusterTime) getJump(now time.Duration) time.Duration { return c.estimator.Read(now).Jump }

func (c *clusterTime) measureStepSince(since time.Duration) time.Duration {
	return c.estimator.MeasureStepSince(since)
}

func (c *clusterTime) estimateUncertainty(now time.Duration) (maxLag, maxLead time.Duration) {
	return c.estimator.EstimateUncertainty(now)
}

func (c *clusterTime) hasSavedTime() bool { return !c.savedTime.IsZero() }

func (c *clusterTime) recordTick() { c.hasTicked = true }

// configure gives the machine of each peer a vote.
func (c *clusterTime) configure(shardMap *shardmap.Map, self shardmap.NodeID, peers []*peer) {
	var machines []string
	for _, peer := range peers {
		if peer.id != self {
			peer.machineKey = shardMap.GetMachineKey(peer.id)
			machines = append(machines, peer.machineKey)
		}
	}
	c.estimator.SetMachines(shardMap.GetMachineKey(self), machines)
}

// update counts the votes. Once the time is known, it also advances clock to it.
func (c *clusterTime) update(now time.Duration, clock *hlc.Clock) {
	c.estimator.SetLowerBound(c.savedTime, c.isSavedTimeConfirmed)
	c.estimator.Update(now, c.readWallClock())
	if reading := c.read(now); reading.Level != hlc.LevelUnknown {
		if remaining := c.leadEnd.Sub(reading.Time); remaining > 0 {
			clock.Observe(hlc.FromTime(reading.Time.Add(remaining / 2)))
		}
		c.leadEnd = time.Time{}
		clock.Advance(now, reading.Time)
	}
}

// recordSample takes the vote of a machine. Writes may be waiting for the time, so an unconfirmed one is updated at once.
func (c *clusterTime) recordSample(now time.Duration, machineKey string, sample hlc.Sample, clock *hlc.Clock) {
	c.estimator.RecordSample(machineKey, now, c.readWallClock(), sample)
	if c.getLevel(now) != hlc.LevelConfirmed {
		c.update(now, clock)
	}
}

func (c *clusterTime) recoverSavedTime(saved time.Time) {
	c.savedTime, c.isSavedTimeConfirmed = saved, true
}

func (c *clusterTime) recoverLeadEnd(leadEnd time.Time) { c.leadEnd = leadEnd }

// raiseSavedTime records that the cluster has reached the Unix millisecond reachedAt, unless that is 0 or a confirmed time refutes it.
func (c *clusterTime) raiseSavedTime(now time.Duration, reachedAt int64) {
	if safeTime, isConfirmed := c.estimator.Read(now).GetSafeTime(); isConfirmed {
		reachedAt = min(reachedAt, safeTime.UnixMilli())
	} else if c.isSavedTimeConfirmed {
		return
	}
	if saved := time.UnixMilli(reachedAt).Add(-now); reachedAt != 0 && saved.After(c.savedTime) {
		c.savedTime = saved
	}
}

// closeGap raises savedTime to timeAtStart, if that is later by at most maxGap.
func (c *clusterTime) closeGap(timeAtStart time.Time, maxGap time.Duration) {
	if timeAtStart.After(c.savedTime) && timeAtStart.Sub(c.savedTime) <= maxGap {
		c.savedTime = timeAtStart
	}
}

// limitGap returns unlimited, but at most maxGap after savedTime. After a restart of all nodes, no monotonic clock
// tells downtime from a jump, so the gap is closed gradually.
func (c *clusterTime) limitGap(unlimited time.Time, maxGap time.Duration) time.Time {
	if limit := c.savedTime.Add(maxGap); c.hasSavedTime() && limit.Before(unlimited) {
		return limit
	}
	return unlimited
}
