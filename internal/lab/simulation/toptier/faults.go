package toptier

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/model/shard"
)

// injectFault starts one fault. Their durations lie on both sides of a lease, and of the age at which a proof is stale.
func (s *simulation) injectFault() {
	g := s.generator
	n, r := pickOne(g, s.nodes...), pickOne(g, s.routers...)
	duration, longDuration := s.drawDuration(pickOne[time.Duration](g, 50, 1000, 7000)*time.Millisecond), 4*time.Second+s.drawDuration(4*time.Second)
	kind := pickOne(g, "restart", "shard replacement", "isolated node", "unproven shard", "paused router", "lossy network")
	s.counts[kind]++
	switch kind {
	case "restart":
		n.restartAfter(duration)
	case "shard replacement":
		n.replaceShard(pickOne(g, slices.Collect(n.assigned.All())...), duration)
	case "isolated node":
		n.isolatedUntil = s.now.Add(longDuration)
	case "unproven shard":
		s.shards[s.IntN(shardCount)].unprovenUntil = s.now.Add(longDuration)
	case "paused router":
		r.pausedUntil = s.now.Add(max(duration, r.pausedUntil.Sub(s.now)))
	case "lossy network":
		r.lossyUntil = s.now.Add(longDuration / 2)
	}
}

func (n *node) restartAfter(delay time.Duration) {
	if n.process != nil {
		n.failsSilently = n.drawOneIn(2)
		n.stop()
		n.scheduleAfter(delay, n.start)
	}
}

// replaceShard drops a shard, and loads it again after delay, as the installation of a snapshot does.
func (n *node) replaceShard(id shard.ID, delay time.Duration) {
	p := n.process
	if p == nil || !p.serving.Contains(id) {
		return
	}
	p.serving.Remove(id)
	n.removalCount++
	for _, held := range p.indexes {
		held.RemoveShards(shard.SetOf(id))
	}
	n.scheduleAfter(delay, func() {
		if n.process == p {
			n.loadShard(id)
			n.replicate()
		}
	})
}
