package simulation

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/lab/mutation"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

func TestCounterSetFollowsTheBacklogOfAnOutage(t *testing.T) {
	for _, outage := range []time.Duration{4 * time.Second, 12 * time.Second, 5 * time.Minute} {
		if err := resetCounterAfterOutage(t, outage, 1); err != nil {
			t.Errorf("outage of %v: %v", outage, err)
		}
	}
}

// A fetch returns 200 bytes here, so 100 entries are a long backlog.
func TestKnownIssueCounterSetPrecedesALongBacklog(t *testing.T) {
	assertion.ExpectFailure(t, resetCounterAfterOutage(t, 12*time.Second, 100))
}

// resetCounterAfterOutage returns an error if a replica that has missed incrementCount increments reads below 0 after a set that cancels them.
func resetCounterAfterOutage(t *testing.T, outage time.Duration, incrementCount int) (violation error) {
	_, err := runWorld(1, nil, func(w *world) {
		origin, _, _, _ := w.startOneShard(time.Hour)
		observer, target := w.findNode("b0"), w.history.entities[0]
		w.runUntil(settlingTime)
		healedAt := w.now + outage
		w.block(outage, func(from, to endpoint) bool { return from == observer.endpoint || to == observer.endpoint })
		increments := make([]*op, incrementCount)
		for index := range increments {
			increments[index] = w.createOp(target, 0)
		}
		w.submitAndRequireAcknowledgement(w.findNode("c0"), 0, increments...)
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
	return violation
}

// counterSetRun holds the parameters of runCounterSets.
type counterSetRun struct {
	fetchSizes []int
	duration   time.Duration
	// isolationTime, if set, replaces each cut of up to 4 s with the isolation of one replica for that time.
	isolationTime time.Duration
	// maxCheckedLag is the staleness up to which a replica may not read below 0.
	maxCheckedLag time.Duration
}

// runCounterSets sends positive increments and sets to 0 through all regions, while messages are lost and links are cut.
func (w *world) runCounterSets(t *testing.T, run counterSetRun) {
	w.scenario = scenario{shardCount: 1, retryWindow: time.Hour, segmentSize: 20000, fetchSize: drawFrom(w, run.fetchSizes...)}
	replicas, layout := []*node{w.addNode(0, 0), w.addNode(1, 0), w.addNode(2, 0)}, &shardmap.Map{Epoch: 1, Shards: make([]shardmap.Replicas, 1)}
	for _, replica := range replicas {
		layout.Nodes = append(layout.Nodes, shardmap.Node{ID: replica.ID})
		layout.Shards[0].Full, layout.Shards[0].Log = append(layout.Shards[0].Full, replica.ID), append(layout.Shards[0].Log, "")
	}
	w.startCluster(layout)
	first, target := replicas[0], w.history.entities[0]
	w.runUntil(settlingTime)
	w.network.faultRate = drawFrom(w, 0, 0.01, 0.05)
	setRate := drawFrom(w, 0.002, 0.02)
	for end, healedAt := w.now+run.duration, w.now; w.now < end; w.runUntil(w.now + time.Millisecond) {
		if w.now > healedAt && w.drawBool(0.001) {
			cut, other, outage := drawFrom(w, replicas...).endpoint, drawFrom(w, replicas...).endpoint, w.drawDuration(4*time.Second)
			if run.isolationTime > 0 {
				other, outage = cut, run.isolationTime
			}
			w.block(outage, func(from, to endpoint) bool {
				return to == cut && (from == other || other == cut) || from == cut && other == cut
			})
			healedAt = w.now + outage + time.Second
		}
		if origin := drawFrom(w, replicas...).process; w.drawBool(0.05) {
			origin.run(func() { origin.submitOps([]*op{w.createOp(target, 0)}, w.now) })
		} else if w.drawBool(setRate) {
			origin.submitCounterReset(t, w.createOp(target, 0))
		}
		for _, replica := range replicas {
			isChecked := replica.process.freshness.Evaluate(replica.process.getUptime()).MaxLag <= run.maxCheckedLag
			if total := replica.getTotal(target); total < 0 && isChecked {
				w.failf("counter", "total = %d on %s, expected at least 0", total, replica.ID)
			}
		}
	}
	w.network.faultRate = 0
	w.runUntil(w.now + convergenceTimeout)
	for _, replica := range replicas {
		if !replica.process.store.Applied(0).Covers(first.process.store.Applied(0)) || replica.getTotal(target) != first.getTotal(target) {
			w.failf("convergence", "total = %d on %s, expected %d", replica.getTotal(target), replica.ID, first.getTotal(target))
		}
	}
}

var briefOutageRun = counterSetRun{fetchSizes: []int{2000, 1 << 20}, duration: 10 * time.Second, maxCheckedLag: replication.StaleAfter}

func TestCounterSetsFollowTheirIncrementsUnderFaults(t *testing.T) {
	runCounterSetSeeds(t, *seedCount/10, briefOutageRun)
}

// In this seed b0 is cut off from c0, and a0 relays a set of c0 before it has committed it.
func TestRelayedCounterSetWaitsForTheReportOfItsRelay(t *testing.T) {
	_, err := runWorld(102, nil, func(w *world) { w.runCounterSets(t, briefOutageRun) })
	assertion.RequireNoError(t, err)
}

func TestCounterSetsFollowTheirIncrementsOnStaleReplicas(t *testing.T) {
	runCounterSetSeeds(t, *seedCount/50, counterSetRun{fetchSizes: []int{1 << 20}, duration: 20 * time.Second, isolationTime: 12 * time.Second, maxCheckedLag: math.MaxInt64})
}

func runCounterSetSeeds(t *testing.T, count uint64, run counterSetRun) {
	failureCount := 0
	for seed := *firstSeed; seed < *firstSeed+count && failureCount < *maxFailures; seed++ {
		if _, err := runWorld(seed, nil, func(w *world) { w.runCounterSets(t, run) }); err != nil {
			t.Error(err)
			failureCount++
		}
	}
}

func TestCounterSetWithoutAHoldIsCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("compiles the simulation")
	}
	bug := mutation.NewBug("apply a counter set before its increments", "replication/setorder.go", "set.hasTargets && len(set.targets) == 0", "true")
	bug.ExpectSimulationFailure(t, "./internal/lab/simulation", "TestCounterSetsFollowTheirIncrementsUnderFaults", 300, `seed \d+ at \S+ counter violated`)
}

func TestCounterSetWithoutAHoldOnAStaleReplicaIsCaught(t *testing.T) {
	if testing.Short() {
		t.Skip("compiles the simulation")
	}
	bug := mutation.NewBug("hold no set without a recent proof", "replication/setorder.go", "hasRecentProof || !q.hasLongBacklog", "hasRecentProof")
	bug.ExpectSimulationFailure(t, "./internal/lab/simulation", "TestCounterSetsFollowTheirIncrementsOnStaleReplicas", 3000, `seed \d+ at \S+ counter violated`)
}
