package replication

import (
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// Configure makes the node follow a shard map and a catalog version. Both must be durable,
// and the store must already know the catalog.
func (m *Machine) Configure(shardMap *shardmap.Map, catalogVersion uint64) {
	m.recordActivity()
	m.shardMap, m.catalogVersion = shardMap, catalogVersion
	m.reconcileReplicas()
	for _, peer := range m.sessions.peers {
		m.receiveHeldMessages(peer)
	}
}

func (m *Machine) getMember(replica *replica) shardmap.Member {
	return shardmap.Member{Node: m.options.Self, Kind: replica.slot.kind()}
}

// reconcileReplicas creates, relinks and drops replicas until they match the shard map.
func (m *Machine) reconcileReplicas() {
	for _, replica := range m.replicas.all {
		if !replica.isRemoved() && !m.isInMap(replica) {
			m.dropReplica(replica)
		}
	}
	// A replica that is created again in one incarnation must not continue its former stream.
	origin := stream.Origin(m.options.Random())
	for id, layout := range m.shardMap.Shards {
		if !layout.HasNode(m.options.Self) {
			continue
		}
		for _, member := range layout.Members() {
			if member.Node == m.options.Self {
				m.configureReplica(newSlot(shard.ID(id), member.Kind), layout, origin)
			}
		}
	}
	m.sessions.indexLinks(m.replicas.all, len(m.shardMap.Shards))
	m.time.configure(m.shardMap, m.options.Self, m.sessions.peers)
	m.publishFreshness()
}

// wasMember is false for recovered data that no log record describes.
func (m *Machine) wasMember(replica *replica) bool {
	return int(replica.slot.shard()) < len(m.shardMap.Shards) && (replica.pairs != nil || replica.isLogged)
}

// isInMap is false for a replica of an earlier membership.
func (m *Machine) isInMap(replica *replica) bool {
	if !m.wasMember(replica) {
		return false
	}
	layout, member := m.shardMap.Shards[replica.slot.shard()], m.getMember(replica)
	return slices.Contains(layout.Members(), member) && layout.JoinEpoch(member) == replica.joinEpoch
}

// isAwaitingRecreation reports whether a replica is being dropped while the shard map has its slot in an active pair.
// Such a replica has no links, and the one that replaces it starts empty.
func (m *Machine) isAwaitingRecreation(replica *replica) bool {
	id, member := replica.slot.shard(), m.getMember(replica)
	return replica.isRemoved() && int(id) < len(m.shardMap.Shards) &&
		slices.ContainsFunc(m.shardMap.Shards[id].ActivePairs(), func(pair shardmap.Pair) bool { return pair.Contains(member) })
}

func (m *Machine) configureReplica(slot slot, layout shardmap.Replicas, origin stream.Origin) {
	replica := m.replicas.find(slot)
	if replica == nil {
		replica = m.replicas.findOrCreate(slot)
		replica.joinEpoch = layout.JoinEpoch(m.getMember(replica))
		m.pipelines.logReplica(replica, replicaCreated)
		batch := m.pipelines.getNext(PipelineLive)
		batch.created = append(batch.created, replica)
	}
	if replica.isRemoved() || replica.pairs != nil && replica.layout.Epoch == layout.Epoch {
		return
	}
	if replica.pairs == nil {
		replica.origin = origin
	}
	replica.layout = layout
	replica.isActive = replica.isFull() && slices.Contains(layout.Full, m.options.Self)
	replica.reclaim.candidate = 0
	m.configurePairs(replica)
	m.configureSeals(replica)
	m.setLinks(replica, m.buildLinks(replica))
}

func (m *Machine) buildLinks(replica *replica) (links []*link) {
	layout, self := replica.layout, m.getMember(replica)
	activePairCount := len(layout.ActivePairs())
	for _, member := range layout.Members() {
		isFull := member.Kind == shardmap.KindFull
		if member == self || !isFull && !replica.isFull() {
			continue
		}
		pairIndex := slices.IndexFunc(replica.pairs, func(p pairState) bool { return p.pair.Contains(self) && p.pair.Contains(member) })
		isActiveFull := isFull && slices.Contains(layout.Full, member.Node)
		isNextFull := isFull && layout.Next != nil && slices.Contains(layout.Next.Full, member.Node)
		links = append(links, &link{
			replica: replica, index: len(links), peer: m.sessions.findOrCreate(m.now, member.Node), member: member,
			joinEpoch: max(replica.joinEpoch, layout.JoinEpoch(member)), pairIndex: pairIndex,
			canAcknowledge: pairIndex >= 0 && pairIndex < activePairCount,
			isActiveFull:   isActiveFull,
			isRetained:     isActiveFull || isNextFull,
		})
	}
	return links
}

// setLinks replaces a replica's links, and restarts the sessions that carry their positions.
func (m *Machine) setLinks(replica *replica, links []*link) {
	for _, link := range slices.Concat(replica.links, links) {
		link.peer.restartSession()
	}
	replica.links, replica.logPartners, replica.nearestPartner = links, 0, nil
	replica.fullPeers = nil
	for index := range replica.pairs {
		replica.pairs[index].partner = nil
	}
	for index, link := range links {
		if link.canAcknowledge {
			replica.pairs[link.pairIndex].partner = link.peer
		}
		if link.isFull() {
			replica.fullPeers = append(replica.fullPeers, link.peer)
		} else if link.pairIndex >= 0 {
			replica.logPartners |= 1 << index
		}
	}
	for _, stream := range replica.streams {
		stream.remotes, stream.originPeer = make([]remotePosition, len(links)), nil
	}
}

// dropReplica stops a replica. The maintenance pipeline removes its data once its entries are applied and handed off.
// The drop needs no log record: after a crash, the shard map causes it again.
func (m *Machine) dropReplica(replica *replica) {
	if hasEntries := m.wasMember(replica) && !replica.isLogCovered(nil); hasEntries {
		replica.enterState(stateHandingOff)
	} else {
		replica.enterState(stateDropping)
	}
	replica.seals = nil
	m.setLinks(replica, nil)
	m.clearUnverified(replica)
	m.withdrawAcknowledgements(replica)
	if snapshot := replica.snapshot; snapshot != nil && snapshot.downloadedAt != 0 && !replica.isInBatch {
		m.discardSnapshot(snapshot)
	}
	m.pipelines.scheduleTasks()
}

// withdrawAcknowledgements makes the outcome of a dropped replica's ops unknown in the replies that still wait for the clocks of peers.
// Its pair may have been removed long before, so that no freshness proof covers them.
func (m *Machine) withdrawAcknowledgements(replica *replica) {
	for _, write := range m.writes.delayed {
		for index := 0; index < len(write.Ops) && replica.isFull() && !write.NeedsPreparation; index++ {
			isSameOp := func(failure storageapi.WriteFailure) bool { return failure.Index == index }
			if write.Ops[index].Shard == replica.slot.shard() && !slices.ContainsFunc(write.Reply.Failures, isSameOp) {
				write.Reply.Failures = append(write.Reply.Failures, storageapi.WriteFailure{Index: index, Unknown: true, Code: api.CodeOutcomeUnknown})
			}
		}
	}
}
