package follower

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// Mirror decides what a reader or a viewer copy pulls, applies and serves. Its times are those of one monotonic clock that starts at 0.
// It is not safe for concurrent use. The driver calls Advance after every other call.
//
// The version vectors here run ahead of the store from ReceiveReply to FinishPull, and during the application of the result of FinishSnapshot.
// The driver lets no two such periods overlap, nor a call of SetMap.
type Mirror struct {
	self      shardmap.NodeID
	format    pullFormat
	selection Selection

	shards   [shard.MaxCount]*shardCopy // Nil for a shard that is not assigned.
	assigned []*shardCopy               // The others, in ascending order.
	links    []*link                    // To each home and remote of assigned.
	fences   []*CopyFence
	admitted []stream.Entry // The last result of admitEntries.
	// readerExpiry is the end of a reader's lease, which covers all of its shards.
	readerExpiry time.Duration
	// remoteRoundTrip is the shortest that a pull from another region has taken, or 0 before the first.
	remoteRoundTrip time.Duration
	isViewOutdated  bool
	wakeAt          time.Duration
}

// Actions is what the driver does after an input, in this order.
type Actions struct {
	View   *View // Nil if it has not changed.
	Fences []*CopyFence
	Pulls  []*Pull
	// WakeAt is when Advance is due without another input. It is math.MaxInt64 if it never is.
	WakeAt        time.Duration
	NeedsSnapshot bool // BeginSnapshot has a shard.
}

// Reclaim is the argument of one call of Store.Reclaim.
type Reclaim struct {
	Shard   shard.ID
	Horizon time.Time
}

// NewMirror returns that of a reader if selection is empty, and otherwise that of a viewer copy. It needs SetMap.
func NewMirror(self shardmap.NodeID, selection Selection) *Mirror {
	m := &Mirror{self: self, format: formatViewerCopy, selection: selection}
	if selection.IsEmpty() {
		m.format = formatReader
	}
	return m
}

// SetMap adds the shards that layout assigns to the mirror. It returns the others, which the driver drops from the store, except for one being installed.
func (m *Mirror) SetMap(layout *shardmap.Map, getApplied func(shard.ID) stream.Vector, now time.Duration) (unassigned shard.Set) {
	self, _ := layout.FindNode(m.self)
	previousLinks, mirrored := m.links, layout.ListViewerCopyShards(m.self)
	if m.format == formatReader {
		mirrored = layout.ListReadableShards(self.Source)
	}
	m.assigned, m.links, m.isViewOutdated = nil, nil, true
	for id := range shard.FullSet(len(layout.Shards)).All() {
		state := m.shards[id]
		switch {
		case state != nil && state.phase == phaseInstalling:
		case !mirrored.Contains(id):
			m.shards[id] = nil
			unassigned.Add(id)
			continue
		case state == nil:
			state = &shardCopy{id: id, applied: getApplied(id)}
			state.suspend(now)
		}
		if mirrored.Contains(id) {
			state.home, state.remotes = m.findSources(self, layout.Shards[id])
		}
		m.shards[id], m.assigned = state, append(m.assigned, state)
		for _, node := range append([]shardmap.NodeID{state.home}, state.remotes...) {
			if index := slices.IndexFunc(previousLinks, func(l *link) bool { return l.node == node }); m.findLink(node) != nil {
				continue
			} else if index >= 0 {
				m.links = append(m.links, previousLinks[index])
			} else {
				m.links = append(m.links, newLink(node))
			}
		}
	}
	return unassigned
}

func (m *Mirror) findSources(self shardmap.Node, replicas shardmap.Replicas) (home shardmap.NodeID, remotes []shardmap.NodeID) {
	if m.format == formatReader {
		return self.Source, nil
	}
	region := slices.Index(replicas.Log, m.self)
	return replicas.Full[region], slices.Delete(slices.Clone(replicas.Full), region, region+1)
}

