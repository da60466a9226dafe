package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/hlc"
)

// expectOrderViolation runs script in a split that cuts off the region of isolated. Any other violation is an ordinary failure.
func expectOrderViolation(t *testing.T, retryWindow time.Duration, script func(w *world, isolated *node)) {
	t.Helper()
	_, violation := runWorld(1, nil, func(w *world) {
		isolated, _, _, _ := w.startOneShard(retryWindow)
		w.runUntil(settlingTime)
		w.isolateRegion(isolated.region)
		script(w, isolated)
		w.healAndConverge()
	})
	if violation != nil && !strings.Contains(violation.Error(), "write order violated") {
		t.Fatal(violation)
	}
	assertion.ExpectFailure(t, violation)
}

func TestKnownIssueRestartInASplitSkipsTheClockWait(t *testing.T) {
	expectOrderViolation(t, time.Hour, func(w *world, isolated *node) {
		origin := w.findNode("b0")
		w.restartOnDisk(origin, origin.disk)
		w.runUntil(w.now + 10*time.Second)
		first, second := w.createOrderedOps()
		token := hlc.FromTime(origin.process.machine.CorrectedTime(origin.process.getUptime()).Add(700 * time.Millisecond))
		w.submitAndRequireAcknowledgement(origin, token, first, second)
		w.submitAndRequireAcknowledgement(isolated, 0, second, w.createOp(w.history.entities[0], 0))
	})
}

func TestKnownIssueRestartInALongSplitRaisesFloors(t *testing.T) {
	expectOrderViolation(t, 5*time.Second, func(w *world, isolated *node) {
		first, second := w.createOrderedOps()
		first.clockOffset = time.Minute
		w.submitAndRequireAcknowledgement(w.findNode("b0"), 0, first, second)
		w.runUntil(w.now + 20*time.Second)
		w.restartOnDisk(isolated, isolated.disk)
		w.runUntil(w.now + 10*time.Second)
		w.hasReconfigured = false // The order check exempts this case.
		w.submitAndRequireAcknowledgement(isolated, 0, first, w.createOp(w.history.entities[0], 0))
	})
}
