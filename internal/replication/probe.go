package replication

import "slices"

// maxProbes covers StaleAfter at one probe for each heartbeat.
const maxProbes = 10

// probeQueue holds statuses of one member, oldest first, each until the replica has applied the
// positions that the member had then. Chasing the newest positions instead would never succeed
// under a steady stream of writes, and one probe at a time would double the apparent lag.
type probeQueue struct {
	probes []probe
	newest memberStatus // The last status added.
}

type probe struct {
	status  memberStatus
	targets []probeTarget
}

type probeTarget struct {
	stream   *streamState
	sequence uint64
}

func (q *probeQueue) add(status memberStatus, streams []*streamState, getPosition func(*streamState) uint64) {
	added := probe{status: status}
	for _, stream := range streams {
		if sequence := getPosition(stream); sequence > stream.applied {
			added.targets = append(added.targets, probeTarget{stream, sequence})
		}
	}
	if len(q.probes) == maxProbes {
		q.probes = slices.Delete(q.probes, 1, 2) // The oldest stays, so that one finishes at any lag.
	}
	q.probes, q.newest = append(q.probes, added), status
}

// takeFinished removes the probes whose targets are applied, and returns the status of the newest.
func (q *probeQueue) takeFinished() (status memberStatus, found bool) {
	isUnapplied := func(target probeTarget) bool { return target.stream.applied < target.sequence }
	for len(q.probes) > 0 && !slices.ContainsFunc(q.probes[0].targets, isUnapplied) {
		status, found = q.probes[0].status, true
		q.probes = slices.Delete(q.probes, 0, 1)
	}
	return status, found
}
