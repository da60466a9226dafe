package simulation

import (
	"bytes"
	"iter"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
	"github.com/feeddb/feeddb/internal/storagenode/follower"
)

// viewerSelection has the collection of the ordinary workload, whose increments it omits.
var viewerSelection = follower.SelectViewers(&schema.Catalog{OpFormat: schema.LatestOpFormat, Collections: catalog.Collections[:1]})

// viewerCopy is the outbox and the viewer copy of one process. It does what follower.Source and follower.Follower do, with events for goroutines.
type viewerCopy struct {
	*process
	outbox    *follower.Outbox
	appliedAt map[*op]time.Time // In the store of the process.

	mirror       *follower.Mirror
	view         *follower.View
	shards       []*crdt.State
	wakeAt       time.Duration // The uptime of the newest event for Advance.
	isInstalling bool
	// storeQueue holds the steps that wait for the first, which has the store.
	storeQueue []func(release func())
}

func (p *process) createOutbox() {
	w := p.world
	p.viewers = &viewerCopy{process: p, appliedAt: map[*op]time.Time{}, mirror: follower.NewMirror(p.ID, viewerSelection)}
	p.viewers.outbox = follower.NewOutbox(follower.OutboxOptions{
		Self: p.ID, LimitBytes: drawFrom(w, 500, 5000, follower.MaxOutboxBytes, follower.MaxOutboxBytes), Now: p.viewers.readClock, Random: w.random.Uint64,
	})
	p.viewers.outbox.Configure(p.disk.metadata.shardMap, viewerSelection)
}

func (c *viewerCopy) readClock() time.Time { return wallClockStart.Add(c.world.now) }

func (c *viewerCopy) start() {
	for id := range shard.ID(c.world.scenario.shardCount) {
		c.shards = append(c.shards, crdt.NewState())
		if saved := c.disk.viewerCopies[id]; saved != nil {
			c.shards[id] = saved.Clone()
		}
	}
	c.followMap()
	c.scheduleStep(c.world.drawDuration(maxCheckpointInterval), c.checkpoint)
}

func (c *viewerCopy) checkpoint() {
	for id, state := range c.shards {
		c.disk.viewerCopies[shard.ID(id)] = state.Clone()
	}
	c.scheduleStep(c.world.drawDuration(maxCheckpointInterval), c.checkpoint)
}

// useStore runs step once the earlier ones have released the store.
func (c *viewerCopy) useStore(step func(release func())) {
	var release func()
	release = func() {
		if c.storeQueue = c.storeQueue[1:]; len(c.storeQueue) > 0 {
			c.storeQueue[0](release)
		}
	}
	if c.storeQueue = append(c.storeQueue, step); len(c.storeQueue) == 1 {
		step(release)
	}
}

func (c *viewerCopy) followMap() {
	c.outbox.Configure(c.disk.metadata.shardMap, viewerSelection)
	c.useStore(func(release func()) {
		unassigned := c.mirror.SetMap(c.disk.metadata.shardMap, func(id shard.ID) stream.Vector { return c.shards[id].Applied() }, c.getUptime())
		c.advance()
		for id := range unassigned.All() {
			c.replaceShard(id, crdt.NewState())
		}
		release()
	})
}

func (c *viewerCopy) replaceShard(id shard.ID, state *crdt.State) {
	if _, isServing := c.getLag(id); isServing {
		c.world.failf("coverage", "the viewer copy on %s replaces shard %d while serving it", c.ID, id)
	}
	c.shards[id], c.disk.viewerCopies[id] = state, state.Clone()
}

func (c *viewerCopy) getLag(id shard.ID) (lag time.Duration, isServing bool) {
	return c.view.GetViewerLag(id, c.getUptime())
}

// advance follows every input of the mirror.
func (c *viewerCopy) advance() {
	actions := c.mirror.Advance(c.getUptime())
	if actions.View != nil {
		c.view = actions.View
		c.checkCopiedOps()
	}
	for _, fence := range actions.Fences {
		c.world.record("copy fence", c.ID, "from", fence.Origin)
		fence.Caller.(func([]byte))(new(storageapi.WriteReply).AppendTo(nil))
	}
	for _, pull := range actions.Pulls {
		c.startPull(pull)
	}
	if actions.NeedsSnapshot && !c.isInstalling {
		c.isInstalling = true
		c.scheduleStep(0, c.installSnapshot)
	}
	if isEarlier := c.wakeAt <= c.getUptime() || actions.WakeAt < c.wakeAt; isEarlier && actions.WakeAt < c.getUptime()+time.Hour {
		c.wakeAt = actions.WakeAt
		c.scheduleStep(actions.WakeAt-c.getUptime(), c.advance)
	}
}

