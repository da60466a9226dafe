package replication

import "time"

// A write waits for up to two commits of its origin. So a node with a slow log turns writes away, and
// their routers send them to another region, unless the logs there are slow too.
const (
	// A node tells its peers of a commit that takes slowCommitTime, and turns writes away from
	// divertingCommitTime. The difference lets nodes that stall together hear of each other first.
	slowCommitTime      = 150 * time.Millisecond
	divertingCommitTime = 2 * slowCommitTime
	// commitTimeValidity is how long the duration of the last commit predicts that of the next.
	commitTimeValidity = 2 * time.Second
)

func (f *failoverMonitor) reportLogSpeed() {
	if isSlow := f.pipelines.estimateCommitTime(f.now) > slowCommitTime; isSlow != f.hasSlowLog {
		f.hasSlowLog = isSlow
		for _, peer := range f.sessions.peers {
			peer.isMessageDue = true
		}
	}
}

// shouldDivertWrites reports whether another full replica would acknowledge the replica's writes much sooner.
func (f *failoverMonitor) shouldDivertWrites(replica *replica) bool {
	return f.hasSlowLog && f.pipelines.estimateCommitTime(f.now) > divertingCommitTime && replica.hasFastPartner()
}

// hasFastPartner reports whether a remote full replica confirms in time, and has no slow log.
func (r *replica) hasFastPartner() bool {
	return r.nearestPartner != nil && !r.nearestPartner.hasSlowLog && !r.failover.usesLog
}

func (p *peer) estimateConfirmationTime() time.Duration {
	if p.hasSlowLog {
		return p.roundTrip + slowCommitTime
	}
	return p.roundTrip
}
