package storagenode

import (
	"math"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/engine/store"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// computeCopyLimit returns the number of new shards that the node may copy at a time.
// The log does not count, because it may be kept for a dead node until the copies are complete.
func computeCopyLimit(resources []resource) int {
	limit := math.MaxInt
	for _, r := range resources {
		switch dataBytes := r.Used - r.reusableBytes - r.logBytes; {
		case dataBytes >= r.getSignalLimit():
			return 0
		case dataBytes >= r.getDataLimit():
			limit = 1
		}
	}
	return limit
}

// checkRestore refuses a shard of a backup if one of its replicas has reached signalLimitPercent.
func (c *capacity) checkRestore(id shard.ID) error {
	for _, current := range c.listShortages() {
		if current.RefusedGrowth <= store.GrowthSignal && current.shards.Contains(id) {
			return api.Errorf(current.Code, "a replica of shard %d has reached %d%% of its memory or disk limit; raise that limit or add nodes, and restore again", id, signalLimitPercent)
		}
	}
	return nil
}
