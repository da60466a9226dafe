package simulation

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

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

func TestKnownIssueRestartOfAPartnerBlocksARebuild(t *testing.T) {
	var violation error
	_, err := runWorld(1, nil, func(w *world) {
		dead, log, nextFull, nextLog := w.startOneShard(time.Hour)
		w.writeOps(dead)
		w.stopNode(dead, true, time.Hour)
		w.restartOnDisk(log, log.disk)
		next := *w.controller.shardMap
		next.Epoch, next.Nodes = next.Epoch+1, slices.Clone(next.Nodes)
		next.Nodes[dead.index].IsDead = true
		w.commitMap(&next)
		w.beginMove(nextFull, nextLog)
		w.advanceMapUntil(func(layout *shardmap.Map) bool { return layout.Shards[0].Next == nil })
		deadline := w.now + 2*promisedLag
		w.advanceMapUntil(func(*shardmap.Map) bool { return w.now > deadline })
		if retired := w.controller.shardMap.Shards[0].Retired; len(retired) > 0 {
			violation = fmt.Errorf("the rebuild of %s still waits for the pairs %v", dead.ID, retired)
		}
	})
	assertion.RequireNoError(t, err)
	assertion.ExpectFailure(t, violation)
}

func TestKnownIssueLogReplicaOnAnOldDiskTakesADivergedEntry(t *testing.T) {
	_, violation := runWorld(1, nil, func(w *world) {
		pair, _ := w.startLayout(3, true, shortRetryWindow)
		logBackup := pair[1].disk.clone()
		w.runUntil(w.now + diskAbsence)
		diverged, _ := w.createDivergedDisk(pair[0])
		w.block(4*settlingTime, crossesRegion0)
		w.restartOnDisk(pair[0], diverged)
		w.restartOnDisk(pair[1], logBackup)
		w.runUntil(w.now + 3*settlingTime)
		w.submitAndWait(pair[0], 0, w.createOp(w.history.entities[0], 0))
		w.runUntil(w.now + convergenceTimeout)
		w.awaitConvergence()
	})
	if violation != nil && !strings.Contains(violation.Error(), "counter violated") {
		t.Fatal(violation)
	}
	assertion.ExpectFailure(t, violation)
}
