package routing

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

// A node that is silent to this router may be paused, or only cut off from it. In the second case it still serves the region's other
// routers, so a fence must reach it. The router therefore also probes such a node through its partners, the nodes that share a shard
// with it. A partner that gets a reply is a witness, and forwards the fences. Silence ends a fence only if no partner has had a reply.
const (
	// minIndirectSilence exceeds the lease. With the stallTime and the tick before the first probe, it ends no later than minFenceSilence.
	minIndirectSilence = storageapi.ServingLease + TickInterval
	// A witness is used for witnessMemoryTime after its last success, which allows for a distant region's round trips.
	witnessMemoryTime = 400 * time.Millisecond
)

// indirectHealth is what partners have reported about a peer of the home region since it became overdue. It is guarded by Tracker.mutex.
type indirectHealth struct {
	witness     *Peer // Nil until a partner has reached the peer, which it last did at witnessedAt.
	witnessedAt time.Time
	// firstUnanswered is the first probe since witnessedAt, or zero if there is none.
	firstUnanswered time.Time
	lastProbe       time.Time
	probeCount      int
}

// IndirectProbe asks the driver to have Witness probe Target.
type IndirectProbe struct{ Witness, Target *Peer }

// SelectIndirectProbes follows each Tick.
func (t *Tracker) SelectIndirectProbes(now time.Time) (probes []IndirectProbe) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, peer := range t.probed {
		health := &peer.indirect
		if !peer.region.isHome || !peer.isUnreachable && !peer.isOverdue(now) {
			*health = indirectHealth{}
			continue
		}
		if health.firstUnanswered.Before(t.resumedAt) {
			health.firstUnanswered = time.Time{}
		}
		if now.Sub(health.lastProbe) < urgentProbeInterval {
			continue
		}
		witness := health.findWitness(now)
		if witness == nil {
			witness = t.choosePartner(peer, health.probeCount, now)
		}
		if witness != nil {
			probes, health.lastProbe, health.probeCount = append(probes, IndirectProbe{witness, peer}), now, health.probeCount+1
			if health.firstUnanswered.IsZero() {
				health.firstUnanswered = now
			}
		}
	}
	return probes
}

// ObserveIndirectReply records that the target of probe has replied to its witness.
func (t *Tracker) ObserveIndirectReply(probe IndirectProbe, now time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	health := &probe.Target.indirect
	if health.firstUnanswered = (time.Time{}); health.findWitness(now) == nil || health.witness == probe.Witness {
		health.witness, health.witnessedAt = probe.Witness, now
	}
}

func (h *indirectHealth) findWitness(now time.Time) *Peer {
	if now.Sub(h.witnessedAt) > witnessMemoryTime {
		return nil
	}
	return h.witness
}

// hasExpiredLease reports whether neither this router nor a partner has had a reply from the peer for longer than it serves in a pause.
func (p *Peer) hasExpiredLease(now time.Time) bool {
	since := p.indirect.firstUnanswered
	return p.hasBeenSilentFor(minFenceSilence, now) && !since.IsZero() && now.Sub(since) > minIndirectSilence
}

// choosePartner returns a responsive partner of target, or nil. Consecutive values of turn take the regions in turn, the nearest first.
func (t *Tracker) choosePartner(target *Peer, turn int, now time.Time) *Peer {
	partners, members := map[*region][]*Peer{}, []*Peer{}
	for id, replicas := range t.replicas {
		members = append(append(members[:0], replicas...), t.viewerCopies.holders[id])
		if !slices.Contains(members, target) && !slices.ContainsFunc(t.moves.targets[id], func(moving fenceTarget) bool { return moving.peer == target }) {
			continue
		}
		for _, member := range members {
			isResponsive := member != nil && !member.isUnreachable && !member.isSilent(now, stallTime)
			if isResponsive && member != target && !slices.Contains(partners[member.region], member) {
				partners[member.region] = append(partners[member.region], member)
			}
		}
	}
	regions := slices.DeleteFunc(slices.Clone(t.regions), func(r *region) bool { return partners[r] == nil })
	if len(regions) == 0 {
		return nil
	}
	candidates := partners[regions[turn%len(regions)]]
	return candidates[turn/len(regions)%len(candidates)]
}
