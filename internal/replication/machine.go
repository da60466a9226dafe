// Package replication is the replication protocol of one storage node, as a deterministic state
// machine without I/O. Time, randomness, messages and disk completions are its inputs; Drain and
// TakeBatch return the work for a driver to perform. docs/internals/replication.md explains the protocol,
// and internal/lab/simulation/testdata/traces shows it step by step.
//
// An entry passes through three states on each replica. It is appended once it is in a batch,
// committed once that batch is fsynced, and then applied. Peers hear of committed positions.
// A write is acknowledged once its origin has applied it and a pair partner has committed it.
//
// A comment that starts with "Invariant" states what CheckInvariants verifies after each simulated input.
package replication

import (
	"cmp"
	"math"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

const (
	// TickInterval is how often the driver calls Tick.
	TickInterval = 100 * time.Millisecond
	// StaleAfter is the age of a freshness proof beyond which a shard is stale.
	StaleAfter = stream.StaleAfter
	// DefaultFetchSize is the default of Options.FetchSize.
	DefaultFetchSize = 4 << 20

	ticksPerHeartbeat = 5
	ticksPerRetention = 10
	// peerTimeout is the age of a peer's newest echo beyond which it is unreachable.
	peerTimeout = 2500 * time.Millisecond
)

// Options configures a Machine.
type Options struct {
	Self shardmap.NodeID
	// RetryWindow is how long after the time of its op_id an op is still admitted.
	RetryWindow time.Duration
	// FetchSize is the target size in bytes of one read of the log. 0 means DefaultFetchSize.
	FetchSize int
	// Random returns the ids of incarnations and streams. They must not repeat across restarts.
	Random func() uint64
	// WallClock returns the node's wall clock, which may be wrong and may jump.
	WallClock func() time.Time
	// HasRetention, if not nil, reports whether the entities of a collection expire. It is safe for concurrent use.
	HasRetention func(schema.CollectionID) bool
}

// Message is a one-way message for a peer's Receive. It may be lost, duplicated or reordered.
type Message struct {
	To   shardmap.NodeID
	Body []byte
}

// Reclaim states that no op whose op_id time or timestamp precedes Horizon can still reach Shard.
type Reclaim struct {
	Shard   shard.ID
	Horizon time.Time
}

// Actions is the work that the driver performs after an input.
type Actions struct {
	// Freshness, if not nil, must be published before the next batch is executed.
	Freshness *Freshness
	Messages  []Message
	// Writes are finished: their Reply is final.
	Writes []*Write
	// Fences have ended.
	Fences []*Fence
	// Fetches are calls to a peer's PlanRead. Each ends with FinishFetch.
	Fetches []*Fetch
	// Handoffs are calls to a node's ReceiveHandoff. Each ends with FinishHandoff.
	Handoffs []*Handoff
	// Salvages each end with FinishSalvage.
	Salvages []*Salvage
	// Downloads are snapshots to copy from a peer. Each ends with FinishDownload.
	Downloads []*Snapshot
	// Discards are downloaded snapshots that will not be installed.
	Discards []*Snapshot
	// Refresh, if not empty, names a node that has a newer shard map or catalog.
	Refresh shardmap.NodeID
}

// Machine is the protocol state of one incarnation of one node. It is not safe for concurrent use.
// Every now parameter is the positive, monotonic time since the incarnation started, including any suspension of the machine.
//
// It consists of one part for each protocol, whose type explains it. The exported methods of the parts are the Machine's inputs.
// A part changes only its own fields, and calls only the parts above it that its type names. ownership_test.go checks that.
type Machine struct {
	nodeState
	timekeeper      // The time and the timestamps.
	reclaimer       // Promises, floors and horizons.
	diskVerifier    // Disks that have diverged.
	relayer         // Entries that must precede a counter set.
	sequencer       // The order of received entries.
	prover          // Freshness proofs.
	failoverMonitor // Slow partners, and a slow log.
	earlyApplier    // Entries that a fence needs before their commit.
	fenceSet        // Writes that went to another region.
	writer          // Writes of which this node is the origin.
	snapshotter     // Copies of whole shards.
	fetcher         // Missing entries.
	logRetainer     // Checkpoints and truncation.
	departures      // Replicas that have left.
	handoffReceiver // Other nodes' replicas that have left.
	sender          // Outgoing messages.
	configurator    // The shard map.
	receiver        // Incoming messages.
	committer       // Batches for the log and the store.
}

// New returns a Machine with no replicas. Call Recover for each record of the log, then
// RecoverApplied for each shard, then Configure, then RecordHorizon for each shard, and replay PlanRecovery before any other input.
func New(options Options) *Machine {
	options.FetchSize = cmp.Or(options.FetchSize, DefaultFetchSize)
	m := &Machine{nodeState: nodeState{options: options}}
	node := &m.nodeState
	node.renewIncarnation()
	m.timekeeper = timekeeper{nodeState: node, time: clusterTime{readWallClock: options.WallClock}}
	m.reclaimer = reclaimer{nodeState: node, timekeeper: &m.timekeeper}
	m.diskVerifier = diskVerifier{nodeState: node, reclaimer: &m.reclaimer}
	m.relayer = relayer{nodeState: node}
	m.sequencer = sequencer{nodeState: node, relayer: &m.relayer}
	m.prover = prover{nodeState: node, timekeeper: &m.timekeeper}
	m.failoverMonitor = failoverMonitor{nodeState: node}
	m.earlyApplier = earlyApplier{nodeState: node}
	m.fenceSet = fenceSet{nodeState: node, prover: &m.prover, failoverMonitor: &m.failoverMonitor, earlyApplier: &m.earlyApplier}
	m.writer = writer{nodeState: node, timekeeper: &m.timekeeper, reclaimer: &m.reclaimer, relayer: &m.relayer, failoverMonitor: &m.failoverMonitor}
	m.snapshotter = snapshotter{nodeState: node, timekeeper: &m.timekeeper, reclaimer: &m.reclaimer, prover: &m.prover, copyLimit: math.MaxInt}
	m.fetcher = fetcher{nodeState: node, sequencer: &m.sequencer, snapshotter: &m.snapshotter}
	m.logRetainer = logRetainer{nodeState: node, reclaimer: &m.reclaimer}
	m.departures = departures{nodeState: node, logRetainer: &m.logRetainer}
	m.handoffReceiver = handoffReceiver{nodeState: node, timekeeper: &m.timekeeper, reclaimer: &m.reclaimer, sequencer: &m.sequencer}
	m.sender = sender{nodeState: node, timekeeper: &m.timekeeper, reclaimer: &m.reclaimer, diskVerifier: &m.diskVerifier, relayer: &m.relayer, failoverMonitor: &m.failoverMonitor, handoffReceiver: &m.handoffReceiver}
	m.configurator = configurator{nodeState: node, timekeeper: &m.timekeeper, diskVerifier: &m.diskVerifier, prover: &m.prover, writer: &m.writer, snapshotter: &m.snapshotter}
	m.receiver = receiver{nodeState: node, timekeeper: &m.timekeeper, reclaimer: &m.reclaimer, diskVerifier: &m.diskVerifier, sequencer: &m.sequencer, prover: &m.prover, writer: &m.writer, sender: &m.sender, configurator: &m.configurator}
	m.committer = committer{nodeState: node, timekeeper: &m.timekeeper, reclaimer: &m.reclaimer, sequencer: &m.sequencer, earlyApplier: &m.earlyApplier, writer: &m.writer, snapshotter: &m.snapshotter, sender: &m.sender, configurator: &m.configurator}
	return m
}

// Tick advances timers, proofs, catch-up, seals and retention.
func (m *Machine) Tick(now time.Duration) {
	m.now = now
	m.timekeeper.time.update(now, &m.timekeeper.clock)
	for _, peer := range m.sessions.peers {
		m.sender.tickPeer(peer)
	}
	for _, replica := range m.replicas.all {
		if replica.state == stateHandingOff {
			m.departures.advanceHandoff(replica)
		}
		if replica.isRemoved() {
			continue
		}
		m.prover.advanceProofs(replica)
		replica.advanceSeals(m.now)
		if replica.isFull() {
			replica.markOverdue()
			m.prover.advanceServing(replica)
			m.failoverMonitor.advanceFailover(replica)
			m.snapshotter.advanceSnapshot(replica)
		}
	}
	if m.tickCount%ticksPerRetention == 0 {
		m.reclaimer.advanceReclamation()
		m.planTruncation()
	}
	m.departures.advanceRelocation()
	m.tickCount++
	m.timekeeper.time.recordTick()
	m.failoverMonitor.reportLogSpeed()
	m.writer.expireWrites()
	m.sequencer.reorderBuffer.expire(now)
	m.sequencer.measureBacklog()
	m.relayer.trimRelayableRuns()
	m.scheduleFetchPlan()
	m.prover.publishFreshness()
}

// Drain passes the pending actions to perform, which must neither keep them nor call the Machine.
func (m *Machine) Drain(now time.Duration, perform func(*Actions)) {
	m.now = now
	if m.writer.writes.takeConfirmation() {
		m.writer.acknowledgeWrites()
	}
	m.writer.writes.removeDelayed(m.writer.tryReleaseWrite)
	m.fenceSet.advanceFences()
	m.sequencer.releaseHeldSets()
	if m.needsFetchPlan {
		m.fetcher.planFetches()
	}
	if m.writer.writes.getHedgeDeadline().hasPassed(now) {
		m.writer.hedgeOverdueWrites()
	}
	m.sender.sendDueMessages()
	m.pipelines.scheduleLazyCommit(m.now)
	perform(&m.actions)
	clear(m.actions.Writes)
	m.actions = Actions{Messages: m.actions.Messages[:0], Writes: m.actions.Writes[:0]}
	m.needsFetchPlan = false
	m.sender.resetMessages()
}

// Status describes the node's progress. LogBytes is left to the driver.
func (m *Machine) Status() storageapi.ReplicationStatus {
	status := storageapi.ReplicationStatus{AppliedEntries: m.committer.appliedCount}
	for _, replica := range m.replicas.all {
		for _, stream := range replica.streams {
			if replica.isFull() {
				status.BacklogEntries += max(stream.getHighestRemote(), stream.committed) - stream.applied
			}
		}
	}
	for _, peer := range m.sessions.peers {
		if peer.id != m.options.Self {
			status.Peers = append(status.Peers, storageapi.PeerStatus{Node: string(peer.id), Reachable: m.isReachable(peer), RoundTrip: peer.roundTrip})
		}
	}
	return status
}

// Stop ends every pending write and withdraws all shards from service. Only Drain may follow.
func (m *Machine) Stop() {
	m.writer.stopWrites()
	m.fenceSet.stopFences()
	m.actions.Freshness = &Freshness{}
}

// NextDeadline returns, after Drain, the future time by which the driver must call Drain and HasBatch again, or 0.
func (m *Machine) NextDeadline() time.Duration {
	next := m.pipelines.getCommitDeadline(m.now)
	next.advanceTo(time.Duration(m.writer.writes.getHedgeDeadline()))
	next.advanceTo(time.Duration(m.writer.writes.replyDueAt))
	for _, peer := range m.sessions.peers {
		next.advanceTo(time.Duration(peer.messageDueAt))
	}
	return time.Duration(next)
}

// Configure makes the node follow a shard map and a catalog version. Both must be durable,
// and the store must already know the catalog.
func (m *Machine) Configure(shardMap *shardmap.Map, catalogVersion uint64) {
	m.recordActivity()
	m.shardMap, m.catalogVersion = shardMap, catalogVersion
	m.configurator.reconcileReplicas()
	for _, peer := range m.sessions.peers {
		m.receiver.receiveHeldMessages(peer)
	}
}

// planTruncation removes the segments that neither a peer nor a departing replica needs.
func (m *Machine) planTruncation() {
	if !m.log.canTruncateBefore(m.log.lastLocation) {
		return
	}
	m.departures.beginRelocation()
	m.logRetainer.truncateBefore(m.departures.limitToSalvageReads(m.logRetainer.findOldestNeeded(true)))
}
