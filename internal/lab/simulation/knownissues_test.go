package simulation

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestKnownIssueCutOffRegionNeedsItsLogReplica(t *testing.T) {
	var violation error
	runScript(t, func(w *world) {
		full, log, _, _ := w.startOneShard(time.Hour)
		w.runUntil(settlingTime)
		w.isolateRegion(full.region)
		w.runUntil(w.now + settlingTime)
		w.submitAndRequireAcknowledgement(full, 0, w.createOp(w.history.entities[0], 0))
		w.stopNode(log, false, time.Hour)
		w.runUntil(w.now + 30*time.Second)
		submitted := w.createOp(w.history.entities[0], 0)
		w.submitAndWait(full, 0, submitted)
		if submitted.token == 0 {
			violation = errors.New("a cut-off region with 3 of 4 machines running acknowledges no write 30 s after the log replica stopped")
		}
	})
	assertion.ExpectFailure(t, violation)
}

func TestKnownIssueVersionVectorsKeepEndedStreams(t *testing.T) {
	const restartCount, retryWindow = 10, 5 * time.Second
	var violation error
	runScript(t, func(w *world) {
		origin, _, _, _ := w.startOneShard(retryWindow)
		w.runUntil(settlingTime)
		for range restartCount {
			w.submitAndRequireAcknowledgement(origin, 0, w.createOp(w.history.entities[0], 0))
			w.stopNode(origin, false, time.Second)
			w.runUntil(w.now + time.Second + settlingTime)
		}
		w.runUntil(w.now + 20*retryWindow)
		if streamCount := len(origin.process.store.Applied(0)); streamCount >= restartCount {
			violation = fmt.Errorf("the version vector has %d streams, 20 retry windows after %d restarts", streamCount, restartCount)
		}
	})
	assertion.ExpectFailure(t, violation)
}
