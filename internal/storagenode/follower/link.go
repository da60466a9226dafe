package follower

import (
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
)

const (
	// PullTimeout bounds one call.
	PullTimeout       = 5 * time.Second
	pullRetryInterval = 100 * time.Millisecond
	// A proof of home may be late by between these times, depending on the distance of the nearest other region.
	minFailoverDelay = 100 * time.Millisecond
	maxFailoverDelay = 300 * time.Millisecond
	// lingerTime keeps a link to another region open between fences, and while home flaps.
	lingerTime = 2 * time.Second
)

// link is the state of a mirror's pulls from one full replica. Those of the home region are always open.
type link struct {
	node       shardmap.NodeID
	openUntil  time.Duration
	cursor     cursor
	pull       *Pull     // In flight, or nil.
	spareReply pullReply // The memory of the last reply.
	retryAt    time.Duration
	failedAt   time.Duration // When the last pull was sent, if it has failed. Otherwise -1.
	// needsSearch makes the next pull send the mirror's positions.
	needsSearch bool
	// proofsRequiredAt is the start of the newest fence that waits for the link, or -1.
	proofsRequiredAt time.Duration
	nextProofAt      time.Duration
	// current holds the shards that were current in the last proofs.
	current shard.Set
	// gapsSince holds the shards whose last proofs the mirror did not cover, with the time of the first.
	gapsSince map[shard.ID]time.Duration
}

// Pull is a call that the driver makes. It passes the outcome to Mirror.ReceiveReply or Mirror.FailPull.
type Pull struct {
	From shardmap.NodeID
	Body []byte

	link          *link
	requestedAt   time.Duration
	asksForProofs bool
	reply         pullReply
}

// CatalogVersion returns the version that the store needs for the entries of the reply.
func (p *Pull) CatalogVersion() uint64 { return p.reply.catalogVersion }

// Decode sets the reply, which aliases body.
func (p *Pull) Decode(body []byte) error { return p.reply.decode(body) }

func newLink(node shardmap.NodeID) *link {
	return &link{node: node, openUntil: -1, failedAt: -1, proofsRequiredAt: -1, needsSearch: true, gapsSince: map[shard.ID]time.Duration{}}
}

func (l *link) keepOpen(now time.Duration) {
	if now > l.openUntil && l.pull == nil { // The mirror has had the entries after cursor from another source.
		l.cursor, l.needsSearch = cursor{}, true
		clear(l.gapsSince)
	}
	l.openUntil = now + lingerTime
}

func (l *link) requireProofs(asOf, now time.Duration) {
	l.keepOpen(now)
	l.proofsRequiredAt = max(l.proofsRequiredAt, asOf)
}

func (l *link) hasFailedSince(start time.Duration) bool { return l.failedAt >= start }

// getOverdueTime returns when home counts as silent unless it has brought further proofs. The rest of the lease allows for a new
// connection to another region, and a pull. An earlier time would add to the load of a node that is merely busy.
func (m *Mirror) getOverdueTime(home *link) time.Duration {
	if m.remoteRoundTrip == 0 {
		return home.nextProofAt + minFailoverDelay
	}
	return home.nextProofAt + max(maxFailoverDelay-3*m.remoteRoundTrip, minFailoverDelay)
}

// isCurrentFor reports whether the link delivers current proofs for a shard, and all of its entries.
func (l *link) isCurrentFor(id shard.ID) bool {
	_, hasGap := l.gapsSince[id]
	return l.current.Contains(id) && !hasGap
}

// getSearchDelay is longer once every gap has lasted, because a search reads the whole outbox.
func (l *link) getSearchDelay(now time.Duration) time.Duration {
	for _, since := range l.gapsSince {
		if now-since < gapTimeout {
			return pullRetryInterval
		}
	}
	return lingerTime
}

// isPullDue reports whether to send a pull now. For a fence, that replaces one which waits at the source.
func (l *link) isPullDue(now time.Duration) bool {
	isFenced := l.proofsRequiredAt >= 0
	if l.pull != nil {
		return isFenced && !l.pull.asksForProofs
	}
	return now <= l.openUntil && (now >= l.retryAt || isFenced)
}

func (m *Mirror) startPull(l *link, now time.Duration) *Pull {
	request := pullRequest{format: m.format, cursor: l.cursor, waitTime: max(0, l.nextProofAt-now), selectionKey: m.selection.Key}
	if l.needsSearch || l.proofsRequiredAt >= 0 {
		request.waitTime = 0
	}
	if l.needsSearch && m.format == formatViewerCopy {
		request.positions, request.searchedAge = m.listPositions(l, now)
	}
	l.pull = &Pull{From: l.node, Body: request.encode(), link: l, requestedAt: now, asksForProofs: request.waitTime == 0}
	l.pull.reply, l.spareReply = l.spareReply, pullReply{}
	return l.pull
}

// listPositions also returns the age of the oldest entry that the copy may lack, or 0 if that is unknown. Too low an age only causes a gap, and so a further search.
func (m *Mirror) listPositions(l *link, now time.Duration) (positions []shardPosition, searchedAge time.Duration) {
	isKnown := len(l.gapsSince) == 0
	for _, state := range m.assigned {
		lag, isServing := state.lease.getLag(now)
		positions, searchedAge, isKnown = append(positions, shardPosition{state.id, state.applied}), max(searchedAge, lag+time.Second), isKnown && isServing
	}
	if !isKnown {
		return positions, 0
	}
	return positions, searchedAge
}

// FailPull records that pull has no usable reply.
func (m *Mirror) FailPull(pull *Pull, now time.Duration) {
	if l := pull.link; l.pull == pull {
		l.pull, l.failedAt, l.retryAt, l.needsSearch, l.current = nil, pull.requestedAt, now+pullRetryInterval, true, shard.Set{}
	}
}
