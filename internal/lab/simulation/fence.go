package simulation

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// lossMemoryTime is how long after a lost packet a router may take a running node for a paused one.
const lossMemoryTime = 2 * time.Second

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

// expectVisibility runs when r acknowledges an immediate op. From then on the replica of r's region must have it or be stale.
// That is not promised if r cannot reach that replica although it runs, nor while replicas move.
func (r *router) expectVisibility(op *op, firstMap *shardmap.Map) {
	w := r.world
	for _, id := range r.shardMap.Shards[op.entity.shard].Full {
		home := w.findNode(id)
		if home.region == r.host.region && !r.isCutOffFrom(home) && !r.mayBeMoving(op, home, firstMap) {
			home.visibleOps = append(home.visibleOps, op)
			if home.process != nil && home.isRunning() {
				home.process.checkVisibility()
			}
		}
	}
}

func (r *router) isCutOffFrom(peer *node) bool {
	w := r.world
	return w.now < max(w.lastLossAt[r.host.index][peer.index], w.lastLossAt[peer.index][r.host.index])+lossMemoryTime
}

// mayBeMoving reports whether home may have become the region's replica of op's shard after the router had firstMap, or not know that it is.
func (r *router) mayBeMoving(op *op, home *node, firstMap *shardmap.Map) bool {
	isReplicaIn := func(shardMap *shardmap.Map) bool {
		return shardMap != nil && slices.Contains(shardMap.Shards[op.entity.shard].Full, home.ID)
	}
	return !isReplicaIn(firstMap) || !isReplicaIn(home.disk.metadata.shardMap)
}

// checkVisibility runs whenever a query could read the process: at an acknowledgement, and before and after each of its steps.
func (p *process) checkVisibility() {
	if len(p.visibleOps) == 0 {
		return
	}
	coverage, lacking := p.getCoverage(), p.visibleOps[:0]
	for _, op := range p.visibleOps {
		id := op.entity.shard
		isServed := coverage.Serving.Contains(id)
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
