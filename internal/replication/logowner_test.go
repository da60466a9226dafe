package replication

import (
	"errors"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/replication/stream"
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

func TestLogIsRefusedOnlyIfItSharesNoOriginWithALaterStore(t *testing.T) {
	const loggedOrigin, loggedClock = 7, 100
	run := Run{slot: newSlot(0, shardmap.KindFull), origin: loggedOrigin, count: 1, data: appendEntry(nil, loggedClock, []byte("payload"))}
	machine := newTestMachine("a")
	assertion.RequireNoError(t, machine.Recover(1, appendNodeItem(run.appendItem(nil, new(stream.Origin)), loggedClock, 0)))
	for name, testCase := range map[string]struct {
		storedOrigin stream.Origin
		latestWrite  hlc.Timestamp
		expected     error
	}{
		"own restored log":       {loggedOrigin, loggedClock + 1, nil},
		"store from snapshots":   {loggedOrigin + 1, loggedClock, nil},
		"log of another cluster": {loggedOrigin + 1, loggedClock + 1, ErrLogOfAnotherNode},
	} {
		applied := []stream.Vector{nil, {{Origin: testCase.storedOrigin, Sequence: 1}}}
		if err := machine.CheckLogMatchesStore(applied, testCase.latestWrite); !errors.Is(err, testCase.expected) {
			t.Errorf("%s: CheckLogMatchesStore = %v, expected %v", name, err, testCase.expected)
		}
	}
}
