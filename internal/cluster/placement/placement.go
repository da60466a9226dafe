// Package placement decides which nodes hold the replicas of each shard. Its functions are
// deterministic and perform no I/O.
package placement

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// NewMap returns the first map of a cluster. The result does not depend on the order of nodes.
//
// Each storage node holds one contiguous range of shards. Regions of equal size therefore have the
// same shard groups, and in other regions a node's range overlaps the ranges of few peers.
func NewMap(nodes []shardmap.Node, shardCount int) (*shardmap.Map, error) {
	if shardCount < 1 || shardCount > shard.MaxCount {
		return nil, fmt.Errorf("shard count is %d; expected 1 to %d", shardCount, shard.MaxCount)
	}
	nodes = slices.SortedFunc(slices.Values(nodes), func(a, b shardmap.Node) int { return cmp.Compare(a.ID, b.ID) })
	storageByRegion := map[string][]shardmap.Node{}
	for index, node := range nodes {
		if index > 0 && nodes[index-1].ID == node.ID {
			return nil, fmt.Errorf("node id %q is used twice", node.ID)
		}
		if node.HasRole(shardmap.RoleStorage) {
			storageByRegion[node.Region] = append(storageByRegion[node.Region], node)
		}
	}
	if len(storageByRegion) == 0 {
		return nil, errors.New("no node has the storage role")
	}
	layout := &shardmap.Map{Epoch: 1, Regions: slices.Sorted(maps.Keys(storageByRegion)), Nodes: nodes, Shards: make([]shardmap.Replicas, shardCount)}
	for _, region := range layout.Regions {
		storage := storageByRegion[region]
		logPartners := assignLogPartners(storage)
		for id := range layout.Shards {
			holder := storage[id*len(storage)/shardCount].ID
			replicas := &layout.Shards[id]
			replicas.Full = append(replicas.Full, holder)
			replicas.Log = append(replicas.Log, logPartners[holder])
		}
	}
	AssignSources(layout)
	return layout, nil
}

// assignLogPartners gives each node of one region a single partner on another machine, which holds
// the log replicas of all its shards: the least used one, and of those the next in ring order.
// A node has no partner if all nodes share its machine.
func assignLogPartners(nodes []shardmap.Node) map[shardmap.NodeID]shardmap.NodeID {
	partners := map[shardmap.NodeID]shardmap.NodeID{}
	useCounts := make([]int, len(nodes))
	for index, node := range nodes {
		best := -1
		for offset := 1; offset < len(nodes); offset++ {
			candidate := (index + offset) % len(nodes)
			if nodes[candidate].Machine != node.Machine && (best < 0 || useCounts[candidate] < useCounts[best]) {
				best = candidate
			}
		}
		if best >= 0 {
			useCounts[best]++
			partners[node.ID] = nodes[best].ID
		}
	}
	return partners
}