func (m *Mirror) findLink(node shardmap.NodeID) *link {
	if index := slices.IndexFunc(m.links, func(l *link) bool { return l.node == node }); index >= 0 {
		return m.links[index]
	}
	return nil
}

// Advance returns what is due.
func (m *Mirror) Advance(now time.Duration) (actions Actions) {
	m.wakeAt = math.MaxInt64
	actions.Fences = m.advanceFences(now)
	for _, state := range m.assigned {
		m.openLinks(state, now)
		actions.NeedsSnapshot = actions.NeedsSnapshot || state.phase == phaseNeedsSnapshot
	}
	for _, l := range m.links {
		if l.isPullDue(now) {
			actions.Pulls = append(actions.Pulls, m.startPull(l, now))
		} else if l.pull == nil && now <= l.openUntil {
			m.scheduleAdvance(l.retryAt)
		}
		l.proofsRequiredAt = -1
	}
	if m.isViewOutdated {
		actions.View, m.isViewOutdated = m.buildView(), false
	}
	actions.WakeAt = m.wakeAt
	return actions
}

func (m *Mirror) scheduleAdvance(at time.Duration) { m.wakeAt = min(m.wakeAt, at) }

// openLinks follows the other regions' replicas too while home cannot keep the shard current. Version vectors discard what arrives twice.
func (m *Mirror) openLinks(state *shardCopy, now time.Duration) {
	home := m.findLink(state.home)
	home.keepOpen(now)
	if len(state.remotes) > 0 && home.isCurrentFor(state.id) && now < m.getOverdueTime(home) {
		m.scheduleAdvance(m.getOverdueTime(home))
		return
	}
	for _, node := range state.remotes {
		m.findLink(node).keepOpen(now)
	}
}

// ReceiveReply returns the entries of a decoded reply that the driver must apply before it calls FinishPull.
func (m *Mirror) ReceiveReply(pull *Pull, now time.Duration) []stream.Entry {
	if pull.link.pull != pull {
		return nil
	}
	return m.admitEntries(pull.reply.entries, pull.From, now)
}

func (m *Mirror) admitEntries(entries []pulledEntry, from shardmap.NodeID, now time.Duration) []stream.Entry {
	admitted := slices.Grow(m.admitted[:0], len(entries))
	for _, entry := range entries {
		switch state := m.shards[entry.Shard]; {
		case state == nil:
		case state.admitEntry(entry):
			admitted = append(admitted, entry.Entry)
		case from == state.home && !entry.follows(state.applied):
			state.suspend(now)
			m.isViewOutdated = true
		}
	}
	m.admitted = admitted
	return admitted
}

// FailEntries records that the store has applied only a part of entries.
func (m *Mirror) FailEntries(entries []stream.Entry, now time.Duration) {
	for _, entry := range entries {
		m.shards[entry.Shard].requireSnapshot(m.shards[entry.Shard].home, now)
	}
	m.isViewOutdated = true
}

