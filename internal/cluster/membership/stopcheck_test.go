package membership

import (
	"strings"
	"testing"

	"github.com/feeddb/feeddb/internal/cluster/placement/placementtest"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
)

func TestCheckStop(t *testing.T) {
	layout := placementtest.NewMap(t, 4, 4, 4, 4)
	healthy := report{Current: []shard.ID{0, 1, 2, 3}, Leader: "a0"}
	for _, testCase := range []struct {
		stopping, faulty shardmap.NodeID
		report           *report // nil if faulty is unreachable.
		expectedReason   string
	}{
		{"a1", "a1", nil, ""},
		{"a1", "b3", nil, ""},
		{"a1", "a3", nil, ""},
		{"a1", "b1", nil, "b1, which holds"},
		{"a1", "a2", nil, "a2, which holds"},
		{"a1", "c1", &report{}, "c1 is catching up or stale on 1"},
		{"a1", "a3", &report{Avoided: []shardmap.NodeID{"a0"}}, "a3 still reads shards of a0"},
		{"a1", "a3", &report{Avoided: []shardmap.NodeID{"a1"}}, ""},
		{"a1", "b3", &report{Avoided: []shardmap.NodeID{"b0"}}, ""},
		{"a0", "b0", &report{Current: healthy.Current}, "the voter b0"},
	} {
		reports := map[shardmap.NodeID]report{}
		for _, node := range layout.Nodes {
			reports[node.ID] = healthy
		}
		delete(reports, testCase.faulty)
		if testCase.report != nil {
			reports[testCase.faulty] = *testCase.report
		}
		node, _ := layout.FindNode(testCase.stopping)
		check := checkStop(layout, node, reports)
		if check.Safe != (testCase.expectedReason == "") || !strings.Contains(strings.Join(check.Reasons, ";"), testCase.expectedReason) {
			t.Errorf("stopping %s with %s faulty: %+v, expected the reason %q", testCase.stopping, testCase.faulty, check, testCase.expectedReason)
		}
	}
}
