package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

const (
	shortRetryWindow = 6 * time.Second
	diskAbsence      = 10 * shortRetryWindow
)

// restartOnDisk crashes target and starts it on replacement. It returns the disk that target had.
func (w *world) restartOnDisk(target *node, replacement *disk) (previous *disk) {
	w.stopNode(target, true, time.Hour)
	previous, target.disk = target.disk, replacement
	target.start()
	return previous
}

func (n *node) getTotal(target *entity) int64 {
	return n.process.store.shards[target.shard].Entity(0, target.id).Total(counterField)
}

func crossesRegion0(from, to endpoint) bool { return (from.region == 0) != (to.region == 0) }

// startLayout starts a shard on full and log in region 0, which has two spare nodes, and on the other regions.
func (w *world) startLayout(regionCount int, hasLogReplicas bool, retryWindow time.Duration) (active, spare [2]*node) {
	w.scenario = scenario{shardCount: 1, retryWindow: retryWindow, segmentSize: 300, fetchSize: 200}
	addPair := func(region, firstIndex int) [2]*node {
		if hasLogReplicas {
			return [2]*node{w.addNode(region, firstIndex), w.addNode(region, firstIndex+1)}
		}
		return [2]*node{w.addNode(region, firstIndex), {}}
	}
	active, spare = addPair(0, 0), addPair(0, 2)
	layout := shardmap.Replicas{Full: []shardmap.NodeID{active[0].ID}, Log: []shardmap.NodeID{active[1].ID}}
	for region := 1; region < regionCount; region++ {
		pair := addPair(region, 0)
		layout.Full, layout.Log = append(layout.Full, pair[0].ID), append(layout.Log, pair[1].ID)
	}
	firstMap := &shardmap.Map{Epoch: 1, Shards: []shardmap.Replicas{layout}}
	for _, member := range w.nodes {
		firstMap.Nodes = append(firstMap.Nodes, shardmap.Node{ID: member.ID})
	}
	w.startCluster(firstMap)
	w.writeOps(active[0])
	return active, spare
}

// createDivergedDisk returns a disk of origin with the only copy of an entry of increment. The op was resent
// to another region, and origin has since run on another disk for diskAbsence.
func (w *world) createDivergedDisk(origin *node) (diverged *disk, increment *op) {
	w.block(2*writeTimeout, func(from, to endpoint) bool { return from == origin.endpoint || to == origin.endpoint })
	increment = w.createOp(w.history.addEntity(), 0)
	w.submitAndWait(origin, 0, increment)
	diverged = w.restartOnDisk(origin, newDisk(origin))
	w.submitAndRequireAcknowledgement(w.findNode("b0"), 0, increment)
	w.runUntil(w.now + diskAbsence)
	w.writeOps(origin) // A checkpoint then saves the horizons.
	w.runUntil(w.now + maxCheckpointInterval)
	w.awaitConvergence()
	return diverged, increment
}

func TestDivergedDiskRepeatsNoIncrement(t *testing.T) {
	for name, afterReturn := range map[string]func(w *world, full, log *node){
		"no other fault": func(*world, *node, *node) {},
		"all nodes restart": func(w *world, _, _ *node) {
			for _, member := range w.nodes {
				w.restartOnDisk(member, member.disk)
			}
		},
		"second restart in a split": func(w *world, full, _ *node) {
			w.block(2*settlingTime, crossesRegion0)
			w.runUntil(w.now + settlingTime)
			w.restartOnDisk(full, full.disk)
		},
		"log replica restarts in a split, then the full replica": func(w *world, full, log *node) {
			w.block(2*settlingTime, crossesRegion0)
			w.restartOnDisk(log, log.disk)
			w.runUntil(w.now + settlingTime)
			w.restartOnDisk(full, full.disk)
		},
		"log replica starts late in a split": func(w *world, full, log *node) {
			w.block(4*settlingTime, crossesRegion0)
			w.stopNode(log, true, settlingTime)
			w.runUntil(w.now + 3*settlingTime)
			w.submitAndWait(full, 0, w.createOp(w.history.entities[0], 0))
		},
		"restart during the handoff": func(w *world, full, _ *node) {
			full.callsStalledUntil = w.now + settlingTime
			w.runUntil(full.callsStalledUntil)
			w.restartOnDisk(full, full.disk)
		},
	} {
		for regionCount, retryWindows := range map[int][]time.Duration{2: {shortRetryWindow, 10 * diskAbsence}, 3: {shortRetryWindow}} {
			for _, retryWindow := range retryWindows {
				t.Run(fmt.Sprintf("%s/%d regions/retry window %v", name, regionCount, retryWindow), func(t *testing.T) {
					runScript(t, func(w *world) {
						pair, _ := w.startLayout(regionCount, true, retryWindow)
						diverged, increment := w.createDivergedDisk(pair[0])
						w.restartOnDisk(pair[0], diverged)
						afterReturn(w, pair[0], pair[1])
						w.runUntil(w.now + convergenceTimeout)
						w.awaitConvergence()
						if isExpired := retryWindow < diskAbsence; increment.isUnmerged != isExpired {
							w.failf("durability", "op %d: expired=%t, in a file=%t", increment.index, isExpired, increment.isUnmerged)
						}
						w.submitAndRequireAcknowledgement(pair[0], 0, w.createOp(increment.entity, 0))
					})
				})
			}
		}
	}
}

