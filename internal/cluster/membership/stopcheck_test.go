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
		{"a1", "a2", &report{Current: healthy.Current, UnservedCopies: []shard.ID{1}}, "a2 has no current copy of the viewers of 1"},
		{"a1", "b2", &report{Current: healthy.Current, UnservedCopies: []shard.ID{1}}, ""},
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

func TestCheckStopCountsNoStoppingNodeOrUnreadyRouter(t *testing.T) {
	layout := placementtest.NewMap(t, 4, 4, 4, 4)
	for _, index := range []int{1, 3} {
		layout.Nodes[index].Roles = []shardmap.Role{shardmap.RoleRouter, shardmap.RoleStorage}
	}
	healthy := report{Current: []shard.ID{0, 1, 2, 3}, Leader: "a0"}
	for _, testCase := range []struct {
		stopping, faulty shardmap.NodeID
		isStopping       bool // Otherwise faulty is not ready.
		expectedReason   string
	}{
		{"a1", "a3", true, "no other ready router"},
		{"a1", "a3", false, "no other ready router"},
		{"a1", "b1", true, "b1, which holds"},
		{"a0", "b0", true, "the voter b0"},
		{"a1", "a1", true, ""},
		{"a1", "b3", true, ""},
	} {
		reports := map[shardmap.NodeID]report{}
		for _, node := range layout.Nodes {
			reports[node.ID] = healthy
		}
		faulty := healthy
		faulty.IsStopping, faulty.LacksReadyRouter = testCase.isStopping, !testCase.isStopping
		reports[testCase.faulty] = faulty
		node, _ := layout.FindNode(testCase.stopping)
		if check := checkStop(layout, node, reports); check.Safe != (testCase.expectedReason == "") || !strings.Contains(strings.Join(check.Reasons, ";"), testCase.expectedReason) {
			t.Errorf("%+v: checkStop = %+v", testCase, check)
		}
	}
}

func TestCheckStopRequiresAPairAndAQuorumWithoutTheNode(t *testing.T) {
	layout := placementtest.NewMap(t, 1, 1, 1)
	healthy := report{Current: []shard.ID{0}, Leader: "a0"}
	check := checkStop(layout, layout.Nodes[1], map[shardmap.NodeID]report{"a0": healthy, "b0": healthy})
	if reasons := strings.Join(check.Reasons, ";"); check.Safe || !strings.Contains(reasons, "no acknowledging pair") || !strings.Contains(reasons, "no quorum") {
		t.Errorf("checkStop = %+v, expected the reasons that no pair and no quorum would remain", check)
	}
}
