package bench

import (
	"fmt"
	"maps"
	"testing"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

func TestStealPatternsOfARegion(t *testing.T) {
	var nodes []localcluster.Node
	for index := range 34 {
		nodes = append(nodes, localcluster.Node{ID: fmt.Sprint(index), Region: "a", Roles: []shardmap.Role{shardmap.RoleStorage}})
	}
	nodes[0].Roles[0], nodes[1].Roles[0] = shardmap.RoleRouter, shardmap.RoleRouter
	patterns, counts := assignStealPatterns(nodes, new(workload.Random)), map[string]int{}
	for _, node := range nodes {
		counts[fmt.Sprint(node.Roles[0], " ", patterns[node.ID].share)]++
	}
	expected := map[string]int{"router 0.05": 1, "router 0.4": 1, "storage 0.05": 28, "storage 0.2": 3, "storage 0.4": 1}
	if !maps.Equal(counts, expected) {
		t.Errorf("node counts by role and stolen share are %v, expected %v", counts, expected)
	}
}
