package simulation

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/wal"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/storagenode/admission"
	"github.com/feeddb/feeddb/internal/storagenode/storage"
)

const (
	maxCheckpointInterval = 4 * time.Second
	downloadTimeout       = 2 * time.Second
)

var discardLogger = slog.New(slog.DiscardHandler)

// node is one machine.
type node struct {
	shardmap.Node
	endpoint
	world                                *world
	disk                                 *disk
	backup                               *disk
	process                              *process // nil while the node is down.
	clockOffset                          time.Duration
	commitDelay                          time.Duration // Added to each write of the log.
	hasSlowDisk                          bool
	callsStalledUntil, storeStalledUntil time.Duration
	shortageUntil                        time.Duration // Until then it refuses some ops of each routed request.
	// erasedAt is when the disk was last emptied. The node serves nothing that lacks an earlier acknowledged op.
	erasedAt time.Duration
	// isDestroyed marks a machine that never starts again.
	isDestroyed bool
	// visibleOps are the immediate ops of its region that the node may still lack.
	visibleOps []*op
	// copiedOps are those that its viewer copy must have whenever it serves.
	copiedOps []*op
}

// process is one incarnation of a node. It does what package storagenode does, with events for goroutines.
type process struct {
	*node
	startedAt      time.Duration
	requiredAsOf   time.Duration
	pausedUntil    time.Duration
	skippedTicks   int           // The ticks that remain to be omitted while the machine is idle.
	timerAt        time.Duration // The uptime of the newest event for Machine.NextDeadline.
	machine        *replication.Machine
	storage        *storage.Storage
	store          *store
	origin         admission.Origin
	viewers        *viewerCopy // Nil unless the world has viewer copies.
	freshness      *replication.Freshness
	isPipelineBusy [3]bool
	committed      [3][]*replication.Batch
	// isFinishingHandoff marks the streams that the Machine creates as those of a salvage.
	isFinishingHandoff bool
}

func (n *node) start() {
	w := n.world
	if n.process != nil || n.isDestroyed {
		return
	}
	if n.disk.metadata.shardMap == nil {
		n.disk.metadata = w.controller.metadata
	}
	w.record("start", n.ID, "epoch", n.disk.metadata.shardMap.Epoch)
	p := &process{node: n, startedAt: w.now - 1, requiredAsOf: n.getRequiredAsOf(), freshness: &replication.Freshness{}}
	n.process, w.hasReconfigured = p, w.now > 0
	if w.hasViewerCopies {
		p.createOutbox()
	}
	var err error
	p.storage, p.machine, err = storage.Open(storage.Options{
		FS: n.disk, Directory: "data", SegmentSize: w.scenario.segmentSize, Logger: discardLogger,
		Machine: replication.Options{
			Self: n.ID, RetryWindow: w.scenario.retryWindow, FetchSize: w.scenario.fetchSize, Random: p.drawID,
			WallClock: func() time.Time { return wallClockStart.Add(w.now + n.clockOffset) },
		},
		Map: n.disk.metadata.shardMap, CatalogVersion: n.disk.metadata.catalogVersion,
		OpenStore: p.openStore, ErrStoreCorrupt: errStoreCorrupt, Apply: applyRuns, Yield: func() {},
	})
	if err != nil {
		p.fail(err)
		return
	}
	p.origin = p.newOrigin()
	p.checkInvariants()
	p.scheduleStep(w.drawDuration(replication.TickInterval), p.tick)
	p.scheduleStep(w.drawDuration(maxCheckpointInterval), p.checkpoint)
	p.scheduleStep(w.drawDuration(maxPackingInterval), p.updatePacks)
	if p.viewers != nil {
		p.viewers.start()
	}
}

// drawID returns the id of an incarnation or a stream.
func (p *process) drawID() uint64 {
	id := p.world.random.Uint64()
	if p.isFinishingHandoff {
		p.world.history.salvageOrigins = append(p.world.history.salvageOrigins, stream.Origin(id))
	}
	return id
}

// fail ends the process after a storage error, as the server does, and restarts it later.
func (p *process) fail(err error) {
	w := p.world
	if !errors.Is(err, errDiskFault) {
		w.failf("storage", "%s: %v", p.ID, err)
	}
	w.record("storage failure", p.ID, err)
	if p.machine != nil {
		p.machine.Stop()
		p.machine.Drain(p.getUptime(), p.performActions)
	}
	w.stopNode(p.node, w.drawBool(0.5), w.drawOutage())
}

func (p *process) getUptime() time.Duration { return p.world.now - p.startedAt }

func (p *process) getCoverage() stream.Coverage { return p.freshness.Evaluate(p.getUptime()) }

