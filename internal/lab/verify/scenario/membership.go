package scenario

import (
	"net/http"
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/verify/traffic"
	"github.com/feeddb/feeddb/internal/rpc/fault"
)

// RebuildTimeout is the --rebuild-timeout that the cluster must have. Only "rebuild" keeps a node down for longer.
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
		return traffic.PollUntilSuccess(d.ctx, d.Clients.RecoveryTimeout, func() error {
			return d.Connection.Call(d.ctx, http.MethodPost, "/v1/nodes/"+id+"/"+action, &api.MembershipChange{})
		})
	})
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
	d.waitForMembers("no dead node", func() bool {
		return d.members.Settled && !slices.ContainsFunc(d.members.Nodes, func(member api.Member) bool { return member.State == api.NodeDead })
	})
	node := d.pickNode(anyRegion, roleStorage)
	d.killNodes(expectCurrent(), node.ID)
	d.sleep(RebuildTimeout)
	if len(d.listNodes(node.Region, roleStorage)) >= minNodesForRebuild {
		d.waitForMembers("the rebuild of "+node.ID, func() bool { return d.hasState(node.ID, api.NodeDead) && d.members.MovingShards == 0 })
	}
}
