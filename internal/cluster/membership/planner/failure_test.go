package planner

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

func TestNodeInCrashLoopIsDeadUntilItIsStable(t *testing.T) {
	for _, uptime := range []time.Duration{0, 2 * time.Second} {
		m := newModel(t, 3)
		for incarnation := uint64(1); m.now < 3*rebuildTimeout; incarnation++ {
			m.processes = map[shardmap.NodeID]shardmap.Process{"a2": {Incarnation: incarnation, Uptime: uptime}}
			m.runFor(4 * time.Second)
			if isDead := m.getNode("a2").IsDead; isDead && m.now < rebuildTimeout || !isDead && m.now > rebuildTimeout+15*time.Second {
				t.Fatalf("uptime %v: IsDead = %v after %v, with a rebuild timeout of %v", uptime, isDead, m.now, rebuildTimeout)
			}
		}
		m.expectSettled(20)
		m.processes["a2"] = shardmap.Process{Incarnation: 1, Uptime: maxStableUptime}
		m.runFor(maxReturnDelay)
		m.expectSettled(20)
	}
}

func TestLongStartIsNoFailure(t *testing.T) {
	m := newModel(t, 3)
	m.processes = map[shardmap.NodeID]shardmap.Process{"a2": {Incarnation: 1}}
	m.runFor(3 * rebuildTimeout)
	if m.layout.Epoch != m.firstEpoch {
		t.Errorf("epoch = %d, expected %d", m.layout.Epoch, m.firstEpoch)
	}
}

func TestLastPollOfKilledNodeDoesNotUndoItsDrain(t *testing.T) {
	const livenessTimeout = 5 * time.Second
	for _, timeout := range []time.Duration{0, time.Second, rebuildTimeout} {
		m := newModel(t, 3)
		m.planner = New(Options{RebuildTimeout: timeout})
		killed := m.getNode("a2")
		m.stopNodes(killed.ID)
		m.commitMap(DrainNode(m.layout, killed.ID, api.DrainRequest{Force: true}, m.observe()))
		m.startNodes(killed) // Its last poll has not expired.
		for now := time.Duration(0); now <= livenessTimeout; now += time.Second {
			m.layout = m.planner.PlanNextMap(m.layout, Observation{Now: now, Live: m.live, LivenessTimeout: livenessTimeout})
			if node := m.getNode(killed.ID); !node.IsDead || node.Loss == nil {
				t.Fatalf("rebuild timeout %v: after %v the node is %+v, expected it to stay dead and lost", timeout, now, node)
			}
		}
	}
}