func (n *node) isRunning() bool { return n.process != nil && n.world.now >= n.process.pausedUntil }

func (p *process) scheduleStep(delay time.Duration, step func()) {
	p.world.schedule(delay, func() { p.run(step) })
}

// run performs one step and its actions, unless the process has ended. A pause delays it.
func (p *process) run(step func()) {
	if p.process != p {
		return
	} else if !p.isRunning() {
		p.scheduleStep(p.pausedUntil-p.world.now, step)
		return
	}
	p.checkVisibility()
	step()
	if p.process != p {
		return
	}
	p.checkInvariants()
	p.machine.Drain(p.getUptime(), p.performActions)
	p.checkInvariants()
	p.checkVisibility()
	for pipeline := range replication.Pipeline(len(p.isPipelineBusy)) {
		if !p.isPipelineBusy[pipeline] && p.machine.HasBatch(pipeline) {
			p.isPipelineBusy[pipeline] = true
			p.scheduleStep(p.drawDiskDelay(), func() { p.commitBatch(pipeline) })
		}
	}
	if next := p.machine.NextDeadline(); next != 0 && (p.timerAt <= p.getUptime() || next < p.timerAt) {
		p.timerAt = next
		p.scheduleStep(next-p.getUptime(), func() {})
	}
}

func (p *process) drawDiskDelay() time.Duration {
	if p.hasSlowDisk {
		return p.world.drawDuration(400 * time.Millisecond)
	}
	return p.world.drawDuration(3 * time.Millisecond)
}

func (p *process) tick() {
	p.skippedTicks--
	if p.skippedTicks < 0 || !p.machine.IsIdle() {
		p.machine.Tick(p.getUptime())
		p.skippedTicks = p.machine.SkipIdleTicks()
	} else {
		p.world.counts["idle tick"]++
	}
	p.scheduleStep(replication.TickInterval, p.tick)
}

// commitBatch takes, logs and commits a batch in three steps, between which anything may happen.
func (p *process) commitBatch(pipeline replication.Pipeline) {
	batch := p.machine.TakeBatch(pipeline)
	p.isPipelineBusy[pipeline] = batch != nil
	if batch == nil {
		return
	}
	delay := p.drawDiskDelay()
	if len(batch.Record) > 0 {
		delay += p.commitDelay
	} else if len(batch.Runs) > 0 {
		p.world.record("early apply", p.ID, len(batch.Runs), "runs")
	}
	p.scheduleStep(delay, func() {
		if err := p.storage.Log(batch); err != nil {
			p.fail(err)
		}
		p.scheduleStep(p.drawDiskDelay(), func() {
			p.machine.Commit(p.getUptime(), batch)
			p.isPipelineBusy[pipeline] = false
			p.committed[pipeline] = append(p.committed[pipeline], batch)
			if len(p.committed[pipeline]) == 1 {
				p.finishBatch(pipeline)
			}
		})
	})
}

// finishBatch executes and finishes the pipeline's oldest committed batch, in two more steps.
func (p *process) finishBatch(pipeline replication.Pipeline) {
	batch := p.committed[pipeline][0]
	p.scheduleStep(max(p.storeStalledUntil-p.world.now, p.drawDiskDelay()), func() {
		if err := p.storage.Execute(batch, applyRuns); err != nil {
			p.fail(err)
		}
		if keep := batch.TruncateBefore; keep != 0 {
			p.scheduleStep(p.drawDiskDelay(), func() { p.truncate(keep) })
		}
		p.scheduleStep(p.drawDiskDelay(), func() {
			p.machine.FinishBatch(p.getUptime(), batch)
			p.committed[pipeline] = p.committed[pipeline][1:]
			if len(p.committed[pipeline]) > 0 {
				p.finishBatch(pipeline)
			}
		})
	})
}

func (p *process) truncate(keep wal.Location) {
	p.world.record("truncation", p.ID, keep.Segment())
	if err := p.storage.Truncate(keep); err != nil {
		p.fail(err)
	}
}

func (p *process) checkpoint() {
	isNeeded := p.machine.BeginCheckpoint()
	p.scheduleStep(p.drawDiskDelay(), func() {
		isSaved := isNeeded && p.store.checkpoint() == nil
		p.scheduleStep(p.drawDiskDelay(), func() {
			if isSaved {
				p.machine.FinishCheckpoint()
			}
			p.scheduleStep(p.world.drawDuration(maxCheckpointInterval), p.checkpoint)
		})
	})
}

