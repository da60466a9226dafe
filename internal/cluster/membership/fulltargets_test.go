package membership

import (
	"slices"
	"testing"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
)

func TestNodeListNamesOnlyFullTargetsThatBlockAMove(t *testing.T) {
	layout := &shardmap.Map{Nodes: []shardmap.Node{{ID: "other"}, {ID: "source", IsDraining: true}, {ID: "target"}}, Shards: make([]shardmap.Replicas, 1)}
	layout.Shards[0].Full = []shardmap.NodeID{"source"}
	layout.Shards[0].Next = &shardmap.Transition{Full: []shardmap.NodeID{"target"}}
	for _, testCase := range []struct {
		progress shardmap.Progress
		expected []string
	}{
		{shardmap.Progress{}, nil},
		{shardmap.Progress{LacksCapacity: true}, []string{"target"}},
		{shardmap.Progress{LacksCapacity: true, Ready: []shard.ID{0}}, nil},
	} {
		reported := report{Progress: testCase.progress}
		members := buildNodeList(layout, map[shardmap.NodeID]report{"other": reported, "source": reported, "target": reported}).Nodes
		if len(members[0].FullTargets) > 0 || !slices.Equal(members[1].FullTargets, testCase.expected) {
			t.Errorf("progress %+v: members = %+v, expected the full targets %v for source and none for other", testCase.progress, members, testCase.expected)
		}
	}
}
