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
		node.ownError = time.Minute
	}
	majority.receiveWalls(time.Minute, time.Minute, time.Minute, time.Minute)
	minority.receiveWalls(time.Minute, time.Minute)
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
