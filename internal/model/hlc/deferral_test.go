package hlc

import (
	"fmt"
	"testing"
	"time"
)

// receiveReadings advances the time by a second, sets all wall clocks to wallError, and records
// a confirmed time with timeError for each of the first peerCount peers.
func (n *testNode) receiveReadings(peerCount int, wallError, timeError time.Duration) {
	n.now, n.ownError = n.now+time.Second, wallError
	for index := range peerCount {
		n.receiveSample(fmt.Sprint(index), Sample{Wall: n.getTime(wallError), Reading: Reading{n.getTime(timeError), LevelConfirmed, timeError}})
	}
}

func TestBothSidesOfASplitFollowAStepAtTheHeal(t *testing.T) {
	for _, step := range []time.Duration{time.Minute, -time.Minute} {
		for _, reachableCount := range []int{1, 3} {
			node := newTestNode(t, "own", 5, 0)
			node.receiveReadings(5, 0, 0)
			for range 20 {
				node.receiveReadings(reachableCount, step, 0)
				node.checkReading(LevelConfirmed, 0, 0)
			}
			node.receiveReadings(5, step, 0)
			node.receiveReadings(5, step, 0)
			node.checkReading(LevelConfirmed, step, min(step, 0))
		}
	}
}

func TestStartingNodeAndRouterDeferAStepLikeTheirPeers(t *testing.T) {
	for ownMachine, reachableCount := range map[string]int{"own": 3, "": 5} {
		node := newTestNode(t, ownMachine, 5, 0)
		node.receiveReadings(reachableCount, time.Minute, 0)
		node.checkReading(LevelConfirmed, 0, 0)
		node.receiveReadings(1, time.Minute, time.Minute)
		node.checkReading(LevelConfirmed, time.Minute, 0)
	}
}

func TestStepIsFollowedWithOneSilentMachineAndUndoneInASplit(t *testing.T) {
	node := newTestNode(t, "own", 5, 0)
	node.receiveReadings(5, 0, 0)
	node.receiveReadings(4, time.Minute, 0)
	node.checkReading(LevelConfirmed, time.Minute, 0)
	node.now += sampleLifetime
	node.receiveReadings(3, 0, time.Minute)
	node.checkReading(LevelConfirmed, 0, 0)
}

func TestCutOffRegionFollowsACorrectionAfterAStartWithSlowClocks(t *testing.T) {
	node := newTestNode(t, "own", 5, -time.Minute)
	node.SetLowerBound(trueTime.Add(-time.Minute), true)
	node.receiveWalls(0, -time.Minute)
	node.receiveWalls(localLevelDelay, -time.Minute)
	node.checkReading(LevelLocal, -time.Minute, -time.Minute)
	node.ownError = 0
	node.receiveWalls(time.Second, 0)
	node.checkReading(LevelLocal, 0, 0)
}

func TestSmallStepsDoNotAccumulateInASplit(t *testing.T) {
	for _, step := range []time.Duration{1800 * time.Millisecond, -1800 * time.Millisecond} {
		for _, stepCount := range []time.Duration{2, 4} {
			node := newTestNode(t, "own", 5, 0)
			node.receiveReadings(5, 0, 0)
			for index := range stepCount {
				for range 200 {
					node.receiveReadings(3, (index+1)*step, step)
					node.checkTimeError(step)
				}
			}
			node.receiveReadings(5, stepCount*step, stepCount*step)
			node.checkTimeError(stepCount * step)
		}
	}
}

func TestDriftIsFollowedWithTwoSilentMachines(t *testing.T) {
	node := newTestNode(t, "own", 5, 0)
	node.receiveReadings(5, 0, 0)
	for drift := time.Duration(0); drift < 3*MaxSkew; drift += 200 * time.Microsecond {
		node.receiveReadings(3, drift, drift)
		node.checkTimeError(drift)
	}
}

func (n *testNode) checkTimeError(expected time.Duration) {
	n.t.Helper()
	if actual := n.Read(n.now).Time.Sub(n.getTime(0)); actual != expected {
		n.t.Fatalf("the time's error is %v at %v, expected %v", actual, n.now, expected)
	}
}

func TestSmallStepIsFollowedOnceAPeerHasFollowedIt(t *testing.T) {
	const step = 1500 * time.Millisecond
	node := newTestNode(t, "own", 5, 0)
	node.receiveReadings(5, 0, 0)
	node.receiveReadings(3, step, step)
	node.receiveReadings(3, 2*step, 2*step)
	node.checkTimeError(2 * step)
}

func TestStartingRouterDefersASmallStepLikeItsPeers(t *testing.T) {
	const step = -1500 * time.Millisecond
	router := newTestNode(t, "", 6, 0)
	router.receiveReadings(4, 2*step, step)
	router.checkTimeError(step)
	router.receiveReadings(4, 2*step, 2*step)
	router.checkTimeError(2 * step)
}
