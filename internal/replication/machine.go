// Package replication is the replication protocol of one storage node, as a deterministic state
// machine without I/O. Time, randomness, messages and disk completions are its inputs; Drain and
// TakeBatch return the work for a driver to perform. docs/replication.md explains the protocol,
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
	"github.com/feeddb/feeddb/internal/model/hlc"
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
type Machine struct {
	options        Options
	incarnation    uint64
	now            time.Duration
	activeAt       time.Duration // The time of the last input that was not a tick or a heartbeat.
	tickCount      uint64
	shardMap       *shardmap.Map
	catalogVersion uint64

	// Each of these types explains its part of the protocol. The Machine's methods connect them.
	time      clusterTime
	clock     hlc.Clock // Issues the timestamps.
	promise   promise
	replicas  replicaSet
	sessions  sessionSet
	writes    writeQueue
	pipelines pipelineSet
	log       logExtent

	fences       []*Fence
	publishedAt  time.Duration // Of the last Freshness.
	hasSlowLog   bool          // As last reported to the peers.
	appliedCount uint64

	// Entries that wait for others, or that are kept for relaying.
	reorderBuffer reorderBuffer
	heldStreams   []*streamState
	relayableSize int // Invariant: the bytes in the relayableRun of all streams <= relayableSize <= maxRelayableSize.

	// The copying of shards.
	downloadCount int // Invariant: it counts the snapshot of each replica, and the downloads of deleted ones.
	copyLimit     int // The argument of SetCopyLimit.
	blockedPeers  []shardmap.NodeID

	// The departure of replicas.
	lateHandoff        probeTarget // The end of the last handoff that was admitted despite rejectBefore.
	relocation         *relocation // Nil unless one is in progress.
	salvageReads       []salvageRead
	unverified         unverifiedReplicas
	hasDivergedReplica bool // A replica has divergedJoinEpoch and is not removed yet.

	received      message // Reused by Receive.
	entryBuffer   []byte  // Reused by encodeEntry.
	slotPositions []int32 // Reused by collectRuns.

	actions        Actions
	messageBuffer  []byte // Holds the bodies of actions.Messages.
	needsFetchPlan bool
}

// New returns a Machine with no replicas. Call Recover for each record of the log, then
// RecoverApplied for each shard, then Configure, then RecordHorizon for each shard, and replay PlanRecovery before any other input.
func New(options Options) *Machine {
	options.FetchSize = cmp.Or(options.FetchSize, DefaultFetchSize)
	return &Machine{
		options: options, copyLimit: math.MaxInt, incarnation: options.Random() | 1,
		time: clusterTime{readWallClock: options.WallClock},
	}
}

// Tick advances timers, proofs, catch-up, seals and retention.
func (m *Machine) Tick(now time.Duration) {
	m.now = now
	m.time.update(now, &m.clock)
	for _, peer := range m.sessions.peers {
		m.tickPeer(peer)
	}
	for _, replica := range m.replicas.all {
		if replica.state == stateHandingOff {
			m.advanceHandoff(replica)
		}
		if replica.isRemoved() {
			continue
		}
		m.advanceProofs(replica)
		m.advanceSeals(replica)
		if replica.isFull() {
			replica.markOverdue()
			m.advanceServing(replica)
			m.advanceFailover(replica)
			m.advanceSnapshot(replica)
		}
	}
	if m.tickCount%ticksPerRetention == 0 {
		m.advanceReclamation()
		m.planTruncation()
	}
	m.advanceRelocation()
	m.tickCount++
	m.time.recordTick()
	m.reportLogSpeed()
	m.expireWrites()
	m.reorderBuffer.expire(now)
	m.trimRelayableRuns()
	m.needsFetchPlan = true
	m.publishFreshness()
}

// Drain passes the pending actions to perform, which must neither keep them nor call the Machine.
func (m *Machine) Drain(now time.Duration, perform func(*Actions)) {
	m.now = now
	if m.writes.takeConfirmation() {
		m.acknowledgeWrites()
	}
	m.writes.removeDelayed(m.tryReleaseWrite)
	m.advanceFences()
	m.releaseHeldSets()
	if m.needsFetchPlan {
		m.planFetches()
	}
	if m.writes.getHedgeDeadline().hasPassed(now) {
		m.hedgeOverdueWrites()
	}
	for _, peer := range m.sessions.peers {
		if m.shouldSendMessage(peer) {
			m.sendMessage(peer)
		}
	}
	m.pipelines.scheduleLazyCommit(m.now)
	perform(&m.actions)
	clear(m.actions.Writes)
	m.actions = Actions{Messages: m.actions.Messages[:0], Writes: m.actions.Writes[:0]}
	m.messageBuffer, m.needsFetchPlan = m.messageBuffer[:0], false
}

// Status describes the node's progress. LogBytes is left to the driver.
func (m *Machine) Status() storageapi.ReplicationStatus {
	status := storageapi.ReplicationStatus{AppliedEntries: m.appliedCount}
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
