package replication

import (
	"errors"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

func TestLogOwnerFollowsFromItsReplicas(t *testing.T) {
	newMap := func(firstFull, firstLog shardmap.NodeID, joins ...shardmap.Join) *shardmap.Map {
		return &shardmap.Map{
			Nodes:  []shardmap.Node{{ID: "a1"}, {ID: "a2"}, {ID: "b1"}, {ID: "b2"}},
			Shards: []shardmap.Replicas{{Full: []shardmap.NodeID{firstFull, "b1"}, Log: []shardmap.NodeID{firstLog, "b2"}, Joins: joins}},
		}
	}
	firstMap, movedMap := newMap("a1", "a2"), newMap("a2", "a1",
		shardmap.Join{Member: shardmap.Member{Node: "a2"}, Epoch: 2}, shardmap.Join{Member: shardmap.Member{Node: "a1", Kind: shardmap.KindLog}, Epoch: 2})
	fullRecord := appendReplicaItem(nil, &replica{slot: newSlot(0, shardmap.KindFull)}, replicaCreated)
	for name, testCase := range map[string]struct {
		self     shardmap.NodeID
		record   []byte
		shardMap *shardmap.Map
		expected error
	}{
		"own log":                    {"a1", fullRecord, firstMap, nil},
		"empty log":                  {"a1", nil, firstMap, nil},
		"own log from before a move": {"a1", fullRecord, movedMap, nil},
		"log of the partner":         {"a2", fullRecord, firstMap, ErrLogOfAnotherNode},
	} {
		machine := newTestMachine(testCase.self)
		assertion.RequireNoError(t, machine.Recover(1, testCase.record))
		if err := machine.CheckLogOwner(testCase.shardMap); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: CheckLogOwner = %v, expected %v", name, err, testCase.expected)
		}
	}
}
