package tier

import (
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/model/shard"
)

func TestUpdatesOfLargeRegionDriftApart(t *testing.T) {
	const nodeCount, shardCount, slotTime = 32, 256, 20 * time.Millisecond
	var updateCounts [5 * time.Second / slotTime]int
	for node := range nodeCount {
		var shards shard.Set
		for id := node; id < shardCount; id += nodeCount {
			shards.Add(shard.ID(id))
		}
		holdTime := chooseHoldTime(shards, shardCount)
		if holdTime < minHoldTime || holdTime > nodeCount*holdTimePerNode {
			t.Errorf("node %d has a hold time of %v", node, holdTime)
		}
		for at := 4 * holdTime; int(at/slotTime) < len(updateCounts); at += holdTime {
			updateCounts[at/slotTime]++
		}
	}
	if maxCount := slices.Max(updateCounts[:]); maxCount > nodeCount/3 {
		t.Errorf("%d of %d updates arrive within %v, expected at most a third", maxCount, nodeCount, slotTime)
	}
}
