package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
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

func TestKnownIssueRestoredDiskRepeatsIncrement(t *testing.T) {
	const absence = time.Minute
	findViolation := func(retryWindow time.Duration) (violation error) {
		_, err := runWorld(1, nil, func(w *world) {
			origin, _, _, _ := w.startOneShard(retryWindow)
			peer := w.findNode("b0")
			w.runUntil(settlingTime)
			w.block(2*writeTimeout, func(from, to endpoint) bool { return from == origin.endpoint || to == origin.endpoint })
			increment := w.createOp(w.history.entities[0], 0)
			w.submitAndWait(origin, 0, increment)
			originalDisk := w.restartOnDisk(origin, newDisk(origin))
			w.submitAndRequireAcknowledgement(peer, 0, increment)
			w.runUntil(w.now + absence)
			w.awaitConvergence()

			w.restartOnDisk(origin, originalDisk)
			w.runUntil(w.now + convergenceTimeout)
			if total := peer.getTotal(increment.entity); total == 2*increment.amount {
				violation = fmt.Errorf("%s has the total %d after one increment of %d", peer.ID, total, increment.amount)
			} else {
				w.awaitConvergence()
			}
		})
		assertion.RequireNoError(t, err)
		return violation
	}
	assertion.RequireNoError(t, findViolation(10*absence))
	assertion.ExpectFailure(t, findViolation(absence/10))
}

func TestKnownIssueCurrentReplicaLacksWriteOfRemovedPair(t *testing.T) {
	var violation error
	runScript(t, func(w *world) {
		full, log, nextFull, nextLog := w.startOneShard(time.Hour)
		w.writeOps(full)
		fullBackup, logBackup := full.disk.clone(), log.disk.clone()
		w.beginMove(nextFull, nextLog)
		w.advanceMapUntil(isMoveFinished)

		isInPair := func(e endpoint) bool { return e == full.endpoint || e == log.endpoint }
		w.block(time.Hour, func(from, to endpoint) bool { return isInPair(from) != isInPair(to) })
		w.runUntil(w.now + settlingTime)
		w.restartOnDisk(full, fullBackup)
		w.restartOnDisk(log, logBackup)
		w.hasReactivatedPair = true
		w.runUntil(w.now + 2*settlingTime)
		written := w.createOp(w.history.entities[0], 0)
		w.submitAndWait(full, 0, written)
		w.runUntil(w.now + 2*promisedLag)

		coverage := nextFull.process.getCoverage()
		isCurrent := coverage.Serving.Contains(0) && !coverage.Stale.Contains(0)
		if written.token != 0 && isCurrent && !written.isIn(nextFull.process.store.Applied(0)) {
			violation = fmt.Errorf("%s is not stale, but lacks an op that was acknowledged %v ago", nextFull.ID, 2*promisedLag)
		}
	})
	assertion.ExpectFailure(t, violation)
}

func TestKnownIssueRestoredDiskNeverServesInTwoRegions(t *testing.T) {
	const timeout = 4 * convergenceTimeout
	findViolation := func(isBackupBeforeMoves bool) (violation error) {
		_, err := runWorld(1, nil, func(w *world) {
			w.scenario = scenario{shardCount: 1, retryWindow: time.Hour, segmentSize: 300, fetchSize: 200}
			restored, log, spareFull, spareLog := w.addNode(0, 0), w.addNode(0, 1), w.addNode(0, 2), w.addNode(0, 3)
			firstMap := &shardmap.Map{Epoch: 1, Shards: []shardmap.Replicas{{
				Full: []shardmap.NodeID{restored.ID, w.addNode(1, 0).ID}, Log: []shardmap.NodeID{log.ID, w.addNode(1, 1).ID},
			}}}
			for _, member := range w.nodes {
				firstMap.Nodes = append(firstMap.Nodes, shardmap.Node{ID: member.ID})
			}
			w.startCluster(firstMap)
			w.writeOps(restored)
			backup := restored.disk.clone()
			for _, pair := range [][2]*node{{spareFull, spareLog}, {restored, log}} {
				w.beginMove(pair[0], pair[1])
				w.advanceMapUntil(isReclaiming)
				w.awaitConvergence()
			}
			if !isBackupBeforeMoves {
				backup = restored.disk.clone()
			}

			w.restartOnDisk(restored, backup)
			w.runUntil(w.now + timeout)
			if coverage := restored.process.getCoverage(); !coverage.Serving.Contains(0) && len(restored.process.machine.Progress().Handoffs) > 0 {
				violation = fmt.Errorf("%s serves no shard and still waits for its handoff after %v", restored.ID, timeout)
			} else {
				w.awaitConvergence()
			}
		})
		assertion.RequireNoError(t, err)
		return violation
	}
	assertion.RequireNoError(t, findViolation(false))
	assertion.ExpectFailure(t, findViolation(true))
}
