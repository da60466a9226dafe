package replication

import (
	"slices"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// configurator makes the replicas, their links and the sessions match the shard map.
//
// Membership changes are not logged: the map is durable, so after a crash the same comparison gives the same result.
type configurator struct {
	*nodeState
	timekeeper   *timekeeper
	diskVerifier *diskVerifier
	prover       *prover
	writer       *writer
	snapshotter  *snapshotter
}

// reconcileReplicas creates, relinks and drops replicas until they match the shard map.
func (c *configurator) reconcileReplicas() {
	for _, replica := range c.replicas.all {
		if !replica.isRemoved() && !c.isInMap(replica) {
			c.dropReplica(replica)
		}
	}
	// A replica that is created again in one incarnation must not continue its former stream.
	origin := stream.Origin(c.options.Random())
	for id, layout := range c.shardMap.Shards {
		if !layout.HasNode(c.options.Self) {
			continue
		}
		for _, member := range layout.Members() {
			if member.Node == c.options.Self {
				c.configureReplica(newSlot(shard.ID(id), member.Kind), layout, origin)
			}
		}
	}
	c.sessions.indexLinks(c.replicas.all, len(c.shardMap.Shards))
	c.timekeeper.time.configure(c.shardMap, c.options.Self, c.sessions.peers)
	c.prover.publishFreshness()
}

// wasMember is false for recovered data that no log record describes.
func (c *configurator) wasMember(replica *replica) bool {
	return int(replica.slot.shard()) < len(c.shardMap.Shards) && (replica.pairs != nil || replica.isLogged)
}

// isInMap is false for a replica of an earlier membership.
func (c *configurator) isInMap(replica *replica) bool {
	if !c.wasMember(replica) {
		return false
	}
	layout, member := c.shardMap.Shards[replica.slot.shard()], c.getMember(replica)
	return slices.Contains(layout.Members(), member) && layout.JoinEpoch(member) == replica.joinEpoch
}

func (c *configurator) configureReplica(slot slot, layout shardmap.Replicas, origin stream.Origin) {
	replica := c.replicas.find(slot)
	if replica == nil {
		replica = c.replicas.findOrCreate(slot)
		replica.joinEpoch = layout.JoinEpoch(c.getMember(replica))
		if replica.joinEpoch != 0 { // It has missed the fences until now, and could inherit a proof from before them.
			replica.required.asOf = c.now
		}
		c.pipelines.logReplica(replica, replicaCreated)
		batch := c.pipelines.getNext(PipelineLive)
		batch.created = append(batch.created, replica)
	}
	if replica.isRemoved() || replica.pairs != nil && replica.layout.Epoch == layout.Epoch {
		return
	}
	if replica.pairs == nil {
		replica.origin = origin
	}
	replica.layout = layout
	replica.isActive = replica.isFull() && slices.Contains(layout.Full, c.options.Self)
	replica.reclaim.candidate = 0
	c.prover.configurePairs(replica)
	c.configureSeals(replica)
	c.setLinks(replica, c.buildLinks(replica))
}

func (c *configurator) buildLinks(replica *replica) (links []*link) {
	layout, self := replica.layout, c.getMember(replica)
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
			replica: replica, index: len(links), peer: c.sessions.findOrCreate(c.now, member.Node), member: member,
			joinEpoch: max(replica.joinEpoch, layout.JoinEpoch(member)), pairIndex: pairIndex,
			canAcknowledge: pairIndex >= 0 && pairIndex < activePairCount,
			isActiveFull:   isActiveFull,
			isRetained:     isActiveFull || isNextFull,
		})
	}
	return links
}

// setLinks replaces a replica's links, and restarts the sessions that carry their positions.
func (c *configurator) setLinks(replica *replica, links []*link) {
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
func (c *configurator) dropReplica(replica *replica) {
	if hasEntries := c.wasMember(replica) && !replica.isLogCovered(nil); hasEntries {
		replica.enterState(stateHandingOff)
	} else {
		replica.enterState(stateDropping)
	}
	replica.seals = nil
	c.setLinks(replica, nil)
	c.diskVerifier.clearUnverified(replica)
	c.writer.withdrawAcknowledgements(replica)
	if snapshot := replica.snapshot; snapshot != nil && snapshot.downloadedAt != 0 && !replica.isInBatch {
		c.snapshotter.discardSnapshot(snapshot)
	}
	c.pipelines.scheduleTasks()
}

// dropDivergedReplicas changes the links, so it follows the handling of a whole message.
func (c *configurator) dropDivergedReplicas() {
	if c.diskVerifier.takeDivergence() {
		// With a new incarnation, peers stop waiting for the positions that the replicas have reported.
		c.renewIncarnation()
		c.reconcileReplicas()
	}
}
