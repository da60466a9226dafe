package shardmap

import (
	"slices"
	"testing"

	"github.com/feeddb/feeddb/internal/model/shard"
)

// beginReplacement starts to replace the full replica a0 by a2, and announces that, at epoch 2.
func beginReplacement(t *testing.T) Replicas {
	initial := Replicas{Full: []NodeID{"a0", "b0"}, Log: []NodeID{"a1", ""}}
	replicas, isStarted := initial.Begin([]NodeID{"a2", "b0"}, initial.Log, 2)
	if len(replicas.AllPairs()) != 2 || len(replicas.Members()) != 4 {
		t.Fatalf("Begin = %+v, expected a2 to be a member in no pair", replicas)
	}
	replicas, _ = replicas.Advance(7, activatingReports, &Map{Epoch: 2})
	if !isStarted || replicas.JoinEpoch(Member{Node: "a2"}) != 2 || len(replicas.AllPairs()) != 4 {
		t.Fatalf("Begin = %+v, %t, expected a2 to join in two new pairs", replicas, isStarted)
	}
	return replicas
}

var activatingReports = map[NodeID]Progress{"a2": {Epoch: 2, Ready: []shard.ID{7}}, "a0": {Epoch: 2}, "a1": {Epoch: 2}}

func TestActivationNeedsTheJoinerAndOneWholePair(t *testing.T) {
	ready := activatingReports["a2"]
	for _, testCase := range []struct {
		reports  map[NodeID]Progress
		expected bool
	}{
		{activatingReports, true},
		{map[NodeID]Progress{"a2": ready, "b0": {Epoch: 2}, "a1": {Epoch: 2}}, false},
		{map[NodeID]Progress{"a2": ready, "a0": {Epoch: 1}, "a1": {Epoch: 2}}, false},
		{map[NodeID]Progress{"a2": {Epoch: 2}, "a0": {Epoch: 2}, "a1": {Epoch: 2}}, false},
	} {
		if next, _ := beginReplacement(t).Advance(7, testCase.reports, &Map{Epoch: 3}); slices.Contains(next.Full, "a2") != testCase.expected {
			t.Errorf("reports %v: Full = %v, expected activation %t", testCase.reports, next.Full, testCase.expected)
		}
	}
}

func TestUnsynchronizedSealCountsOnlyIfThePartnerIsLost(t *testing.T) {
	replicas, _ := beginReplacement(t).Advance(7, activatingReports, &Map{Epoch: 3})
	retired := RetiredPair{Pair: Pair{{Node: "a0"}, {Node: "b0"}}, Epoch: 3}
	dead, lost := Node{ID: "a0", IsDead: true, IsDraining: true}, Node{ID: "a0", IsDead: true, Loss: &AcceptedLoss{}}
	for _, testCase := range []struct {
		seal     Seal
		partner  Node
		expected bool
	}{
		{Seal{7, retired, true}, dead, true},
		{Seal{7, retired, false}, dead, false},
		{Seal{7, retired, false}, lost, true},
		{Seal{8, retired, true}, dead, false},
		{Seal{7, RetiredPair{retired.Pair, 1}, true}, dead, false},
	} {
		reports := map[NodeID]Progress{"b0": {Seals: []Seal{testCase.seal}}}
		next, _ := replicas.Advance(7, reports, &Map{Epoch: 4, Nodes: []Node{testCase.partner}})
		if isRemoved := !slices.Contains(next.Retired, retired); isRemoved != testCase.expected || !next.HasNode("a0") {
			t.Errorf("%+v: Retired = %v", testCase, next.Retired)
		}
	}
}

func TestFormerPairNeedsTwoRoundsOfReports(t *testing.T) {
	replicas := beginReplacement(t).Abort(3)
	for step, testCase := range []struct {
		report        Progress // Of a2.
		expectedCount int
	}{
		{Progress{Epoch: 2}, 2},
		{Progress{Epoch: 3}, 2},
		{Progress{Epoch: 3}, 2},
		{Progress{Epoch: 5, Handoffs: []shard.ID{7}}, 2},
		{Progress{Epoch: 5, Handoffs: []shard.ID{8}}, 0},
	} {
		reports := map[NodeID]Progress{"a2": testCase.report, "b0": {Epoch: 9}}
		replicas = replicas.ReleaseFormerPairs(7, reports, func(node NodeID) bool { return node == "a1" }, uint64(4+step))
		if len(replicas.Former) != testCase.expectedCount {
			t.Fatalf("step %d: Former = %v, expected %d pairs", step, replicas.Former, testCase.expectedCount)
		}
	}
}
