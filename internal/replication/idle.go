package replication

import (
	"slices"
	"time"
)

const (
	// idleDelay is how long after the last activity a Machine becomes idle.
	idleDelay = 2 * time.Second
	// maxIdleLag exceeds the age that proofs reach while all nodes are idle, which is three heartbeats.
	maxIdleLag = 2 * time.Second
)

// IsIdle reports whether the Machine has nothing to do but exchange heartbeats.
func (m *Machine) IsIdle() bool { return m.isIdle() }

func (n *nodeState) isIdle() bool { return n.now-n.activeAt > idleDelay }

// SkipIdleTicks returns the number of ticks before the next heartbeat if the Machine is idle, and otherwise 0.
// The driver omits those ticks for as long as IsIdle holds. Waking the process costs far more than a tick does.
func (m *Machine) SkipIdleTicks() (count int) {
	if !m.IsIdle() {
		return 0
	}
	if slices.ContainsFunc(m.sessions.peers, (*peer).needsTicks) || slices.ContainsFunc(m.replicas.all, m.needsTicks) {
		m.recordActivity()
		return 0
	}
	for ; m.tickCount%ticksPerHeartbeat != 0; m.tickCount++ {
		count++
	}
	return count
}

func (p *peer) needsTicks() bool { return p.unreachableTicks > 0 || !p.isInOrder }

func (m *Machine) needsTicks(replica *replica) bool {
	isMoving := replica.isRemoved() || replica.layout.Next != nil || len(replica.layout.Retired) > 0
	isLagging := replica.isFull() && m.now-replica.currentAsOf > maxIdleLag
	return isMoving || isLagging || replica.snapshot != nil
}
