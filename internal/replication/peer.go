package replication

import (
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// peer is the session with one node that shares a shard with this one. A node that holds both
// kinds of replica of one shard is its own peer.
//
// A message with statuses carries every position that has changed since it was last sent. While no
// message is lost, the receiver then knows at least what the sender had committed at the echoed time.
type peer struct {
	id         shardmap.NodeID
	machineKey string
	links      []*link // Invariant: not empty.
	linksByKey []*link // Indexed by the linkKey that the peer sends.

	incarnation uint64        // 0 until the first handshake.
	acceptedAt  time.Duration // When incarnation was first heard.
	// echo is the newest local time that the peer has returned: it was alive after that time.
	// Invariant: echo <= now, and it is 0 before the first handshake.
	echo time.Duration
	// positionsEcho is the echo of the newest message with positions. A hello has none, although it may follow a request for them.
	positionsEcho    time.Duration
	remoteTime       time.Duration // The highest sentAt received, for the next echo.
	remoteTimeAt     time.Duration // When remoteTime arrived.
	roundTrip        time.Duration
	timeAtStart      time.Time     // Its corrected time at now = 0, or zero if that is unknown.
	clock            hlc.Timestamp // The highest that it has reported.
	rejectBefore     int64
	unreachableTicks int
	hasSlowLog       bool
	mayHavePacks     bool // It was unreachable for long enough to prepare some, and has sent nothing else since.

	receivedSequence uint64
	isInOrder        bool // No message is missing since the last full state.
	heldMessages     [][]byte
	heldSize         int

	sentSequence    uint64
	fullStateSentAt time.Duration
	isMessageDue    bool // The next Drain sends a message with all of dirtyPositions.
	isStatusDue     bool
	isFullStateDue  bool
	needsPositions  bool
	dirtyPositions  []dirtyPosition
	positionsSentAt time.Duration

	// messageDueAt is when pushes and confirmations are sent. Invariant: it is set while there are pushes.
	messageDueAt  deadline
	messageSentAt time.Duration
	pushes        pushBuffer
	linksWithSet  []*link // Those for which a counter set was queued since the last message.
	isPushAwaited bool    // A write in pushes expects its first confirmation from this peer.
	awaitedPushAt time.Duration
	// confirmations holds the members of dirtyPositions whose entries the peer has pushed.
	confirmations   []*streamState
	hasPushedLazily bool // A run has arrived without flagNeedsCommit since the last message with it.

	fetches      [2]*Fetch // In flight, indexed by the kind of the local replicas.
	fetchTimeout time.Duration
}

type pushBuffer struct {
	data       []byte
	lastOrigin stream.Origin
}

func (b *pushBuffer) addRun(run *Run) { b.data = run.appendItem(b.data, &b.lastOrigin) }

type dirtyPosition struct {
	link   *link
	stream *streamState
}

// restartSession makes both sides send their full state.
func (p *peer) restartSession() {
	p.clearDirtyPositions()
	p.isInOrder, p.isFullStateDue, p.isMessageDue = false, true, true
}

func (p *peer) clearDirtyPositions() {
	for _, dirty := range p.dirtyPositions {
		dirty.stream.dirtyLinks &^= 1 << dirty.link.index
	}
	p.dirtyPositions = p.dirtyPositions[:0]
	p.clearConfirmations()
}

func (p *peer) clearConfirmations() {
	for _, stream := range p.confirmations {
		stream.isConfirmationQueued = false
	}
	p.confirmations = p.confirmations[:0]
}

// recordRoundTrip follows a shorter sample at once and a longer one slowly, since that may be queueing.
func (p *peer) recordRoundTrip(sample time.Duration) {
	if p.roundTrip == 0 || sample < p.roundTrip {
		p.roundTrip = sample
	} else {
		p.roundTrip += (sample - p.roundTrip) / 16
	}
}

func (p *peer) scheduleStatus() { p.isStatusDue, p.isMessageDue = true, true }

// requestPositions asks for positions that would otherwise come with the peer's next heartbeat.
func (p *peer) requestPositions() { p.needsPositions, p.isMessageDue = true, true }