// FinishPull takes the proofs of a reply.
func (m *Mirror) FinishPull(pull *Pull, now time.Duration) (reclaims []Reclaim) {
	l, reply := pull.link, &pull.reply
	if l.pull != pull {
		return nil
	}
	l.pull, l.cursor, l.failedAt, l.needsSearch = nil, reply.next, -1, false
	l.spareReply = *reply
	provenAt := min(pull.requestedAt+reply.heldTime, now)
	if isRemote := !slices.ContainsFunc(m.assigned, func(state *shardCopy) bool { return state.home == l.node }); isRemote {
		m.remoteRoundTrip = min(cmp.Or(m.remoteRoundTrip, PullTimeout), now-provenAt+1)
	}
	switch {
	case reply.kind == replyPartial: // Only proofs show whether the outbox has dropped entries meanwhile.
		l.nextProofAt = min(l.nextProofAt, now)
	case reply.kind == replyProven || pull.asksForProofs:
		l.nextProofAt = provenAt + proofInterval
	}
	if reply.kind != replyProven {
		return nil
	}
	var proven, synchronized shard.Set
	l.current, m.isViewOutdated = shard.Set{}, true
	for _, proof := range reply.proofs {
		proven.Add(proof.shard)
		if proof.lag <= stream.StaleAfter {
			l.current.Add(proof.shard)
		}
		if !m.admitProof(l, proof, provenAt, now) {
			continue
		}
		reclaims = append(reclaims, Reclaim{proof.shard, proof.horizon})
		if proof.lag < stream.UnknownLag { // A source that has restarted may lack what it has acknowledged.
			synchronized.Add(proof.shard)
		}
	}
	m.settleFences(l.node, synchronized, pull.requestedAt, now)
	for _, state := range m.assigned {
		if state.phase == phaseServing && !proven.Contains(state.id) {
			state.phase = phaseUnproven // The source has taken the shard out of service.
		}
	}
	m.readerExpiry = provenAt + storageapi.ServingLease
	maps.DeleteFunc(l.gapsSince, func(id shard.ID, _ time.Duration) bool { return m.shards[id] == nil || !proven.Contains(id) })
	if len(l.gapsSince) > 0 { // Once another source has filled the gap, the entries after it must be read again.
		l.needsSearch, l.retryAt = true, now+l.getSearchDelay(now)
	}
	return reclaims
}

func (m *Mirror) admitProof(from *link, proof shardProof, provenAt, now time.Duration) bool {
	switch state := m.shards[proof.shard]; {
	case state == nil || from.node != state.home && !slices.Contains(state.remotes, from.node):
		return false
	case m.format == formatReader:
		return state.admitProof(proof, provenAt)
	default:
		return state.admitViewerProof(from, proof, provenAt, now)
	}
}

// BeginSnapshot returns a shard that the driver must replace with a snapshot from source, or an empty source. It then calls FinishSnapshot.
func (m *Mirror) BeginSnapshot() (id shard.ID, source shardmap.NodeID) {
	for _, state := range m.assigned {
		if state.phase == phaseNeedsSnapshot {
			state.phase = phaseInstalling
			if home := m.findLink(state.home); home != nil && home.current.Contains(state.id) {
				return state.id, state.home // It may have become current since the snapshot was required.
			}
			return state.id, state.snapshotSource
		}
	}
	return 0, ""
}

// FinishSnapshot takes the store's vector after an installation or its failure, and returns the entries that the driver must apply.
func (m *Mirror) FinishSnapshot(id shard.ID, applied stream.Vector, isInstalled bool, now time.Duration) []stream.Entry {
	state := m.shards[id]
	if isInstalled {
		state.lead = nil
	}
	state.suspend(now)
	return m.admitEntries(state.finishSnapshot(applied), "", now)
}

// View is what a mirror serves. It is immutable.
type View struct {
	// Freshness has the assigned shards and, for a reader, the proofs of those in service.
	Freshness    *replication.Freshness
	readerExpiry time.Duration
	leases       map[shard.ID]viewerLease
}

func (m *Mirror) buildView() *View {
	view := &View{Freshness: replication.NewFreshness(0), readerExpiry: m.readerExpiry, leases: map[shard.ID]viewerLease{}}
	for _, state := range m.assigned {
		view.Freshness.Active.Add(state.id)
		if state.phase == phaseServing {
			view.Freshness.AddProof(state.id, state.currentAsOf)
		} else if m.format == formatViewerCopy && state.isFollowing() {
			view.leases[state.id] = state.lease
		}
	}
	return view
}

// GetViewerLag returns the age of the proof of a shard, if a viewer copy serves it.
func (v *View) GetViewerLag(id shard.ID, now time.Duration) (lag time.Duration, isServing bool) {
	lease, isFollowing := v.leases[id]
	lag, isServing = lease.getLag(now)
	return lag, isFollowing && isServing
}
