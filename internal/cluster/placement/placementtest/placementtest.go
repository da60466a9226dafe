// Package placementtest builds topologies for tests.
package placementtest

import (
	"fmt"
	"testing"

	"github.com/feeddb/feeddb/internal/cluster/placement"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// NewStorageNode returns a node with an id such as "a0", on a machine of its own.
func NewStorageNode(region string, index int) shardmap.Node {
	id := fmt.Sprint(region, index)
	return shardmap.Node{ID: shardmap.NodeID(id), Region: region, Machine: id, Roles: []shardmap.Role{shardmap.RoleStorage}}
}

// NewMap returns the first map of the regions a, b, c and so on, with the given numbers of storage
// nodes. Node 0 of each region is a voter.
func NewMap(t testing.TB, shardCount int, nodeCounts ...int) *shardmap.Map {
	t.Helper()
	var nodes []shardmap.Node
	for regionIndex, nodeCount := range nodeCounts {
		for index := range nodeCount {
			node := NewStorageNode(string(rune('a'+regionIndex)), index)
			if index == 0 {
				node.Roles = append(node.Roles, shardmap.RoleMeta)
			}
			nodes = append(nodes, node)
		}
	}
	layout, err := placement.NewMap(nodes, shardCount)
	if err != nil {
		t.Fatal(err)
	}
	return layout
}