func (p *process) performActions(actions *replication.Actions) {
	w := p.world
	if actions.Freshness != nil {
		p.freshness = actions.Freshness
		p.checkFreshness()
	}
	for _, message := range actions.Messages {
		p.sendMessage(w.findNode(message.To), bytes.Clone(message.Body))
	}
	for _, write := range actions.Writes {
		p.finishWrite(write)
	}
	for _, fence := range actions.Fences {
		p.finishFence(fence)
	}
	for _, fetch := range actions.Fetches {
		p.startFetch(fetch)
	}
	for _, handoff := range actions.Handoffs {
		p.startHandoff(handoff)
	}
	for _, salvage := range actions.Salvages {
		p.scheduleStep(p.drawDiskDelay(), func() { p.runSalvage(salvage) })
	}
	for _, snapshot := range actions.Downloads {
		p.startDownload(snapshot)
	}
	if actions.Refresh != "" {
		call(p, w.findNode(actions.Refresh), time.Second, func(server *process) metadata { return server.disk.metadata }, p.installMetadata)
	}
}

func (p *process) sendMessage(to *node, body []byte) {
	var sentAt [8]byte
	p.world.digest.Write(codec.AppendUint64(sentAt[:0], uint64(p.world.now)))
	p.world.digest.Write(body)
	p.world.checkPushDelay(body)
	p.world.transmit(p.endpoint, to, func(receiver *process) {
		if err := receiver.machine.Receive(receiver.getUptime(), p.ID, body); err != nil {
			p.world.failf("protocol", "%s: %v", to.ID, err)
		}
	})
}

func (p *process) startFetch(fetch *replication.Fetch) {
	serve := func(server *process) []byte {
		plan, err := server.machine.PlanRead(p.ID, fetch.Body)
		if err != nil {
			p.world.failf("protocol", "%s: %v", server.ID, err)
		}
		runs, err := server.storage.ReadForPeer(plan, new([]byte))
		if err != nil {
			p.world.failf("storage", "%s: %v", server.ID, err)
		}
		return replication.AppendRuns(nil, runs)
	}
	call(p, p.world.findNode(fetch.From), fetch.Timeout, serve, func(reply []byte) {
		runs, err := replication.DecodeRuns(nil, reply)
		if err != nil {
			p.world.failf("protocol", "%s: %v", p.ID, err)
		}
		p.world.record([...]string{"log replica fetch", "backlog fetch"}[fetch.Pipeline], p.ID, "from", fetch.From, len(runs), "runs")
		fetch.InspectRuns(runs)
		p.machine.FinishFetch(p.getUptime(), fetch, runs)
	})
}

func (p *process) startHandoff(handoff *replication.Handoff) {
	runs, err := p.storage.Read(&handoff.Plan)
	if err != nil {
		p.world.failf("storage", "%s: %v", p.ID, err)
	}
	body := handoff.Encode(runs)
	serve := func(server *process) []byte {
		reply, err := server.machine.ReceiveHandoff(p.ID, body)
		if err != nil && !errors.Is(err, replication.ErrShardUnavailable) {
			p.world.failf("protocol", "%s: %v", server.ID, err)
		}
		if len(runs) > 0 {
			p.world.record("handoff", p.ID, "to", server.ID, len(runs), "runs")
		}
		return reply
	}
	call(p, p.world.findNode(handoff.To), replication.HandoffTimeout, serve, func(reply []byte) {
		p.isFinishingHandoff = true
		p.machine.FinishHandoff(p.getUptime(), handoff, reply)
		p.isFinishingHandoff = false
	})
}

func (p *process) runSalvage(salvage *replication.Salvage) {
	p.world.record("salvage", p.ID)
	if err := p.storage.Salvage(salvage, catalog); err != nil {
		p.fail(err)
		return
	}
	p.world.history.observeUnmerged(p.disk)
	p.machine.FinishSalvage(p.getUptime(), salvage)
}

func (p *process) startDownload(snapshot *replication.Snapshot) {
	serve := func(server *process) replication.Snapshot {
		state := server.store.shards[snapshot.Shard]
		return replication.Snapshot{Vector: state.Applied(), Data: io.NopCloser(bytes.NewReader(state.AppendTo(nil)))}
	}
	call(p, p.world.findNode(snapshot.From), downloadTimeout, serve, func(reply replication.Snapshot) {
		p.world.record("download", p.ID, snapshot.Shard, "from", snapshot.From, reply.Vector)
		snapshot.Vector, snapshot.Data = reply.Vector, reply.Data
		p.machine.FinishDownload(p.getUptime(), snapshot)
	})
}

func (p *process) installMetadata(received metadata) {
	if received.version > p.disk.metadata.version {
		p.disk.metadata = received
		p.machine.Configure(received.shardMap, received.catalogVersion)
		if p.viewers != nil {
			p.viewers.followMap()
		}
	}
}
