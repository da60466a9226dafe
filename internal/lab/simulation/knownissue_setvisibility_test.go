package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

func TestKnownIssueCounterSetPrecedesBacklog(t *testing.T) {
	var violation error
	_, err := runWorld(1, nil, func(w *world) {
		origin, _, _, _ := w.startOneShard(time.Hour)
		observer, target := w.findNode("b0"), w.history.entities[0]
		w.runUntil(settlingTime)
		const outage = 4 * time.Second
		healedAt := w.now + outage
		w.block(outage, func(from, to endpoint) bool { return from == observer.endpoint || to == observer.endpoint })
		w.submitAndRequireAcknowledgement(w.findNode("c0"), 0, w.createOp(target, 0))
		w.runUntil(healedAt)
		isObserverReachable := func(peer storageapi.PeerStatus) bool { return peer.Node == string(observer.ID) && peer.Reachable }
		for w.now < healedAt+promisedLag && !slices.ContainsFunc(origin.process.machine.Status().Peers, isObserverReachable) {
			w.runUntil(w.now + time.Millisecond)
		}
		origin.process.submitCounterReset(t, w.createOp(target, 0))
		for deadline := w.now + time.Second; w.now < deadline; w.runUntil(w.now + time.Millisecond) {
			if total := observer.getTotal(target); total < 0 {
				violation = fmt.Errorf("total = %d, expected at least 0", total)
			}
		}
	})
	assertion.RequireNoError(t, err)
	assertion.ExpectFailure(t, violation)
}
