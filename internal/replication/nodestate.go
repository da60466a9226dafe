package replication

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// nodeState is what every part of a Machine knows: the time, the membership, and the containers that they all fill.
// Its methods are the predicates that several parts share.
type nodeState struct {
	options        Options
	incarnation    uint64
	now            time.Duration
	activeAt       time.Duration // The time of the last input that was not a tick or a heartbeat.
	tickCount      uint64
	shardMap       *shardmap.Map
	catalogVersion uint64

	replicas   replicaSet
	sessions   sessionSet
	pipelines  pipelineSet
	log        logExtent
	unverified unverifiedReplicas

	actions        Actions
	needsFetchPlan bool
}

func (n *nodeState) recordActivity() { n.activeAt = n.now }

func (n *nodeState) setNow(now time.Duration) { n.now = now }

func (n *nodeState) renewIncarnation() { n.incarnation = n.options.Random() | 1 }

// scheduleFetchPlan makes the next Drain look for missing entries.
func (n *nodeState) scheduleFetchPlan() { n.needsFetchPlan = true }

// isReachable reports whether messages have recently passed in both directions.
func (n *nodeState) isReachable(peer *peer) bool {
	return peer.echo > 0 && n.now-peer.echo < peerTimeout
}

// isReachableFull reports whether link is to a full replica on a reachable node.
func (n *nodeState) isReachableFull(link *link) bool {
	return link.isFull() && n.isReachable(link.peer)
}

func (n *nodeState) isSilent(peer *peer) bool {
	return !n.isReachable(peer) || n.now-peer.remoteTimeAt > maxHeartbeatGap
}

func (n *nodeState) hasReachablePair(replica *replica) bool {
	if replica.nearestPartner != nil && n.isReachable(replica.nearestPartner) {
		return true
	}
	for _, link := range replica.links {
		if link.canAcknowledge && n.isReachable(link.peer) {
			return true
		}
	}
	return false
}

func (n *nodeState) getMember(replica *replica) shardmap.Member {
	return shardmap.Member{Node: n.options.Self, Kind: replica.slot.kind()}
}

// isAwaitingRecreation reports whether a replica is being dropped while the shard map has its slot in an active pair.
// Such a replica has no links, and the one that replaces it starts empty.
func (n *nodeState) isAwaitingRecreation(replica *replica) bool {
	id, member := replica.slot.shard(), n.getMember(replica)
	return replica.isRemoved() && int(id) < len(n.shardMap.Shards) &&
		slices.ContainsFunc(n.shardMap.Shards[id].ActivePairs(), func(pair shardmap.Pair) bool { return pair.Contains(member) })
}

func (n *nodeState) isDead(member shardmap.Member) bool {
	node, _ := n.shardMap.FindNode(member.Node)
	return node.IsDead
}

// isGivenUp reports whether the member of link is unreachable in a shard for which an operator has accepted a loss.
func (n *nodeState) isGivenUp(link *link) bool {
	return link.peer.unreachableTicks >= startupGraceTicks && n.shardMap.HasLostMember(link.replica.layout)
}

// isSynchronized reports whether the replica has applied all that the member of link had committed StaleAfter ago.
func (n *nodeState) isSynchronized(link *link) bool {
	return link.synchronizedAsOf > 0 && n.now-link.synchronizedAsOf <= StaleAfter
}

// isAwaitingOnlyDeadMembers reports whether a full replica has a dead member, and has caught up with all others.
// Once an operator has accepted a loss, the reachable full replicas are enough: other nodes may be lost too,
// and a log replica may be handing off.
func (n *nodeState) isAwaitingOnlyDeadMembers(replica *replica) bool {
	isDead := func(link *link) bool { return n.isDead(link.member) }
	isBehind := func(link *link) bool {
		mayBeHandingOff := !link.isFull() && n.shardMap.HasLostMember(replica.layout)
		isExempt := isDead(link) || n.isGivenUp(link) || mayBeHandingOff
		return !isExempt && !n.isSynchronized(link)
	}
	return slices.ContainsFunc(replica.links, isDead) && !slices.ContainsFunc(replica.links, isBehind)
}