func (c *viewerCopy) beginFence(body []byte, reply func([]byte)) {
	fence := &follower.CopyFence{Caller: reply}
	if err := fence.Decode(body); err != nil {
		c.world.failf("protocol", "%s: %v", c.ID, err)
	}
	c.mirror.BeginFence(fence, c.getUptime())
	c.advance()
}

func (c *viewerCopy) startPull(pull *follower.Pull) {
	w, to, hasEnded := c.world, c.world.findNode(pull.From), false
	finish := func(reply []byte) {
		if !hasEnded {
			hasEnded = true
			c.finishPull(pull, reply)
		}
	}
	timeout := follower.PullTimeout
	if isRefused := to.process == nil && w.network.isConnected(c.endpoint, to.endpoint); isRefused {
		timeout = 2*w.network.latencies[c.region][to.region] + time.Millisecond
	}
	c.scheduleStep(timeout, func() { finish(nil) })
	w.transmit(c.endpoint, to, func(source *process) {
		source.viewers.servePull(c.ID, pull.Body, func(reply []byte) {
			w.transmit(to.endpoint, c.node, func(receiver *process) {
				if receiver == c.process {
					finish(reply)
				}
			})
		})
	})
}

// servePull passes reply nil after an error.
func (c *viewerCopy) servePull(from shardmap.NodeID, body []byte, reply func([]byte)) {
	var pull *follower.HeldPull
	hasEnded := false
	finish := func() {
		if !hasEnded {
			hasEnded = true
			encoded, err := c.outbox.FinishPull(pull, c)
			if err != nil {
				encoded = nil
			}
			reply(encoded)
		}
	}
	pull, err := c.outbox.BeginPull(from, body, func() { c.scheduleStep(c.world.drawDuration(4*time.Millisecond), finish) })
	if err != nil {
		reply(nil)
		return
	}
	c.scheduleStep(pull.LatestAt.Sub(c.readClock()), finish)
}

// These implement follower.SourceState.

func (c *viewerCopy) Lags() iter.Seq2[shard.ID, time.Duration] {
	return c.freshness.Lags(c.getUptime())
}
func (c *viewerCopy) Applied(id shard.ID) stream.Vector { return c.store.Applied(id) }
func (c *viewerCopy) Horizon(id shard.ID) time.Time     { return c.store.Horizon(id) }
func (c *viewerCopy) CatalogVersion() uint64            { return 0 }
func (c *viewerCopy) Now() time.Time                    { return c.readClock() }

func (c *viewerCopy) finishPull(pull *follower.Pull, reply []byte) {
	if reply == nil {
		c.mirror.FailPull(pull, c.getUptime())
		c.advance()
		return
	}
	if err := pull.Decode(reply); err != nil {
		c.world.failf("protocol", "%s: %v", c.ID, err)
	}
	c.useStore(func(release func()) {
		entries := c.mirror.ReceiveReply(pull, c.getUptime())
		c.advance()
		if len(entries) > 0 && c.world.findNode(pull.From).region != c.region {
			c.world.record("copy follows another region", c.ID, pull.From)
		}
		c.scheduleStep(max(c.storeStalledUntil-c.world.now, c.world.drawDuration(time.Millisecond)), func() {
			c.applyEntries(entries)
			for _, reclaim := range c.mirror.FinishPull(pull, c.getUptime()) {
				c.shards[reclaim.Shard].Reclaim(catalog, reclaim.Horizon)
			}
			c.advance()
			release()
		})
	})
}

func (c *viewerCopy) applyEntries(entries []stream.Entry) {
	for _, entry := range entries {
		if op, _ := c.world.history.findOp(entry.Payload); op != nil && op.kind == opIncrement {
			c.world.failf("copy traffic", "the viewer copy on %s receives op %d, which only increments", c.ID, op.index)
		}
		state := c.shards[entry.Shard]
		for sequence := state.Applied().Get(entry.Origin) + 1; sequence <= entry.Sequence; sequence++ {
			next := stream.Entry{Shard: entry.Shard, Origin: entry.Origin, Sequence: sequence}
			if sequence == entry.Sequence {
				next = entry
			}
			if err := state.Apply(next); err != nil {
				c.world.failf("protocol", "%s: %v", c.ID, err)
			}
		}
	}
}

func (c *viewerCopy) installSnapshot() {
	id, source := c.mirror.BeginSnapshot()
	if c.isInstalling = source != ""; !c.isInstalling {
		return
	}
	serve := func(server *process) *crdt.State { return server.store.shards[id].Clone() }
	call(c.process, c.world.findNode(source), downloadTimeout, serve, func(snapshot *crdt.State) {
		c.useStore(func(release func()) {
			if snapshot != nil {
				c.world.record("copy snapshot", c.ID, id, "from", source)
				c.replaceShard(id, snapshot)
			}
			c.applyEntries(c.mirror.FinishSnapshot(id, c.shards[id].Applied(), snapshot != nil, c.getUptime()))
			c.isInstalling = false
			release()
			c.followMap()
		})
	})
}

