package routing

import (
	"cmp"
	"time"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// A relay is a router of another region that runs a whole query there. A viewer whose node is away
// otherwise costs one remote round trip, and a second one if any other node of the home region is away too.

const (
	// relaysPerRegion keeps the connections between routers from growing with the square of their number.
	relaysPerRegion = 2
	// maxRelaysPerTick is under a tenth of a router's capacity. More would make the relay's own queries late.
	maxRelaysPerTick = 16
)

// chooseRelays sets the relays of each remote region, and returns them all. It keeps those that remain in shardMap.
func (t *Tracker) chooseRelays(shardMap *shardmap.Map) (relays []*Peer) {
	for _, region := range t.regions {
		var candidates []shardmap.NodeID
		for _, node := range shardMap.Nodes {
			isActiveRouter := node.HasRole(shardmap.RoleRouter) && !node.IsDead && !node.IsDraining
			if !region.isHome && node.Region == region.name && isActiveRouter {
				candidates = append(candidates, node.ID)
			}
		}
		previous := map[shardmap.NodeID]*Peer{}
		for _, relay := range region.relays {
			previous[relay.ID] = relay
		}
		region.relays = nil
		for offset := range min(relaysPerRegion, len(candidates)) {
			id := candidates[(t.relayOffset+offset)%len(candidates)]
			relay := cmp.Or(previous[id], &Peer{ID: id, IsRelay: true, region: region, isFullyCurrent: true})
			region.relays, relays = append(region.relays, relay), append(relays, relay)
		}
	}
	return relays
}

// relayLookup redirects an unsent lookup in another region to a relay there, if a second round trip may be needed and would not fit.
func (s *scheduler) relayLookup(call *Call) {
	timeLeft := s.Start.Add(s.Timeout).Sub(s.now)
	isNear := call.RoundTrip == 0 || call.RoundTrip*7/2 < timeLeft
	isForbidden := s.hasUsedRelay || s.tracker.relayCount == maxRelaysPerTick || s.tracker.policy.NoHedging
	if isNear || s.mayBeProven() || isForbidden {
		return
	}
	relay := s.findRelay(call.Peer.region)
	if relay == nil {
		return
	}
	var offered shard.Set
	isCurrent := call.Peer.current.Contains(s.ViewerShard)
	for _, peer := range relay.region.peers {
		if peer.copyIndex == 0 {
			call.relayFanOut++
		}
		if isCurrent {
			offered = offered.Union(peer.current)
		} else {
			offered = offered.Union(peer.serving)
		}
	}
	if offered.Contains(s.ViewerShard) {
		s.tracker.relayCount++
		// The last third of the time is for the home region to supply what the relay could not.
		call.Peer, call.Shards, call.RelayTimeout, s.hasUsedRelay = relay, s.Shards.Intersect(offered), (timeLeft-call.RoundTrip)*2/3, true
	}
}

// chargeUnusedRelay charges a hedge that went to a relay, and was not merged, for a call to each of that region's storage nodes.
func (g *Gather) chargeUnusedRelay() {
	for index := range g.attempts {
		if attempt := &g.attempts[index]; attempt.Peer.IsRelay && attempt.Purpose == PurposeHedge && attempt.merged.IsEmpty() {
			g.chargeDiscardedCalls(attempt.relayFanOut)
		}
	}
}

func (s *scheduler) findRelay(region *region) *Peer {
	for offset := range region.relays {
		relay := region.relays[(int(s.random*(1<<30))+offset)%len(region.relays)]
		if relay.hasReplied() && !s.isUnresponsive(relay) && relay.breaker.getState(s.now) != BreakerOpen {
			return relay
		}
	}
	return nil
}

// ObserveRelayProbe records the reply to the probe of a relay.
func (t *Tracker) ObserveRelayProbe(relay *Peer, sentAt, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	relay.recordReply(sentAt, now, 0)
}
