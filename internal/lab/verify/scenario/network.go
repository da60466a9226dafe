package scenario

import (
	"time"

	"github.com/feeddb/feeddb/internal/rpc/fault"
)

func splitRegion(d *driver) {
	d.isolateRegion(d.shuffleRegions()[0])
	d.sleepPastStalenessBound()
}

func splitNode(d *driver) {
	d.setPartitions(expectCurrent(), fault.Partition{From: d.pickNode(anyRegion, roleStorage).ID})
	d.sleepPastStalenessBound()
}

// splitRouter leaves a router with every shard missing and every write failing.
func splitRouter(d *driver) {
	node := d.pickNode(anyRegion, roleRouter)
	expectation := expectCurrentOutside(node.Region)
	expectation.Answering = allRegions
	d.setPartitions(expectation, fault.Partition{From: node.ID})
	d.sleepPastStalenessBound()
}

func splitOneWay(d *driver) {
	region := d.shuffleRegions()[0]
	partition := fault.Partition{From: region, OneWay: true}
	if d.random.IntN(2) == 0 {
		partition.From, partition.To = "", region
	}
	d.setPartitions(expectAvailable(region), partition)
	d.sleepPastStalenessBound()
}

// splitPartially cuts one link. The two regions stay current through the third.
func splitPartially(d *driver) {
	regions := d.shuffleRegions()
	d.setPartitions(expectCurrent(), fault.Partition{From: regions[0], To: regions[1]})
	d.sleepPastStalenessBound()
}

// splitThreeWays also puts one region's clocks ahead, so that its tokens give equal timestamps in the other two.
func splitThreeWays(d *driver) {
	regions := d.shuffleRegions()
	d.setClock(regions[0], clockSkew, expectHealthy())
	d.setPartitions(expectAvailable(regions...), fault.Partition{From: regions[0]}, fault.Partition{From: regions[1]})
	d.sleepPastStalenessBound()
}

// moveSplit cuts off each region in turn, with no time to merge in between.
func moveSplit(d *driver) {
	for _, region := range d.shuffleRegions() {
		d.isolateRegion(region)
		d.sleepBetween(1, 7)
	}
}

func flapLink(d *driver) {
	interval := time.Duration(200+d.random.IntN(2300)) * time.Millisecond
	expectation := expectAnswers()
	expectation.Complete = allRegions
	d.setPartitions(expectation, fault.Partition{From: d.shuffleRegions()[0], FlapInterval: interval})
	d.sleepPastStalenessBound()
}

func losePackets(d *driver) {
	d.applyStep("lose 5% of packets and stall 1% of calls", expectAnswers(), func() error {
		return d.Cluster.SetFaults(func(state *fault.State) {
			state.PacketLoss[fault.AllNodes] = 0.05
			state.Stalls[fault.AllNodes] = fault.Stall{Probability: 0.01, Duration: 200 * time.Millisecond}
		})
	})
	d.sleepBetween(4, 6)
}

// restartRegionInSplit checks that a region serves and acknowledges writes after it has started without meta.
func restartRegionInSplit(d *driver) {
	region := d.shuffleRegions()[0]
	ids := d.listNodes(region, anyRole)
	d.isolateRegion(region)
	d.sleepBetween(2, 5)
	d.killNodes(expectAvailableOutside(region), ids...)
	d.restartNodes(expectAvailableOutside(region), ids...)
	d.sleep(3 * time.Second) // A starting node waits 2 s for its peers.
	d.isolateRegion(region)
	d.sleepBetween(4, 6)
}
