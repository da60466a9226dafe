package replication

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// An op takes effect at the lowest timestamp of its copies. A copy that is logged after the acknowledgement must not
// lower it, so a write with such an op is delayed until every peer would issue a higher timestamp. That takes no time
// while the clocks agree and no token has put the timestamps ahead.

// recordTime updates timeAtStart from peerTime, which is at most maxAge old at now. A delayed message changes it least.
// An asymmetric route makes it wrong by less than a client's request takes on that route.
func (p *peer) recordTime(now time.Duration, peerTime time.Time, maxAge time.Duration) {
	minDelay := min(p.roundTrip, maxAge) / 2
	age := min(max(p.timeAtStart.Add(now).Sub(peerTime), minDelay), maxAge-minDelay)
	p.timeAtStart = peerTime.Add(age - now)
}

// estimateUncertainty returns how far the node's time can be behind or ahead of that of the peers that it has not heard since its start.
func (m *Machine) estimateUncertainty() (maxLag, maxLead time.Duration) {
	isUnheard := func(peer *peer) bool { return peer.incarnation == 0 && peer.id != m.options.Self }
	if m.time.getLevel(m.now) == hlc.LevelUnknown || !slices.ContainsFunc(m.sessions.peers, isUnheard) {
		return 0, 0
	}
	return m.time.estimateUncertainty(m.now)
}

// computeReplyTime returns when each peer's timestamps exceed those of write. It ignores
// a peer that cannot get there before the write times out.
func (m *Machine) computeReplyTime(write *Write) (replyAt time.Duration) {
	maxReplyAt := write.SentAt + write.TimeLeft*9/10
	for _, peer := range m.sessions.peers {
		if peer.clock >= write.Reply.Timestamp || peer.id == m.options.Self {
			continue
		}
		timeAtStart := peer.timeAtStart
		if timeAtStart.IsZero() {
			timeAtStart = write.minTimeAtStart
		}
		if reachedAt := write.Reply.Timestamp.Time().Sub(timeAtStart); reachedAt < maxReplyAt || m.isReachable(peer) {
			replyAt = max(replyAt, min(reachedAt, maxReplyAt)+time.Millisecond)
		}
	}
	return replyAt
}

// replyToWrite passes a write whose Reply is final to the driver, at once or from tryReleaseWrite.
func (m *Machine) replyToWrite(write *Write) {
	if !write.hasProvisionalStamp || len(write.Reply.Failures) == len(write.Ops) || m.computeReplyTime(write) <= m.now {
		m.actions.Writes = append(m.actions.Writes, write)
		return
	}
	m.writes.addDelayed(write)
	delay := m.computeReplyTime(write) - m.now
	for _, peer := range m.sessions.peers {
		if peer.clock < write.Reply.Timestamp && peer.roundTrip < delay && m.isReachable(peer) {
			peer.requestPositions()
		}
	}
}

func (m *Machine) tryReleaseWrite(write *Write) (retryAt time.Duration, isReleased bool) {
	if write.NeedsPreparation {
		if !m.advanceBarriers(write) {
			return write.deadline, false
		}
	} else if replyAt := m.computeReplyTime(write); replyAt > m.now {
		return replyAt, false
	} else {
		m.failOpsOfRemovedReplicas(write)
	}
	m.actions.Writes = append(m.actions.Writes, write)
	return 0, true
}

// failOpsOfRemovedReplicas covers a node that has learned during the delay that no proof counts its pair.
func (m *Machine) failOpsOfRemovedReplicas(write *Write) {
	for index := range write.Ops {
		replica := m.replicas.find(newSlot(write.Ops[index].Shard, shardmap.KindFull))
		hasFailed := func(failure storageapi.WriteFailure) bool { return failure.Index == index }
		if (replica == nil || replica.isRemoved()) && !slices.ContainsFunc(write.Reply.Failures, hasFailed) {
			write.Reply.Failures = append(write.Reply.Failures, storageapi.WriteFailure{Index: index, Unknown: true, Code: api.CodeOutcomeUnknown})
		}
	}
}
