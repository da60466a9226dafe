package planner

import (
	"maps"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

const (
	// A node is in a crash loop once it has made crashLoopStartCount starts in a row, none of which has reached the stable uptime.
	crashLoopStartCount = 3
	// maxStableUptime is the stable uptime, unless a quarter of the rebuild timeout is shorter.
	maxStableUptime = 30 * time.Second
)

// startHistory describes the starts of a node since it last reached the stable uptime.
type startHistory struct {
	incarnation uint64
	startCount  int
}

func (p *Planner) countStarts(layout *shardmap.Map, observation Observation) {
	stableUptime := maxStableUptime
	if p.options.RebuildTimeout > 0 {
		stableUptime = min(stableUptime, p.options.RebuildTimeout/4)
	}
	for id, process := range observation.Processes {
		if history := p.starts[id]; process.Incarnation == 0 || process.Uptime >= stableUptime {
			delete(p.starts, id)
		} else if process.Incarnation != history.incarnation {
			p.starts[id] = startHistory{process.Incarnation, history.startCount + 1}
		}
	}
	maps.DeleteFunc(p.starts, func(id shardmap.NodeID, _ startHistory) bool {
		_, isMember := layout.FindNode(id)
		return !isMember
	})
}

func (p *Planner) isInCrashLoop(id shardmap.NodeID) bool {
	return p.starts[id].startCount >= crashLoopStartCount
}
