package routing

import (
	"slices"
	"time"
)

// clockSample is a reading of a peer's wall clock.
type clockSample struct{ wall, receivedAt time.Time }

// EstimateWallTime returns the median of the storage nodes' wall clocks and the router's own,
// so that a minority of wrong clocks, the router's included, has no effect.
func (t *Tracker) EstimateWallTime(ownWall, now time.Time) time.Time {
	t.mutex.Lock()
	readings := append(make([]time.Time, 0, 1+len(t.peers)), ownWall.Round(0))
	for _, peer := range t.peers {
		if !peer.clock.receivedAt.IsZero() {
			readings = append(readings, peer.clock.wall.Add(now.Sub(peer.clock.receivedAt)))
		}
	}
	t.mutex.Unlock()
	slices.SortFunc(readings, time.Time.Compare)
	return readings[len(readings)/2]
}
