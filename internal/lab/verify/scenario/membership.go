package scenario

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/verify/traffic"
	"github.com/feeddb/feeddb/internal/rpc/fault"
)

// RebuildTimeout is the --rebuild-timeout that the cluster must have. Only the "rebuild" scenarios keep a node down for longer.
const RebuildTimeout = 20 * time.Second

// minNodesForRebuild is the number of storage nodes with which a region has room for a dead node's shards.
const minNodesForRebuild = 3

func (d *driver) waitUntilSettled() {
	d.waitForMembers("no change of replicas in progress", func() bool { return d.members.Settled })
}

func (d *driver) hasState(id, state string) bool {
	return slices.ContainsFunc(d.members.Nodes, func(member api.Member) bool { return member.ID == id && member.State == state })
}

// requestMembershipChange adds or drains a node.
func (d *driver) requestMembershipChange(action, id string) {
	d.applyStep(action+" "+id, expectCurrent(), func() error {
		return traffic.PollUntilSuccess(d.ctx, d.Clients.RecoveryTimeout, func() error { return d.callMembershipChange(action, id) })
	})
}

func (d *driver) callMembershipChange(action, id string) error {
	return d.Connection.Call(d.ctx, http.MethodPost, "/v1/nodes/"+id+"/"+action, &api.MembershipChange{})
}

// changeMembership adds or drains a node, and may interrupt the move with a restart or a split.
func (d *driver) changeMembership(action, id string) {
	d.requestMembershipChange(action, id)
	d.sleepBetween(0, 1.5)
	switch d.random.IntN(3) {
	case 0:
		d.restartNodes(expectAvailable(), traffic.PickElement(d.random, []string{id, d.pickNode(anyRegion, roleStorage).ID}))
	case 1:
		d.setPartitions(expectAvailable(), fault.Partition{From: d.shuffleRegions()[0]})
		d.sleepBetween(3, 7)
		d.setPartitions(expectAvailable())
	}
	d.sleep(time.Second)
	d.waitUntilSettled()
	d.waitUntilReady()
}

// changeMembershipBesideDeadNode adds or drains a node, and kills another one just before or during the move.
func (d *driver) changeMembershipBesideDeadNode(action, id string) {
	killedNode := d.pickNode(anyRegion, roleStorage).ID
	for killedNode == id && id != "" { // Draining a dead node would give up its data.
		killedNode = d.pickNode(anyRegion, roleStorage).ID
	}
	steps := []func(){func() { d.killNodes(expectCurrent(), killedNode) }, func() { d.requestMembershipChange(action, id) }}
	for _, index := range d.random.Perm(len(steps)) {
		steps[index]()
		d.sleepBetween(0, 3)
	}
	d.sleepPastStalenessBound()
	d.restartNodes(expectCurrent(), killedNode)
	d.waitUntilSettled()
	d.waitUntilReady()
}

// exchangeNode adds a node to a region and then drains another one, each through change.
func exchangeNode(d *driver, change func(action, id string)) {
	d.waitUntilSettled()
	drained := d.pickNode(anyRegion, roleStorage)
	var added localcluster.Node
	d.attempt(func() (err error) {
		added, err = d.Cluster.AddNode(drained.Region, roleStorage)
		return err
	})
	change("add", added.ID)
	change("drain", drained.ID)
	d.waitForMembers("the removal of "+drained.ID, func() bool { return !slices.Contains(d.listNodes(anyRegion, anyRole), drained.ID) })
	d.controlNodes("kill the drained node", d.Cluster.Kill, expectAvailable(), drained.ID)
}

// rebuildDeadNode keeps a node down until its region has taken over its shards, and then returns it with its disk.
// The shards move back during the scenarios that follow.
func rebuildDeadNode(d *driver) {
	d.waitUntilNoNodeIsDead()
	node := d.pickNode(anyRegion, roleStorage)
	d.killNodes(expectCurrent(), node.ID)
	d.waitForRebuild(node, func() bool { return d.members.MovingShards == 0 })
}

func (d *driver) waitUntilNoNodeIsDead() {
	d.waitForMembers("no dead node", func() bool {
		return d.members.Settled && !slices.ContainsFunc(d.members.Nodes, func(member api.Member) bool { return member.State == api.NodeDead })
	})
}

// waitForRebuild waits until the killed node is declared dead and isFinished returns true, if its region has room.
func (d *driver) waitForRebuild(node localcluster.Node, isFinished func() bool) {
	d.sleep(RebuildTimeout)
	if len(d.listNodes(node.Region, roleStorage)) >= minNodesForRebuild {
		d.waitForMembers("the rebuild of "+node.ID, func() bool { return d.hasState(node.ID, api.NodeDead) && isFinished() })
	}
}

// findLogPartner returns the node that holds the log replicas of the full replicas on node.
func (d *driver) findLogPartner(node localcluster.Node) (partner localcluster.Node) {
	d.attempt(func() error {
		var list api.ShardList
		if err := d.Connection.Call(d.ctx, http.MethodGet, "/v1/shards", &list); err != nil {
			return err
		}
		isFull := func(replica api.Replica) bool { return replica.Node == node.ID && replica.Kind == api.ReplicaFull }
		for _, shard := range list.Shards {
			for _, replica := range shard.Replicas {
				if replica.Region == node.Region && replica.Kind != api.ReplicaFull && slices.ContainsFunc(shard.Replicas, isFull) {
					partner, _ = d.Cluster.FindNode(replica.Node)
					return nil
				}
			}
		}
		return fmt.Errorf("node %s has no full replica with a log replica", node.ID)
	})
	return partner
}

// killWithOnlyCopy leaves node down with the only copy of writes that its region acknowledged in a split.
func (d *driver) killWithOnlyCopy(node localcluster.Node) {
	partner := d.findLogPartner(node)
	d.saveDisk(partner)
	d.isolateRegion(node.Region)
	d.sleepBetween(4, 6)
	d.killNodes(expectAnswers(), node.ID)
	d.damageDisk(partner, traffic.PickElement(d.random, []damage{emptyDisk, oldDisk}), expectAnswers())
	d.setPartitions(expectAnswers())
	d.restartNodes(expectAnswers(), partner.ID)
}

// rebuildAfterDiskLoss requires that the shards stay stale through a rebuild, until the node returns with its writes.
func rebuildAfterDiskLoss(d *driver) {
	d.waitUntilNoNodeIsDead()
	node := d.pickNode(anyRegion, roleStorage)
	d.killWithOnlyCopy(node)
	d.waitForRebuild(node, func() bool {
		return !slices.ContainsFunc(d.members.Nodes, func(member api.Member) bool { return member.JoiningShards > 0 })
	})
	d.sleepPastStalenessBound()
}

// drainAfterDiskLoss requires the same of a drain without force, whether or not it is refused.
func (d *driver) drainAfterDiskLoss(id string) {
	node, _ := d.Cluster.FindNode(id)
	d.killWithOnlyCopy(node)
	for range 12 {
		d.applyStep("try to drain "+id, expectAnswers(), func() error {
			_ = d.callMembershipChange("drain", id)
			return nil
		})
		d.sleep(time.Second)
	}
	d.restartNodes(expectAnswers(), id)
	d.waitUntilReady()
	d.sleep(healthyDuration)
	d.changeMembership("drain", id)
}

func replaceAfterDiskLoss(d *driver) {
	d.waitUntilNoNodeIsDead()
	exchangeNode(d, func(action, id string) {
		if action == "drain" {
			d.drainAfterDiskLoss(id)
		} else {
			d.changeMembership(action, id)
		}
	})
}
