package hlc

import (
	"fmt"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

func checkTimesAgree(actual, expected time.Time) error {
	if difference := actual.Sub(expected); difference.Abs() > 2*MaxSkew {
		return fmt.Errorf("the times differ by %v, expected at most %v", difference, 2*MaxSkew)
	}
	return nil
}

func TestKnownIssueClockStepInASplitSeparatesTheSides(t *testing.T) {
	majority, minority := newTestNode(t, "own", 5, 0), newTestNode(t, "own", 5, 0)
	for _, node := range []*testNode{majority, minority} {
		node.receiveWalls(0, 0, 0, 0, 0, 0)
		node.ownError = time.Hour
	}
	majority.receiveWalls(time.Minute, time.Hour, time.Hour, time.Hour)
	minority.receiveWalls(time.Minute, time.Hour)
	assertion.ExpectFailure(t, checkTimesAgree(minority.Read(minority.now).Time, majority.Read(majority.now).Time))
}

func TestKnownIssueSideThatRestartsFollowsADeferredStep(t *testing.T) {
	majority, restarted := newTestNode(t, "own", 5, 0), newTestNode(t, "own", 5, time.Minute)
	majority.receiveReadings(5, 0, 0)
	majority.receiveReadings(3, time.Minute, 0)
	restarted.receiveWalls(0, time.Minute)
	restarted.receiveWalls(majority.now, time.Minute)
	assertion.ExpectFailure(t, checkTimesAgree(restarted.Read(restarted.now).Time, majority.Read(majority.now).Time))
}

func TestKnownIssueSideThatRestartedBeforeAStepFollowsIt(t *testing.T) {
	majority, restarted := newTestNode(t, "own", 5, 0), newTestNode(t, "own", 5, 0)
	majority.receiveReadings(5, 0, 0)
	for _, wallError := range []time.Duration{0, time.Minute} {
		for range 20 {
			majority.receiveReadings(3, wallError, 0)
			restarted.ownError = wallError
			restarted.receiveWalls(majority.now-restarted.now, wallError)
		}
		if wallError == 0 {
			assertion.RequireNoError(t, checkTimesAgree(restarted.Read(restarted.now).Time, majority.Read(majority.now).Time))
		}
	}
	assertion.ExpectFailure(t, checkTimesAgree(restarted.Read(restarted.now).Time, majority.Read(majority.now).Time))
}

func TestKnownIssueSplitBeginsAfterOneSideFollowedAStep(t *testing.T) {
	majority, minority := newTestNode(t, "own", 5, 0), newTestNode(t, "own", 5, 0)
	majority.receiveReadings(5, 0, 0)
	minority.receiveReadings(5, 0, 0)
	majority.receiveReadings(5, time.Minute, 0) // The last heartbeats reach only the majority.
	minority.receiveReadings(1, time.Minute, 0)
	for range 20 {
		majority.receiveReadings(3, time.Minute, time.Minute)
		minority.receiveReadings(1, time.Minute, 0)
	}
	assertion.ExpectFailure(t, checkTimesAgree(minority.Read(minority.now).Time, majority.Read(majority.now).Time))
}

func TestKnownIssueClockThatStoppedDuringDowntimeWinsATie(t *testing.T) {
	const downtime = time.Hour
	node := newTestNode(t, "own", 5, 0)
	node.SetLowerBound(trueTime.Add(-downtime), true)
	node.receiveWalls(0, -downtime)
	node.receiveWalls(localLevelDelay, -downtime)
	assertion.ExpectFailure(t, checkTimesAgree(node.Read(node.now).Time, node.getTime(0)))
}

func TestKnownIssueTimestampsStayAheadAfterACorrection(t *testing.T) {
	var clock Clock
	clock.Next(FromTime(trueTime.Add(time.Hour)))
	clock.Advance(0, trueTime)
	now := trueTime.Add(time.Minute)
	clock.Advance(time.Minute, now)
	assertion.ExpectFailure(t, checkTimesAgree(clock.Next(FromTime(now)).Time(), now))
}

func TestKnownIssueCorrectionWaitsForTwoDeadMachines(t *testing.T) {
	node := newTestNode(t, "own", 5, 0)
	node.receiveReadings(5, 0, 0)
	for range 20 {
		node.receiveReadings(3, time.Minute, 0)
	}
	assertion.ExpectFailure(t, checkTimesAgree(node.Read(node.now).Time, node.getTime(time.Minute)))
}

func TestKnownIssueSmallStepsAccumulateInALongSplit(t *testing.T) {
	majority := newTestNode(t, "own", 5, 0)
	majority.receiveReadings(5, 0, 0)
	majority.now += 3 * time.Hour
	for wallError := time.Second; wallError <= 5*time.Second; wallError += time.Second {
		majority.receiveReadings(3, wallError, wallError-time.Second)
	}
	assertion.ExpectFailure(t, checkTimesAgree(majority.Read(majority.now).Time, majority.getTime(0)))
}
