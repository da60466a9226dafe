package simulation

import (
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/membership/planner"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

const controllerInterval = 400 * time.Millisecond

// metadata is one committed version of the shard map and the catalog.
type metadata struct {
	version        uint64
	shardMap       *shardmap.Map
	catalogVersion uint64
}

// controller stands for the Raft leader. It runs the production planner.
type controller struct {
	metadata
	endpoint
	planner *planner.Planner
	reports map[shardmap.NodeID]shardmap.Progress // Some are outdated.
	// drainedNodes has a bit for each node that has left the shard map at some time.
	drainedNodes uint64
}

func (w *world) startController(firstMap *shardmap.Map) {
	options := planner.Options{MaxRebuildGrowth: 3}
	if w.scenario.hasMembership {
		options.RebuildTimeout = drawFrom(w, 0, time.Second, 3*time.Second)
	}
	w.controller = controller{
		endpoint: endpoint{index: len(w.nodes), region: w.random.IntN(regionCount)},
		planner:  planner.New(options), reports: map[shardmap.NodeID]shardmap.Progress{},
	}
	w.commitMap(firstMap)
	w.schedule(controllerInterval, w.runController)
}

func (w *world) commitMap(next *shardmap.Map) {
	if next == w.controller.shardMap {
		return
	}
	if previous := w.controller.shardMap; previous != nil {
		for _, member := range previous.Nodes {
			if _, found := next.FindNode(member.ID); !found {
				w.controller.drainedNodes |= 1 << w.findNode(member.ID).index
			}
		}
	}
	w.controller.shardMap, w.hasReconfigured = next, w.now > 0
	w.controller.version++
	for id, layout := range next.Shards {
		for _, node := range layout.Full {
			w.activated[newMembership(id, layout, node)] = true
		}
		if layout.Epoch == next.Epoch || w.now == 0 {
			w.record("layout", "epoch", next.Epoch, "shard", id, layout.Full, layout.Log, "next", layout.Next, "retired", layout.Retired)
		}
	}
}

func (w *world) isInContact(node *node) bool {
	return node.isRunning() && w.network.isConnected(node.endpoint, w.controller.endpoint)
}

// observeNodes returns what the leader knows of the nodes that it is in contact with.
func (w *world) observeNodes() planner.Observation {
	observation := planner.Observation{Now: w.now, Live: map[shardmap.NodeID]shardmap.Node{}, Progress: w.controller.reports}
	for _, node := range w.nodes {
		if w.isInContact(node) {
			observation.Live[node.ID] = node.Node
		} else if w.forfeited != nil || w.drawBool(0.2) { // Otherwise an outdated report remains.
			delete(w.controller.reports, node.ID)
		}
	}
	return observation
}

func (w *world) runController() {
	c := &w.controller
	w.updateRecovering()
	if w.scenario.hasMembership {
		for _, node := range w.nodes {
			if w.isInContact(node) && w.drawBool(0.8) {
				c.reports[node.ID] = node.process.machine.Progress()
			}
		}
		w.commitMap(c.planner.PlanNextMap(c.shardMap, w.observeNodes()))
	}
	for _, node := range w.nodes {
		if committed := c.metadata; node.disk.metadata.version < committed.version && w.now >= node.callsStalledUntil && w.drawBool(0.5) {
			w.transmit(c.endpoint, node, func(receiver *process) { receiver.installMetadata(committed) })
		}
	}
	w.schedule(controllerInterval, w.runController)
}

// changeMembership adds or drains a random node, unless the planner refuses.
func (w *world) changeMembership() {
	current, id := w.controller.shardMap, drawFrom(w, w.nodes...).ID
	kind := "add"
	next, err := planner.AddNode(current, id, w.observeNodes().Live)
	if member, isMember := current.FindNode(id); isMember && !member.IsDraining {
		kind = "drain"
		// Force accepts a region without log replicas, but for a silent node it also accepts a loss of data.
		next, err = planner.DrainNode(current, id, api.DrainRequest{Force: w.isInContact(w.findNode(id)) && !w.scenario.isSingleFault}, w.observeNodes())
	}
	if err == nil {
		w.record(kind, id)
		w.commitMap(next)
	}
}

func (w *world) changeCatalog() {
	w.controller.catalogVersion++
	w.controller.version++
	w.record("catalog change", w.controller.catalogVersion)
}

// updateRecovering ends a recovery once the node is synchronized for all of its pairs.
func (w *world) updateRecovering() {
	if node := w.recovering; node != nil && node.isRunning() && planner.ListMovingShards(w.controller.shardMap).IsEmpty() {
		if progress := node.process.machine.Progress(); progress.Epoch == w.controller.shardMap.Epoch && !progress.Unsynchronized {
			w.record("recovered", node.ID)
			w.recovering = nil
		}
	}
}
