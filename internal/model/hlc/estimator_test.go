package hlc

import (
	"fmt"
	"testing"
	"time"
)

// testNode is an Estimator whose peers are on the machines "0", "1", and so on.
type testNode struct {
	Estimator
	t             *testing.T
	now, ownError time.Duration
}

func newTestNode(t *testing.T, ownMachine string, peerCount int, ownError time.Duration) *testNode {
	node := &testNode{t: t, ownError: ownError}
	var machines []string
	for index := range peerCount {
		machines = append(machines, fmt.Sprint(index))
	}
	node.SetMachines(ownMachine, machines)
	return node
}

func (n *testNode) getTime(clockError time.Duration) time.Time {
	return trueTime.Add(n.now + clockError)
}

// receiveWalls advances the time by elapsed, and then records a wall clock for each of the first peers.
func (n *testNode) receiveWalls(elapsed time.Duration, peerErrors ...time.Duration) {
	n.now += elapsed
	for index, peerError := range peerErrors {
		n.RecordSample(fmt.Sprint(index), n.now, n.getTime(n.ownError), Sample{Wall: n.getTime(peerError)})
	}
	n.Update(n.now, n.getTime(n.ownError))
}

func (n *testNode) receiveSample(machine string, sample Sample) {
	n.RecordSample(machine, n.now, n.getTime(n.ownError), sample)
	n.receiveWalls(0)
}

func (n *testNode) checkReading(level Level, timeError, safeTimeError time.Duration) {
	n.t.Helper()
	reading := n.Read(n.now)
	safeTime, _ := reading.GetSafeTime()
	if reading.Level != level || !reading.Time.Equal(n.getTime(timeError)) || !safeTime.Equal(n.getTime(safeTimeError)) {
		n.t.Errorf("level %d, error %v, error of the safe time %v; expected %d, %v, %v",
			reading.Level, reading.Time.Sub(n.getTime(0)), safeTime.Sub(n.getTime(0)), level, timeError, safeTimeError)
	}
}

func TestVotesAfterAStart(t *testing.T) {
	const hour = time.Hour
	for name, testCase := range map[string]struct {
		ownMachine    string
		peerCount     int
		ownError      time.Duration
		peerErrors    []time.Duration
		expectedLevel Level
	}{
		"no peer":                           {"own", 0, 0, nil, LevelUnknown},
		"no peer heard":                     {"own", 2, 0, nil, LevelUnknown},
		"one machine":                       {"0", 1, 0, nil, LevelConfirmed},
		"a peer on the own machine":         {"0", 3, 0, []time.Duration{0}, LevelUnknown},
		"own clock ahead":                   {"own", 2, hour, []time.Duration{0, 0}, LevelConfirmed},
		"own clock slightly ahead":          {"own", 2, 1500 * time.Millisecond, []time.Duration{0, 0}, LevelConfirmed},
		"own clock behind":                  {"own", 2, -hour, []time.Duration{0, time.Second}, LevelConfirmed},
		"two clocks that differ":            {"own", 5, hour, []time.Duration{0}, LevelUnknown},
		"a region in a split":               {"own", 5, 0, []time.Duration{0}, LevelLocal},
		"four of nine":                      {"own", 8, 0, []time.Duration{0, 0, 0, hour, -hour}, LevelLocal},
		"a router beside a fast node":       {"", 3, hour, []time.Duration{hour, 0, 0}, LevelConfirmed},
		"a router and three wrong of nine":  {"", 9, hour, []time.Duration{hour, hour, -hour, 0, 0, 0, 0, 0, 0}, LevelConfirmed},
		"a router that has heard one clock": {"", 3, hour, []time.Duration{0}, LevelUnknown},
	} {
		t.Run(name, func(t *testing.T) {
			node := newTestNode(t, testCase.ownMachine, testCase.peerCount, testCase.ownError)
			node.receiveWalls(time.Minute, testCase.peerErrors...)
			if node.Read(node.now).Level == LevelLocal {
				t.Error("the node settles for LevelLocal without waiting for a majority")
			}
			node.receiveWalls(localLevelDelay, testCase.peerErrors...)
			node.checkReading(testCase.expectedLevel, 0, 0)
		})
	}
}

