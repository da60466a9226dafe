package scenario

import (
	"fmt"
	"time"

	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
	"github.com/feeddb/feeddb/internal/lab/verify/traffic"
	"github.com/feeddb/feeddb/internal/rpc/fault"
)

const copyTimeout = 5 * time.Second

// saveDisk copies a node's directory while its process is paused, as a snapshot of the volume would.
func (d *driver) saveDisk(node localcluster.Node) {
	d.controlNodes("pause, to copy the directory of", d.Cluster.Pause, expectCurrent(), node.ID)
	d.sleep(50 * time.Millisecond) // System calls in progress finish after SIGSTOP.
	d.attempt(func() error {
		return traffic.PollUntilSuccess(d.ctx, copyTimeout, func() error { return saveDirectory(node.DataDirectory) })
	})
	d.controlNodes("resume", d.Cluster.Resume, expectAvailable(), node.ID)
}

// damageDisk kills a node whose disk has been saved, and damages its directory.
func (d *driver) damageDisk(node localcluster.Node, kind damage, expectation history.Expectation) {
	d.killNodes(expectation, node.ID)
	seed := d.random.Uint64()
	d.applyStep(kind.description+" of "+node.ID, expectation, func() error { return kind.apply(node.DataDirectory, seed) })
}

func restartOnDamagedDisk(d *driver, kind damage) {
	node := d.pickNode(anyRegion, traffic.PickElement(d.random, []string{roleStorage, roleVoter}))
	d.saveDisk(node)
	d.sleepBetween(2, 6)
	d.damageDisk(node, kind, expectCurrent())
	d.restartNodes(expectCurrent(), node.ID)
	d.sleepBetween(3, 4)
}

// catchUpSlowly starts a node on an old, slow disk while its region's routers can reach no other replica.
// Its shards must be missing, and not merely stale, until it has caught up.
func catchUpSlowly(d *driver) {
	node := d.pickNode(anyRegion, roleStorage)
	var partitions []fault.Partition
	for _, router := range d.listNodes(node.Region, roleRouter) {
		for _, region := range removeElement(allRegions, node.Region) {
			partitions = append(partitions, fault.Partition{From: router, To: region})
		}
	}
	d.saveDisk(node)
	d.setPartitions(expectCurrent(), partitions...)
	d.sleepPastStalenessBound()
	expectation := history.Expectation{Answering: allRegions, CaughtUp: allRegions}
	d.damageDisk(node, oldDisk, expectation)
	d.setDisk(node.ID, fault.Disk{SyncDelay: 200 * time.Millisecond}, expectation)
	d.restartNodes(expectation, node.ID)
	d.sleepPastStalenessBound()
}

func (d *driver) setDisk(id string, disk fault.Disk, expectation history.Expectation) {
	d.applyStep(fmt.Sprintf("set the disk of %s to %+v", id, disk), expectation, func() error { return d.Cluster.SetDisk(id, disk) })
}

// failDisk ends with the loss of the failing disk, so that an acknowledgement that relied on it alone is detected.
func failDisk(d *driver) {
	node := d.pickNode(anyRegion, roleStorage)
	disk := traffic.PickElement(d.random, []fault.Disk{{Full: true}, {FailSync: true}, {SyncDelay: 2 * time.Second}})
	d.saveDisk(node)
	d.mayExit[node.ID] = true
	expectation := expectAvailable()
	if disk.SyncDelay > 0 { // A write that waits for the slow disk can time out.
		expectation.Writable = nil
	}
	d.setDisk(node.ID, disk, expectation)
	d.sleepPastStalenessBound()
	if d.random.IntN(2) == 0 {
		d.damageDisk(node, oldDisk, expectAnswers())
	}
}

// loseUnreplicatedDisk empties a node that routers could reach and other storage nodes could not.
// Whatever it acknowledged in that time is lost.
func loseUnreplicatedDisk(d *driver) {
	node := d.pickNode(anyRegion, roleStorage)
	var partitions []fault.Partition
	for _, peer := range removeElement(d.listNodes(anyRegion, roleStorage), node.ID) {
		partitions = append(partitions, fault.Partition{From: node.ID, To: peer})
	}
	d.setPartitions(expectAnswers(), partitions...)
	d.sleepBetween(3, 8)
	d.damageDisk(node, emptyDisk, expectAnswers())
}

// loseDiskInSplit leaves log replicas with the only copy of writes that a cut-off region acknowledged.
func loseDiskInSplit(d *driver) {
	node := d.pickNode(anyRegion, roleStorage)
	expectation := expectAvailableOutside(node.Region)
	expectation.Answering = allRegions
	d.saveDisk(node)
	d.isolateRegion(node.Region)
	d.sleepBetween(4, 7)
	d.damageDisk(node, traffic.PickElement(d.random, allDamages), expectation)
	if d.random.IntN(2) == 0 {
		d.restartNodes(expectation, node.ID)
	} else {
		d.setPartitions(expectAnswers())
	}
	d.sleepBetween(4, 6)
}

// rollBackVoter lets two regions commit schema changes and writes, rolls back the voters of one, and joins it with the
// third region, which has seen none of them. If the old disk votes, the schema forks. If it counts as synchronized,
// answers are silently behind.
func rollBackVoter(d *driver) {
	d.waitUntilSettled()
	regions := d.shuffleRegions()
	damaged := d.pickNode(regions[0], roleVoter)
	ids := d.listNodes(regions[0], roleVoter)
	var voters []localcluster.Node
	for _, id := range ids {
		node, _ := d.Cluster.FindNode(id)
		voters = append(voters, node)
		d.saveDisk(node)
	}
	d.isolateRegion(regions[1])
	d.sleepBetween(6, 8)
	for _, voter := range voters {
		kind := oldMetadata // Only one node may lose entries.
		if voter.ID == damaged.ID {
			kind = oldDisk
		}
		d.damageDisk(voter, kind, expectAnswers())
	}
	d.setPartitions(expectAnswers(), fault.Partition{From: regions[2]})
	d.restartNodes(history.Expectation{Answering: allRegions, NoLeader: allRegions}, ids...)
	d.sleepPastStalenessBound()
}
