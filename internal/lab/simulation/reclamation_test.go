package simulation

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/mutation"
)

// TestReclamationWaitsForTheBacklog logs one op on both sides of a split. One replica then hears its peers but cannot fetch their copy.
// Its old proof delays the promises only by MaxOpIDAhead, which no random run outlasts. After that it must still keep the op's identity.
func TestReclamationWaitsForTheBacklog(t *testing.T) {
	runScript(t, func(w *world) {
		behind, _, _, _ := w.startOneShard(10 * time.Second)
		w.runUntil(settlingTime)
		w.isolateRegion(behind.region)
		resent := w.createOp(w.history.entities[0], 0)
		for _, origin := range []*node{behind, w.findNode("b0")} {
			w.submitAndWait(origin, 0, resent)
			w.runUntil(w.now + time.Second)
		}
		if len(resent.copies) != 2 {
			w.failf("scenario", "op %d has %d copies, expected 2", resent.index, len(resent.copies))
		}
		behind.callsStalledUntil = w.now + api.MaxOpIDAhead + time.Minute
		w.heal()
		w.runUntil(behind.callsStalledUntil)
	})
}

func TestReclamationOnATimerIsCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("compiles the simulation")
	}
	bug := mutation.NewBug("reclaim on a timer", "replication/reclaim.go", "link.synchronizedAsOf < state.roundStartedAt", "false")
	bug.ExpectSimulationFailure(t, "./internal/lab/simulation", "TestReclamationWaitsForTheBacklog", 1, `seed \d+ at \S+ counter violated`)
}