// recordApplication precedes the application of entries to the store of the process.
func (c *viewerCopy) recordApplication(entries []stream.Entry) {
	c.outbox.Append(entries)
	for _, entry := range entries {
		if op, _ := c.world.history.findOp(entry.Payload); op != nil {
			c.appliedAt[op] = c.readClock()
			if op.isImmediate {
				c.outbox.HastenDelivery(viewerSelection.Collections, c.appliedAt[op])
			}
		}
	}
}

// checkWrite is storagenode's checkViewerCopy, for an immediate write that has finished.
func (c *viewerCopy) checkWrite(sent *attempt) storageapi.ViewerCopyState {
	var appliedAt time.Time
	serving := c.getCoverage().Serving
	for _, op := range sent.ops {
		if c.appliedAt[op].IsZero() || !serving.Contains(op.entity.shard) || c.world.isDuplicateIn(&sent.write.Write, op) {
			return c.outbox.CheckViewerCopy(viewerSelection.Collections, time.Time{})
		} else if c.appliedAt[op].After(appliedAt) {
			appliedAt = c.appliedAt[op]
		}
	}
	c.outbox.HastenDelivery(viewerSelection.Collections, appliedAt)
	state := c.outbox.CheckViewerCopy(viewerSelection.Collections, appliedAt)
	if state == storageapi.ViewerCopyConfirmed {
		c.world.record("copy confirmed", c.ID)
	}
	return state
}

// checkCopiedOps runs whenever the copy may have begun to serve a shard, and at each acknowledgement.
func (c *viewerCopy) checkCopiedOps() {
	c.copiedOps = slices.DeleteFunc(c.copiedOps, func(op *op) bool {
		_, isServing := c.getLag(op.entity.shard)
		if isServing && !op.isIn(c.shards[op.entity.shard].Applied()) && !c.world.forfeited[op] {
			c.world.failf("read your writes", "the viewer copy on %s serves shard %d without op %d, which its region's router has acknowledged", c.ID, op.entity.shard, op.index)
		}
		return c.world.now > op.acknowledgedAt+10*promisedLag // checkServedShard covers it from then on.
	})
}

// checkServedShard holds a copy to the exact age of its proof, and compares all that a lookup reads with a direct computation.
func (c *viewerCopy) checkServedShard(id shard.ID, lag time.Duration) {
	w, state := c.world, c.shards[id]
	vector := state.Applied()
	for _, op := range w.history.acknowledged[id] {
		if op.acknowledgedAt < w.now-min(lag, promisedLag) && !op.isIn(vector) && !w.forfeited[op] {
			w.failf("freshness", "the viewer copy on %s claims a lag of %v for shard %d but lacks op %d, acknowledged at %v", c.ID, lag, id, op.index, op.acknowledgedAt)
		}
	}
	for _, entity := range w.history.listAddedEntities(id) {
		winner := findWinner(entity.ops, vector)
		if winner == nil {
			continue
		}
		cursor := state.Set(0, entity.id, setField).NewCursor()
		isPresent, value := cursor.Next() && !cursor.Removed, state.Entity(0, entity.id).Field(registerField).Value
		if isPresent == winner.isRemove || !bytes.Equal(value, winner.registerValue) {
			w.failf("set", "the viewer copy on %s has present=%t and the value %q for entity %s, against its last op %d", c.ID, isPresent, value, entity.id, winner.index)
		}
	}
}

// awaitViewerCopies follows awaitConvergence. Each copy must then serve, with the entries of its source and no others.
func (w *world) awaitViewerCopies() {
	deadline := w.now + convergenceTimeout
	for index, replicas := range w.controller.shardMap.Shards {
		for region, holder := range replicas.Log {
			if copied := w.controller.shardMap.ListViewerCopyShards(holder); holder == "" || copied.IsEmpty() {
				continue
			}
			id, copied, source := shard.ID(index), w.findNode(holder).process.viewers, w.findNode(replicas.Full[region]).process
			for lag, isServing := copied.getLag(id); !isServing || !slices.Equal(copied.shards[id].Applied(), source.store.Applied(id)); lag, isServing = copied.getLag(id) {
				if w.now > deadline {
					w.failf("convergence", "the viewer copy on %s has shard %d at %v with a lag of %v, and its source at %v", holder, id, copied.shards[id].Applied(), lag, source.store.Applied(id))
				}
				w.runUntil(w.now + 500*time.Millisecond)
			}
			copied.checkServedShard(id, 0)
		}
	}
}
