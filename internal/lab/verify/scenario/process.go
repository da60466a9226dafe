package scenario

import (
	"time"

	"github.com/feeddb/feeddb/internal/lab/verify/history"
	"github.com/feeddb/feeddb/internal/lab/verify/traffic"
)

func killNode(d *driver) { killAndRestart(d, d.pickNode(anyRegion, roleStorage).ID) }

func killLeader(d *driver) { killAndRestart(d, d.members.Leader) }

func killAndRestart(d *driver, id string) {
	d.killNodes(expectOneNodeAway(), id)
	d.sleepPastStalenessBound()
	d.restartNodes(expectCurrent(), id)
	d.sleepBetween(2, 4)
}

func killRegion(d *driver) {
	region := d.shuffleRegions()[0]
	d.killNodes(expectAvailableOutside(region), d.listNodes(region, anyRole)...)
	d.sleepPastStalenessBound()
}

func killAllNodes(d *driver) {
	d.killNodes(history.Expectation{}, d.listNodes(anyRegion, anyRole)...)
	d.sleepBetween(0, 1)
}

// crashRepeatedly restarts storage nodes while they and others are still recovering.
func crashRepeatedly(d *driver) {
	ids := []string{d.pickNode(anyRegion, roleStorage).ID, d.pickNode(anyRegion, roleStorage).ID, d.members.Leader}
	for range 8 {
		d.restartNodes(expectAnswers(), traffic.PickElement(d.random, ids))
		d.sleepBetween(0, 1.2)
	}
}

func pauseNode(d *driver) {
	pauseAndResume(d, d.pickNode(anyRegion, roleStorage).ID, expectOneNodeAway(), expectAvailable())
}

func pauseRouter(d *driver) {
	node := d.pickNode(anyRegion, roleRouter)
	pauseAndResume(d, node.ID, expectCurrentOutside(node.Region), expectCurrent())
}

func pauseAndResume(d *driver, id string, whilePaused, afterwards history.Expectation) {
	d.controlNodes("pause", d.Cluster.Pause, whilePaused, id)
	d.sleepPastStalenessBound()
	d.controlNodes("resume", d.Cluster.Resume, history.Expectation{Answering: whilePaused.Answering}, id)
	d.applyStep("resumed "+id, afterwards, func() error { return nil })
	d.sleepBetween(2, 3)
}

// jumpClock moves one node's clock by hours in both directions, and starts the node with a wrong clock.
func jumpClock(d *driver) {
	offset := time.Duration(1+d.random.IntN(48)) * traffic.PickElement(d.random, []time.Duration{time.Hour, -time.Hour})
	d.setClock(d.pickNode(anyRegion, roleRouter).ID, offset, expectCurrent())
	d.sleepBetween(2.5, 3.5)
	id := d.pickNode(anyRegion, roleStorage).ID
	for range 20 { // Only the reads just after a jump show whether it is outvoted at once.
		d.setClock(id, traffic.PickElement(d.random, []time.Duration{offset, -offset, 0}), expectCurrent())
		d.sleepBetween(0.1, 0.3)
	}
	for _, next := range []time.Duration{offset, -offset} {
		d.setClock(id, next, expectCurrent())
		d.sleepBetween(3, 6)
	}
	d.restartNodes(expectCurrent(), id)
	d.sleepBetween(3, 4)
	d.setClock(id, 0, expectCurrent())
}
