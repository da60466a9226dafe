package scenario

import (
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
	"github.com/feeddb/feeddb/internal/lab/verify/traffic"
	"github.com/feeddb/feeddb/internal/rpc/fault"
)

// Arguments of listNodes and pickNode.
const (
	roleStorage = "storage"
	roleRouter  = "router"
	roleVoter   = "meta"
	anyRole     = ""
	anyRegion   = ""
)

var allRegions = localcluster.Regions

// expectAnswers promises only that routers answer in time.
func expectAnswers() history.Expectation { return history.Expectation{Answering: allRegions} }

// expectAvailable promises complete, possibly stale answers and acknowledged writes in every region.
func expectAvailable(regionsWithoutLeader ...string) history.Expectation {
	return history.Expectation{Answering: allRegions, Complete: allRegions, Writable: allRegions, NoLeader: regionsWithoutLeader}
}

// expectCurrent adds to expectAvailable that no shard is stale.
func expectCurrent() history.Expectation {
	expectation := expectAvailable()
	expectation.Current, expectation.CaughtUp = allRegions, allRegions
	return expectation
}

func expectOneNodeAway() history.Expectation {
	expectation := expectCurrent()
	expectation.OneNodeAway = allRegions
	return expectation
}

func expectHealthy() history.Expectation {
	expectation := expectCurrent()
	expectation.Healthy = allRegions
	return expectation
}

// expectAvailableOutside promises nothing in a cut-off or stopped region, except that it changes no schema.
func expectAvailableOutside(region string) history.Expectation {
	others := removeElement(allRegions, region)
	return history.Expectation{Answering: others, Complete: others, Writable: others, NoLeader: []string{region}}
}

// expectCurrentOutside promises nothing in a region whose router has a fault.
func expectCurrentOutside(region string) history.Expectation {
	others := removeElement(allRegions, region)
	return history.Expectation{Answering: others, Complete: others, Current: others, Writable: others}
}

func removeElement(elements []string, removed string) []string {
	return slices.DeleteFunc(slices.Clone(elements), func(element string) bool { return element == removed })
}

func (d *driver) shuffleRegions() (regions []string) {
	for _, index := range d.random.Perm(len(allRegions)) {
		regions = append(regions, allRegions[index])
	}
	return regions
}

// listNodes returns the sorted ids of the members with the given region and role.
func (d *driver) listNodes(region, role string) (ids []string) {
	for _, member := range d.members.Nodes {
		isInRegion := region == anyRegion || member.Region == region
		hasRole := role == anyRole || slices.Contains(member.Roles, role)
		if member.State != api.NodeUnlisted && isInRegion && hasRole {
			ids = append(ids, member.ID)
		}
	}
	slices.Sort(ids)
	return ids
}

func (d *driver) pickNode(region, role string) (node localcluster.Node) {
	d.attempt(func() error {
		ids := d.listNodes(region, role)
		if len(ids) == 0 {
			return fmt.Errorf("region %q has no member with role %q: %+v", region, role, d.members)
		}
		node, _ = d.Cluster.FindNode(traffic.PickElement(d.random, ids))
		return nil
	})
	return node
}

func applyToNodes(ids []string, action func(id string) error) error {
	var actions errgroup.Group
	for _, id := range ids {
		actions.Go(func() error { return action(id) })
	}
	return actions.Wait()
}

func (d *driver) controlNodes(verb string, action func(id string) error, expectation history.Expectation, ids ...string) {
	d.attempt(d.findUnexpectedExit)
	d.applyStep(fmt.Sprint(verb, " ", ids), expectation, func() error { return applyToNodes(ids, action) })
}

func (d *driver) killNodes(expectation history.Expectation, ids ...string) {
	d.controlNodes("kill", d.Cluster.Kill, expectation, ids...)
	for _, id := range ids {
		d.mayExit[id] = true
	}
}

func (d *driver) restartNodes(expectation history.Expectation, ids ...string) {
	d.controlNodes("restart", d.Cluster.Restart, expectation, ids...)
	for _, id := range ids {
		delete(d.mayExit, id)
	}
}

// setPartitions replaces the partitions in force atomically.
func (d *driver) setPartitions(expectation history.Expectation, partitions ...fault.Partition) {
	d.applyStep(fmt.Sprintf("partition %.120s", fmt.Sprint(partitions)), expectation, func() error {
		return d.Cluster.SetFaults(func(state *fault.State) { state.Partitions = partitions })
	})
}

func (d *driver) isolateRegion(region string) {
	d.setPartitions(expectAvailable(region), fault.Partition{From: region})
}
