package simulation

import (
	"fmt"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/placement"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

const regionCount = 3

// scenario holds the parameters that a seed draws once.
type scenario struct {
	duration      time.Duration
	shardCount    int
	retryWindow   time.Duration
	segmentSize   int64
	fetchSize     int
	writeInterval time.Duration
	faultInterval time.Duration
	// faultsStartAt is set in a run with routers.
	faultsStartAt time.Duration
	// isSingleFault limits the run to one fault at a time, under which availability is checked too.
	isSingleFault bool
	// hasMembership enables spare nodes, drains and rebuilds.
	hasMembership bool
	// wrongClockNode is the only node whose wall clock may be hours off.
	wrongClockNode *node
}

func (w *world) drawScenario() scenario {
	return scenario{
		duration: drawFrom(w, 8*time.Second, 15*time.Second, 30*time.Second), shardCount: 1 + w.random.IntN(3),
		retryWindow: drawFrom(w, time.Second, 3*time.Second, time.Hour),
		segmentSize: drawFrom[int64](w, 300, 1500, 20000), fetchSize: drawFrom(w, 200, 2000, 1<<20),
		writeInterval: drawFrom(w, 40*time.Millisecond, 150*time.Millisecond, 600*time.Millisecond, 3*time.Second),
		faultInterval: drawFrom(w, 300*time.Millisecond, time.Second, 3*time.Second),
		isSingleFault: w.drawBool(0.15), hasMembership: w.drawBool(0.4),
	}
}

func (w *world) createCluster() {
	w.scenario = w.drawScenario()
	if w.retention.isEnabled { // The horizon must pass several times between the faults.
		w.scenario.duration, w.scenario.retryWindow, w.scenario.faultInterval = 40*time.Second, time.Second, 4*time.Second
		w.scenario.writeInterval = max(w.scenario.writeInterval, 150*time.Millisecond)
	}
	if w.hasViewerCopies { // Only a node with a full replica keeps one.
		w.scenario.shardCount = drawFrom(w, 2, 3, 4)
	}
	var members []shardmap.Node
	for region := range regionCount {
		memberCount := drawFrom(w, 1, 2, 2, 2, 3)
		if w.scenario.isSingleFault {
			memberCount = max(memberCount, 2)
		}
		for index := range memberCount {
			members = append(members, w.addNode(region, index).Node)
		}
		if w.scenario.hasMembership && w.drawBool(0.7) {
			w.addNode(region, memberCount)
		}
	}
	firstMap := w.createFirstMap(members)
	w.scenario.wrongClockNode = drawFrom(w, w.nodes...)
	w.startCluster(firstMap)
}

func (w *world) createFirstMap(members []shardmap.Node) *shardmap.Map {
	w.record("scenario", fmt.Sprintf("%+v", w.scenario))
	firstMap, err := placement.NewMap(members, w.scenario.shardCount)
	if err != nil {
		panic(err)
	}
	return firstMap
}

func (w *world) startCluster(firstMap *shardmap.Map) {
	w.createNetwork()
	w.history.create(w.scenario.shardCount)
	w.startController(firstMap)
	for _, node := range w.nodes {
		node.start()
	}
}

func (w *world) addNode(region, index int) *node {
	regionName := string(rune('a' + region))
	id := fmt.Sprint(regionName, index)
	added := &node{
		Node:  shardmap.Node{ID: shardmap.NodeID(id), Region: regionName, Machine: id, Roles: []shardmap.Role{shardmap.RoleStorage}},
		world: w, endpoint: endpoint{index: len(w.nodes), region: region}, clockOffset: w.drawSkew(),
	}
	added.disk = newDisk(added)
	w.nodes = append(w.nodes, added)
	return added
}

func (w *world) drawSkew() time.Duration { return w.drawDuration(time.Second) - 500*time.Millisecond }

func (w *world) findNode(id shardmap.NodeID) *node {
	for _, node := range w.nodes {
		if node.ID == id {
			return node
		}
	}
	panic(fmt.Sprintf("unknown node %q", id))
}
