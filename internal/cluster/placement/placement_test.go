package placement_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/internal/cluster/placement"
	"github.com/feeddb/feeddb/internal/cluster/placement/placementtest"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

func TestNewMapIsBalancedStableAndHasFewPeers(t *testing.T) {
	for _, nodeCount := range []int{1, 2, 3, 7, 32, 100, 256} {
		layout := placementtest.NewMap(t, 256, nodeCount, nodeCount, nodeCount)
		shardCounts, peers := map[shardmap.NodeID]int{}, map[shardmap.NodeID][]shardmap.NodeID{}
		for id, target := range placement.ComputeTargets(layout) {
			replicas := layout.Shards[id]
			if !target.Equal(replicas.Full, replicas.Log) || (replicas.Log[0] == "") != (nodeCount == 1) {
				t.Fatalf("%d nodes, shard %d: replicas = %+v, target = %+v", nodeCount, id, replicas, target)
			}
			for _, node := range replicas.Full {
				shardCounts[node]++
			}
			for _, pair := range replicas.ActivePairs() {
				peers[pair[0].Node], peers[pair[1].Node] = append(peers[pair[0].Node], pair[1].Node), append(peers[pair[1].Node], pair[0].Node)
			}
		}
		for _, node := range layout.Nodes {
			distinctPeers := slices.Compact(slices.Sorted(slices.Values(peers[node.ID])))
			if excess := shardCounts[node.ID] - 256/nodeCount; excess < 0 || excess > 1 || len(distinctPeers) > 4 {
				t.Fatalf("%d nodes: %s has %d shards and the peers %v", nodeCount, node.ID, shardCounts[node.ID], distinctPeers)
			}
		}
	}
}

func TestLogReplicaIsOnAnotherMachineInAnyNodeOrder(t *testing.T) {
	nodes := placementtest.NewMap(t, 1, 5, 4, 3).Nodes
	for index := range nodes {
		nodes[index].Machine = nodes[index].Region + string("0001100"[nodes[index].ID[1]-'0'+1])
	}
	layout, err := placement.NewMap(nodes, 64)
	if err != nil {
		t.Fatal(err)
	}
	for id, replicas := range layout.Shards {
		for region := range layout.Regions {
			full, _ := layout.FindNode(replicas.Full[region])
			if log, _ := layout.FindNode(replicas.Log[region]); log.Region != full.Region || log.Machine == full.Machine {
				t.Fatalf("shard %d: full replica on %+v, log replica on %+v", id, full, log)
			}
		}
	}
	slices.Reverse(nodes)
	if reversed, _ := placement.NewMap(nodes, 64); !reflect.DeepEqual(reversed, layout) {
		t.Error("the map depends on the order of nodes")
	}
}

func TestNewMapNamesInvalidInput(t *testing.T) {
	node := placementtest.NewStorageNode("a", 0)
	for _, testCase := range []struct {
		nodes      []shardmap.Node
		shardCount int
		expected   string
	}{{[]shardmap.Node{node}, 0, "shard count is 0"}, {[]shardmap.Node{node, node}, 1, `"a0" is used twice`}, {nil, 1, "storage role"}} {
		if _, err := placement.NewMap(testCase.nodes, testCase.shardCount); err == nil || !strings.Contains(err.Error(), testCase.expected) {
			t.Errorf("error = %v, expected it to contain %q", err, testCase.expected)
		}
	}
}