func TestBackupBehindTheHorizonTakesWritesInASplit(t *testing.T) {
	for restoredIndex := range 2 {
		runScript(t, func(w *world) {
			pair, _ := w.startLayout(3, true, shortRetryWindow)
			backup := pair[restoredIndex].disk.clone()
			w.runUntil(w.now + diskAbsence)
			w.isolateRegion(0)
			w.restartOnDisk(pair[restoredIndex], backup)
			w.runUntil(w.now + 2*settlingTime)
			w.submitAndRequireAcknowledgement(pair[0], 0, w.createOp(w.history.entities[0], 0))
			w.healAndConverge()
		})
	}
}

func TestDiskFromBeforeItsShardLeftAndReturnedServesAgain(t *testing.T) {
	for name, testCase := range map[string]struct {
		regionCount    int
		hasLogReplicas bool
		stoppedNode    shardmap.NodeID
		outage         time.Duration
	}{
		"two regions":                         {2, true, "a2", 0},
		"the other full replica restarts":     {2, true, "b0", time.Second},
		"the only other member restarts":      {2, false, "b0", time.Second},
		"three regions, one of which is down": {3, true, "c0", time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(w *world) {
				active, spare := w.startLayout(testCase.regionCount, testCase.hasLogReplicas, time.Hour)
				restored, backup := active[0], active[0].disk.clone()
				for _, pair := range [][2]*node{spare, active} {
					w.beginMove(pair[0], pair[1])
					w.advanceMapUntil(isReclaiming)
					w.awaitConvergence()
				}
				w.stopNode(w.findNode(testCase.stoppedNode), true, testCase.outage)
				w.restartOnDisk(restored, backup)
				w.runUntil(w.now + convergenceTimeout)
				if len(restored.process.machine.Progress().Handoffs) > 0 {
					w.failf("convergence", "%s still waits for its handoff after %v", restored.ID, convergenceTimeout)
				}
				w.healAndConverge()
			})
		})
	}
}

// The op_id leaves the retry window while origin is cut off, so the horizon need not exceed the promise that its clock allows.
func TestDiskOfACutOffNodeRepeatsNoIncrement(t *testing.T) {
	const retryWindow, rejectStep = 80 * time.Minute, 10 * time.Minute
	runScript(t, func(w *world) {
		pair, _ := w.startLayout(2, true, retryWindow)
		origin := pair[0]
		w.runUntil(retryWindow + rejectStep - time.Minute)
		const isolation = rejectStep + 2*time.Minute
		healsAt := w.now + isolation
		w.block(isolation, func(from, to endpoint) bool { return from == origin.endpoint || to == origin.endpoint })
		increment := w.createOp(w.history.addEntity(), 0)
		increment.clockOffset = time.Minute/2 - retryWindow
		w.submitAndWait(origin, 0, increment)
		w.submitAndRequireAcknowledgement(w.findNode("b0"), 0, increment)
		w.runUntil(healsAt - time.Second)
		diverged := w.restartOnDisk(origin, newDisk(origin))
		w.runUntil(w.now + diskAbsence)
		w.restartOnDisk(origin, diverged)
		w.runUntil(w.now + convergenceTimeout)
		w.awaitConvergence()
	})
}

func TestEmptyLogReplicaRelaysNoDivergedEntry(t *testing.T) {
	const splitExtension = 11 * time.Minute
	runScript(t, func(w *world) {
		pair, _ := w.startLayout(3, true, shortRetryWindow)
		diverged, _ := w.createDivergedDisk(pair[0])
		w.block(4*settlingTime+splitExtension, crossesRegion0) // The op_id of written expires before the heal.
		w.restartOnDisk(pair[0], diverged)
		w.stopNode(pair[1], true, settlingTime)
		pair[1].disk = newDisk(pair[1])
		w.runUntil(w.now + 3*settlingTime)
		written := w.createOp(w.history.entities[0], 0)
		w.submitAndRequireAcknowledgement(pair[0], 0, written)
		w.runUntil(w.now + splitExtension + convergenceTimeout)
		w.awaitConvergence()
		if written.isUnmerged {
			w.failf("durability", "op %d was acknowledged in the split, and is only in a file", written.index)
		}
	})
}

func TestRestartBesideAnEmptyLogReplicaCausesNoHandoff(t *testing.T) {
	runScript(t, func(w *world) {
		pair, _ := w.startLayout(3, true, shortRetryWindow)
		w.runUntil(w.now + diskAbsence)
		w.block(4*settlingTime, crossesRegion0)
		w.restartOnDisk(pair[0], pair[0].disk)
		w.restartOnDisk(pair[1], newDisk(pair[1]))
		w.runUntil(w.now + 3*settlingTime)
		w.submitAndRequireAcknowledgement(pair[0], 0, w.createOp(w.history.entities[0], 0))
		writtenAt := wallClockStart.Add(w.now)
		for deadline := w.now + diskAbsence; w.now < deadline; w.runUntil(w.now + 10*time.Millisecond) {
			if coverage := pair[0].process.getCoverage(); !coverage.Serving.Contains(0) {
				w.failf("availability", "%s has dropped its replica", pair[0].ID)
			}
		}
		if horizon := pair[0].process.store.Horizon(0); horizon.Before(writtenAt) {
			w.failf("reclamation", "the horizon is %v, expected at least %v", horizon, writtenAt)
		}
	})
}
