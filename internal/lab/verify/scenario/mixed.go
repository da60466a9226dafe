package scenario

import (
	"slices"

	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/verify/traffic"
	"github.com/feeddb/feeddb/internal/rpc/fault"
)

const mixedStepCount = 14

// mixFaults overlaps kills, pauses and partitions of any number of storage nodes with the loss of one disk.
func mixFaults(d *driver) {
	damaged, damageStep := d.pickNode(anyRegion, roleStorage), d.random.IntN(mixedStepCount)
	d.saveDisk(damaged)
	for step := range mixedStepCount {
		switch {
		case step == damageStep:
			d.damageDisk(damaged, traffic.PickElement(d.random, allDamages), expectAnswers())
			d.restartNodes(expectAnswers(), damaged.ID)
		case d.random.IntN(3) == 0:
			d.setPartitions(expectAnswers(), d.generatePartitions()...)
		default:
			d.changeProcessState(d.pickNode(anyRegion, roleStorage))
		}
		d.sleepBetween(0, 2.5)
	}
	for _, node := range d.Cluster.Nodes() {
		if node.State == localcluster.StatePaused {
			d.changeProcessState(node)
		}
	}
}

// changeProcessState kills or pauses a running node, and undoes that for any other.
func (d *driver) changeProcessState(node localcluster.Node) {
	switch isKill := d.random.IntN(2) == 0; {
	case node.State == localcluster.StatePaused:
		d.controlNodes("resume", d.Cluster.Resume, expectAnswers(), node.ID)
	case node.State == localcluster.StateExited:
		d.restartNodes(expectAnswers(), node.ID)
	case isKill:
		d.killNodes(expectAnswers(), node.ID)
	default:
		d.controlNodes("pause", d.Cluster.Pause, expectAnswers(), node.ID)
	}
}

// generatePartitions returns up to three partitions between regions or nodes.
func (d *driver) generatePartitions() (partitions []fault.Partition) {
	for range d.random.IntN(4) {
		regions := d.shuffleRegions()
		partitions = append(partitions, fault.Partition{
			From:   traffic.PickElement(d.random, []string{regions[0], d.pickNode(regions[0], anyRole).ID}),
			To:     traffic.PickElement(d.random, slices.Concat(regions[1:], []string{""})),
			OneWay: d.random.IntN(3) == 0,
		})
	}
	return partitions
}