func TestConfirmedTimeOutlastsItsVotes(t *testing.T) {
	node := newTestNode(t, "own", 4, 0)
	node.receiveWalls(0, 0, time.Hour, 0, 0)
	node.ownError = time.Hour
	node.receiveWalls(time.Minute, time.Hour) // The expired vote of machine 1 would complete a majority.
	node.checkReading(LevelConfirmed, 0, 0)
}

func TestStartingNodeCopiesAConfirmedPeer(t *testing.T) {
	node := newTestNode(t, "own", 5, -time.Hour)
	node.receiveSample("0", Sample{Wall: node.getTime(-time.Hour), Reading: Reading{node.getTime(time.Hour), LevelConfirmed, time.Hour}})
	node.receiveWalls(time.Minute, -time.Hour)
	node.checkReading(LevelConfirmed, time.Hour, 0)
}

func TestDelayedSamplesMoveNoClock(t *testing.T) {
	node := newTestNode(t, "own", 2, 0)
	node.receiveWalls(0, 0, 0)
	for _, machine := range []string{"0", "1"} {
		node.receiveSample(machine, Sample{Wall: node.getTime(-700 * time.Millisecond), MaxAge: 800 * time.Millisecond})
	}
	node.checkReading(LevelConfirmed, 0, 0)
}

func TestSafeTimeIgnoresAJumpOfAllClocks(t *testing.T) {
	const jump = 48 * time.Hour
	node := newTestNode(t, "", 5, 0)
	setClocks := func(elapsed, clockError time.Duration) {
		node.receiveWalls(elapsed, clockError, clockError, clockError)
	}
	setClocks(time.Second, 0)
	setClocks(time.Second, -jump)
	node.checkReading(LevelConfirmed, -jump, -jump)
	setClocks(time.Minute, 0)
	node.checkReading(LevelConfirmed, 0, 0)
	setClocks(time.Second, jump)
	setClocks(24*time.Hour, jump)
	node.checkReading(LevelConfirmed, jump, 0)
	node.receiveWalls(time.Minute, 0, 0) // A correction in a split.
	node.checkReading(LevelConfirmed, 0, 0)
	setClocks(time.Second, jump)
	setClocks(maxForwardJumpHold, jump)
	node.checkReading(LevelConfirmed, jump, jump)
}

func TestLowerBoundBreaksATieOfTwoClocks(t *testing.T) {
	for _, ownError := range []time.Duration{-time.Hour, time.Hour} {
		node := newTestNode(t, "own", 5, ownError)
		node.SetLowerBound(trueTime.Add(-time.Minute), true)
		node.receiveWalls(0, 0)
		node.receiveWalls(localLevelDelay, 0)
		node.checkReading(LevelLocal, 0, 0)
	}
}

func TestCorrectionAfterAStartWithSlowClocksIsNoJump(t *testing.T) {
	node := newTestNode(t, "own", 2, -time.Hour)
	node.SetLowerBound(trueTime.Add(-time.Minute), true)
	node.receiveWalls(0, -time.Hour, -time.Hour)
	node.receiveWalls(time.Minute, 0, 0)
	node.checkReading(LevelConfirmed, 0, 0)
}

func TestSplitDoesNotUndoACorrectionOfMostClocks(t *testing.T) {
	node := newTestNode(t, "own", 4, -time.Hour)
	node.receiveWalls(0, -time.Hour, -time.Hour, -time.Hour, -time.Hour)
	node.receiveWalls(time.Second, -time.Hour, 0, 0, 0)
	node.receiveWalls(time.Minute, -time.Hour)
	node.checkReading(LevelConfirmed, 0, -time.Hour)
}
