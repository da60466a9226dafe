package simulation

import (
	"bytes"
	"slices"
	"strings"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// settlingTime separates the faults of a single-fault scenario.
const settlingTime = 4 * time.Second

func (w *world) startFaults() {
	w.repeat(5*time.Second, w.changeClock)
	w.repeat(time.Second, w.takeBackup)
	if w.scenario.isSingleFault {
		w.schedule(2*time.Second, w.injectSingleFault)
	} else {
		w.startRandomFaults()
	}
	if w.scenario.hasMembership {
		w.repeat(drawFrom(w, time.Second, 4*time.Second), w.changeMembership)
	}
}

// startRandomFaults enables a random subset of the faults, so that rare ones also run without the frequent ones.
func (w *world) startRandomFaults() {
	disabledShare := drawFrom(w, 0.3, 0.6, 0.85)
	faults := slices.DeleteFunc([]func(){
		w.crashNode, w.pauseNode, w.loseData, w.loseData, w.loseAllPower, w.failDisk, w.slowDisk,
		w.splitNetwork, w.splitNetwork, w.degradeNetwork, w.changeCatalog, w.stallCalls, w.stallStore,
	}, func(func()) bool { return w.drawBool(disabledShare) })
	faults = append(faults, drawFrom(w, w.crashNode, w.loseData, w.splitNetwork, w.stallCalls))
	w.repeat(w.scenario.faultInterval, func() { drawFrom(w, faults...)() })
}

func (w *world) injectSingleFault() {
	if w.isHealed {
		return
	}
	node, outage := drawFrom(w, w.nodes...), w.drawOutage()
	switch w.random.IntN(4) {
	case 0:
		w.stopNode(node, w.drawBool(0.5), outage)
	case 1:
		w.pause(node, outage)
	case 2:
		w.damageDisk(node, outage)
	case 3:
		w.history.splitStart, w.history.splitEnd = w.now, w.getOutageEnd(outage)
		if w.drawBool(0.5) {
			w.cutPower(node.region, min(outage, time.Second))
		}
		w.block(outage, func(from, to endpoint) bool { return (from.region == node.region) != (to.region == node.region) })
	}
	w.schedule(outage+settlingTime, w.injectSingleFault)
}

func (w *world) drawOutage() time.Duration {
	return w.drawDuration(drawFrom(w, 50*time.Millisecond, time.Second, 4*time.Second, 12*time.Second))
}

// undoAfter ends a fault, unless the heal has done so.
func (w *world) undoAfter(outage time.Duration, undo func()) {
	w.schedule(outage, func() {
		if !w.isHealed {
			undo()
		}
	})
}

func (w *world) stopNode(node *node, losesPower bool, outage time.Duration) {
	if node.process != nil {
		w.record("crash", node.ID, "for", outage)
		node.process = nil
		w.undoAfter(outage, node.start)
	}
	if losesPower {
		node.disk.losePower()
	}
}

func (w *world) crashNode() { w.stopNode(drawFrom(w, w.nodes...), w.drawBool(0.5), w.drawOutage()) }

func (w *world) loseAllPower() { w.cutPower(w.random.IntN(2*regionCount), w.drawOutage()) }

// cutPower stops one region, or the whole cluster if there is no such region.
func (w *world) cutPower(region int, outage time.Duration) {
	w.record("power loss", "region", region)
	for _, node := range w.nodes {
		if node.region == region || region >= regionCount {
			w.stopNode(node, true, w.drawDuration(outage))
		}
	}
}

func (w *world) pauseNode() { w.pause(drawFrom(w, w.nodes...), w.drawOutage()) }

func (w *world) pause(node *node, outage time.Duration) {
	if node.isRunning() {
		w.record("pause", node.ID, "for", outage)
		node.process.pausedUntil = w.getOutageEnd(outage)
	}
}

func (w *world) failDisk() { drawFrom(w, w.nodes...).disk.faultCountdown = 1 + w.random.IntN(12) }

func (w *world) slowDisk() {
	node := drawFrom(w, w.nodes...)
	w.record("slow disk", node.ID)
	node.hasSlowDisk = true
	w.undoAfter(w.drawOutage(), func() { node.hasSlowDisk = false })
}

// stallCalls stops a node's fetches, downloads and metadata updates while its messages still flow.
func (w *world) stallCalls() {
	node := drawFrom(w, w.nodes...)
	node.callsStalledUntil = w.getOutageEnd(w.drawOutage())
	w.record("stalled calls", node.ID, "until", node.callsStalledUntil)
}

func (w *world) stallStore() {
	node := drawFrom(w, w.nodes...)
	node.storeStalledUntil = w.getOutageEnd(w.drawOutage())
	w.record("stalled store", node.ID, "until", node.storeStalledUntil)
}

func (w *world) getOutageEnd(outage time.Duration) time.Duration {
	return min(w.now+outage, startupDuration+w.scenario.duration)
}

func (w *world) takeBackup() {
	node := drawFrom(w, w.nodes...)
	w.record("backup", node.ID)
	node.backup = node.disk.clone()
}

func (w *world) loseData() { w.damageDisk(drawFrom(w, w.nodes...), w.drawOutage()) }

// damageDisk restarts a node on an old, corrupt or empty disk.
func (w *world) damageDisk(node *node, outage time.Duration) {
	if w.recovering != nil && w.recovering != node {
		return
	}
	w.stopNode(node, true, outage)
	w.recovering = node
	names := slices.DeleteFunc(node.disk.listFiles(), func(name string) bool {
		return strings.Contains(name, "corrupt") || len(node.disk.files[name].data) == 0
	})
	switch {
	case node.backup != nil && w.drawBool(0.6):
		w.record("old disk", node.ID)
		if w.canReactivatePair(node) {
			w.record("reactivated pair", node.ID)
			w.hasReactivatedPair = true
		}
		node.disk = node.backup
	case len(names) > 0 && w.drawBool(0.5):
		name := drawFrom(w, names...)
		w.record("corrupt disk", node.ID, name)
		file := node.disk.files[name]
		file.data[w.random.IntN(len(file.data))] ^= 1 << w.random.IntN(8)
		file.durable, file.isCorrupt, node.disk.isDamaged = bytes.Clone(file.data), true, true
	default:
		w.record("empty disk", node.ID)
		node.disk, node.erasedAt = newDisk(node), w.now
	}
	node.backup = nil
}

// canReactivatePair reports whether both members of a retired pair would consider it active if restored went back
// to its backup's map.
func (w *world) canReactivatePair(restored *node) bool {
	oldMap := restored.backup.metadata.shardMap
	if oldMap == nil {
		return false
	}
	for index, replicas := range oldMap.Shards {
		for _, pair := range replicas.ActivePairs() {
			isActiveIn := func(shardMap *shardmap.Map) bool {
				return shardMap != nil && slices.Contains(shardMap.Shards[index].ActivePairs(), pair)
			}
			for side, member := range pair {
				partner := w.findNode(pair[1-side].Node)
				if member.Node == restored.ID && isActiveIn(partner.disk.metadata.shardMap) && !isActiveIn(w.controller.shardMap) {
					return true
				}
			}
		}
	}
	return false
}

// splitNetwork cuts off a region or a node, separates all regions, or drops random links, in one or both directions.
func (w *world) splitNetwork() {
	chosen, linkSeed := drawFrom(w, w.nodes...).endpoint, w.random.Uint64()
	isCut := drawFrom(w,
		func(from, to endpoint) bool { return from.region == chosen.region && to.region != chosen.region },
		func(from, to endpoint) bool {
			return from.region == chosen.region && to.region == (chosen.region+1)%regionCount
		},
		func(from, to endpoint) bool { return from.region != to.region },
		func(from, _ endpoint) bool { return from == chosen },
		func(from, to endpoint) bool { return linkSeed>>from.index&1 > linkSeed>>to.index&1 },
		func(from, to endpoint) bool { return linkSeed*uint64(1+from.index*maxEndpoints+to.index)>>62 == 0 },
	)
	isOneWay := w.drawBool(0.3)
	w.block(w.drawOutage(), func(from, to endpoint) bool { return isCut(from, to) || !isOneWay && isCut(to, from) })
}

func (w *world) block(outage time.Duration, isBlocked func(from, to endpoint) bool) {
	endpoints := []endpoint{w.controller.endpoint}
	for _, node := range w.nodes {
		endpoints = append(endpoints, node.endpoint)
	}
	var directions [][2]int
	for _, from := range endpoints {
		for _, to := range endpoints {
			if from != to && isBlocked(from, to) {
				directions = append(directions, [2]int{from.index, to.index})
			}
		}
	}
	addToCounts := func(amount int) {
		for _, direction := range directions {
			w.network.blockCounts[direction[0]][direction[1]] += amount
		}
	}
	w.record("split", "for", outage, directions)
	addToCounts(1)
	w.undoAfter(outage, func() { addToCounts(-1) })
}

func (w *world) degradeNetwork() {
	w.network.faultRate = drawFrom(w, 0.02, 0.15)
	w.record("lossy network", w.network.faultRate)
	w.undoAfter(w.drawOutage(), func() { w.network.faultRate = 0 })
}

func (w *world) changeClock() {
	node := drawFrom(w, w.scenario.wrongClockNode, drawFrom(w, w.nodes...))
	node.clockOffset = w.drawSkew()
	if node == w.scenario.wrongClockNode {
		node.clockOffset += drawFrom(w, -5*time.Hour, 0, 5*time.Hour)
	}
	w.record("clock change", node.ID, node.clockOffset)
}

// heal ends every fault except wrong clocks, and stops the workload.
func (w *world) heal() {
	w.record("heal")
	w.isHealed = true
	w.network.blockCounts, w.network.faultRate = [maxEndpoints][maxEndpoints]int{}, 0
	for _, node := range w.nodes {
		node.disk.faultCountdown, node.hasSlowDisk = 0, false
		node.start()
	}
}
