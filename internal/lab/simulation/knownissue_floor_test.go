package simulation

import (
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

// The restored node copies a promise of the other regions, and is cut off before it has fetched the entries on which that rests.
func TestKnownIssueOldDiskRaisesFloorsWithAShortRetryWindow(t *testing.T) {
	resendOnOldDisk := func(retryWindow time.Duration) error {
		_, err := runWorld(1, nil, func(w *world) {
			restored, log, _, _ := w.startOneShard(retryWindow)
			w.extraWriteTimeout = 2 * time.Second // A node that restarts in a split delays its acknowledgements.
			w.runUntil(settlingTime)
			backup, logBackup := restored.disk.clone(), log.disk.clone()
			first, second := w.createOrderedOps()
			first.clockOffset = time.Minute
			w.submitAndRequireAcknowledgement(w.findNode("b0"), 0, first, second)
			w.runUntil(w.now + 20*time.Second)
			restored.callsStalledUntil = w.now + 2*time.Second
			w.restartOnDisk(restored, backup)
			w.restartOnDisk(log, logBackup)
			w.runUntil(w.now + time.Second)
			w.isolateRegion(restored.region)
			w.runUntil(w.now + 10*time.Second)
			w.hasReconfigured = false // Otherwise the order check exempts a late copy.
			w.submitAndRequireAcknowledgement(restored, 0, first, w.createOp(w.history.entities[0], 0))
			w.healAndConverge()
		})
		return err
	}
	assertion.RequireNoError(t, resendOnOldDisk(80*time.Minute))
	violation := resendOnOldDisk(5 * time.Second)
	if violation != nil && !strings.Contains(violation.Error(), "write order") {
		t.Fatal(violation)
	}
	assertion.ExpectFailure(t, violation)
}
