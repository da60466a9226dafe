package simulation

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// lossMemoryTime is how long after a lost packet a router may take a running node for a paused one.
const lossMemoryTime = 2 * time.Second

// membership identifies a full replica. A node that joins a shard again has another.
type membership struct {
	shard int
	shardmap.Join
}

func newMembership(id int, layout shardmap.Replicas, node shardmap.NodeID) membership {
	member := shardmap.Member{Node: node, Kind: shardmap.KindFull}
	return membership{id, shardmap.Join{Member: member, Epoch: layout.JoinEpoch(member)}}
}

// hasCancelledJoin reports whether the replica belongs to a move that has ended without activating it, so that no router reads it.
func (p *process) hasCancelledJoin(id shard.ID) bool {
	own, layout := newMembership(int(id), p.disk.metadata.shardMap.Shards[id], p.ID), p.world.controller.shardMap.Shards[id]
	return !p.world.activated[own] && !slices.Contains(layout.Joins, own.Join)
}

// beginFence passes reply the encoded reply to a fence, once that has ended.
func (p *process) beginFence(body []byte, reply func([]byte)) {
	fence := &replication.Fence{Caller: reply}
	if err := fence.Decode(body); err != nil {
		p.world.failf("protocol", "%s: %v", p.ID, err)
	}
	p.machine.BeginFence(p.getUptime(), fence)
}

func (p *process) finishFence(fence *replication.Fence) {
	if coverage := p.getCoverage(); coverage.Stale.Overlaps(&fence.Shards) {
		p.world.record("stale fence", p.ID)
	} else {
		p.world.record("fence", p.ID)
	}
	fence.Caller.(func([]byte))(new(storageapi.WriteReply).AppendTo(nil))
}

// expectVisibility runs when r acknowledges an immediate op. From then on no node of r's region may serve its shard as current without it,
// whichever shard map that node has. That is not promised for a node that runs, but that neither r nor its witnesses may have reached
// although another node does.
func (r *router) expectVisibility(op *op) {
	for _, home := range r.world.nodes {
		mayBeUnfenced := r.isCutOffFrom(home) && !r.isIsolated(home) || r.isCutOffWithoutWitness(home)
		if home.region != r.host.region || mayBeUnfenced {
			continue
		}
		home.visibleOps = append(home.visibleOps, op)
		if r.world.hasViewerCopies && op.kind != opIncrement {
			home.copiedOps = append(home.copiedOps, op)
		}
		if home.isRunning() {
			home.process.checkVisibility()
		}
		if home.isRunning() && r.world.hasViewerCopies {
			home.process.viewers.checkCopiedOps()
		}
	}
}

func (r *router) isCutOffFrom(peer *node) bool {
	w := r.world
	return w.now < max(w.lastLossAt[r.host.index][peer.index], w.lastLossAt[peer.index][r.host.index])+lossMemoryTime
}

// isIsolated reports whether peer has no link to any other node, nor to r, while no message is delayed.
func (r *router) isIsolated(peer *node) bool {
	network := &r.world.network
	hasLink := func(other *node) bool {
		return other != peer && !(network.isBlocked(other.endpoint, peer.endpoint) && network.isBlocked(peer.endpoint, other.endpoint))
	}
	return peer != r.host && network.faultRate == 0 && !slices.ContainsFunc(r.world.nodes, hasLink)
}

// checkVisibility runs whenever a query could read the process: at an acknowledgement, and before and after each of its steps.
func (p *process) checkVisibility() {
	if len(p.visibleOps) == 0 {
		return
	}
	coverage, lacking := p.getCoverage(), p.visibleOps[:0]
	for _, op := range p.visibleOps {
		id := op.entity.shard
		isServed := coverage.Serving.Contains(id) && !p.hasCancelledJoin(id)
		switch {
		case isServed && op.isIn(p.store.Applied(id)), p.world.forfeited[op]:
		case isServed && !coverage.Stale.Contains(id):
			p.world.failf("read your writes", "%s is current for shard %d without op %d, which its region's router has acknowledged", p.ID, id, op.index)
		default:
			lacking = append(lacking, op)
		}
	}
	p.visibleOps = lacking
}
