package router

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/hlc"
)

func TestOneMachineDoesNotSetTheTimeOfARouter(t *testing.T) {
	const clockError = 48 * time.Hour
	storage := []shardmap.Role{shardmap.RoleStorage}
	router := &Router{clock: newClusterClock(func() time.Time { return time.Now().Add(clockError) })}
	router.clock.setMap(&shardmap.Map{
		Nodes: []shardmap.Node{
			{ID: "a0", Machine: "a", Roles: storage}, {ID: "a1", Machine: "a", Roles: storage},
			{ID: "a2", Machine: "reader", Roles: []shardmap.Role{shardmap.RoleReader}, Source: "a0"},
			{ID: "b0", Machine: "b", Roles: storage}, {ID: "c0", Machine: "c", Roles: storage},
		},
		Shards: []shardmap.Replicas{{Full: []shardmap.NodeID{"a0", "b0", "c0"}}, {Full: []shardmap.NodeID{"a1", "b0", "c0"}}},
	})
	for id, offset := range map[shardmap.NodeID]time.Duration{"a0": clockError, "a1": clockError, "a2": clockError, "b0": 0} {
		router.clock.recordSample(id, hlc.Sample{Wall: time.Now().Add(offset)}, time.Now())
	}
	if router.CheckClock() == nil {
		t.Error("CheckClock = nil while the two machines in reach disagree")
	}
	router.clock.recordSample("c0", hlc.Sample{Wall: time.Now()}, time.Now())
	if actual := time.Until(router.GetClusterTime()); router.CheckClock() != nil || actual.Abs() > time.Minute {
		t.Errorf("CheckClock = %v and the time is off by %v, expected that of machines b and c", router.CheckClock(), actual)
	}
}
