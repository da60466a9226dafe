package routing

import (
	"math"
	"time"
)

// LaneCount is the number of query connections that a router may open to one peer.
const LaneCount = 32

const (
	// minLaneTimeout is the least time without a reply after which calls avoid a lane.
	minLaneTimeout = 4 * time.Millisecond
	// laneRetryTime is when a stalled lane is used again. TCP's retransmission timer takes 200 ms.
	laneRetryTime = 250 * time.Millisecond
	// maxSilentLanes is how many lanes are tried before the silence is attributed to the peer.
	maxSilentLanes = 3
	// A path is lossy while a lane is stalled, and for minLossyTime afterwards. Each further stall adds lossyTimeStep, up
	// to maxLossyTime. A lane then carries at most lossyLaneWindow unanswered calls, which bounds the hedges for each stall.
	minLossyTime    = 50 * time.Millisecond
	lossyTimeStep   = 250 * time.Millisecond
	maxLossyTime    = 750 * time.Millisecond
	lossyLaneWindow = 4
	// minStalledCalls is how many calls must wait on one lane to show that the path is lossy.
	minStalledCalls = 4
	// minStallTime is how long other lanes must have been answered for a lane to count as stalled.
	minStallTime = 12 * time.Millisecond
)

// lane is one connection to a peer. A lost packet stalls every later call on it.
type lane struct {
	sentCount, answeredCount uint32    // answeredCount is the highest sequence number that has a reply.
	waitingSince             time.Time // The last reply, or the first call after it if none was unanswered.
	isStallCounted           bool
}

// laneSet puts each call on the first lane that is not stalled. Without a fault that is lane 0, so calls share writes.
type laneSet struct {
	lanes      []lane
	lossyUntil time.Time
}

func (t *Tracker) getLaneTimeout() time.Duration {
	return max(t.queueDelay.getOverdueDelay(), minLaneTimeout)
}

// assignLane sets the lane of call, which is not avoidedLane.
func (p *Peer) assignLane(call *Call, avoidedLane int, timeout time.Duration) {
	index := p.findLane(call.SentAt, avoidedLane, timeout)
	lane := &p.lanes[index]
	if lane.sentCount == lane.answeredCount {
		lane.waitingSince, lane.isStallCounted = call.SentAt, false
	}
	lane.sentCount++
	call.Lane, call.laneSequence = uint8(index), lane.sentCount
}

func (p *Peer) findLane(now time.Time, avoidedLane int, timeout time.Duration) int {
	silentCount, leastBusyIndex, leastCount := 0, 0, uint32(math.MaxUint32)
	for index := range LaneCount {
		if index == len(p.lanes) {
			p.lanes = append(p.lanes, lane{})
		}
		lane := &p.lanes[index]
		unansweredCount, wait := lane.sentCount-lane.answeredCount, now.Sub(lane.waitingSince)
		switch {
		case index == avoidedLane:
		case unansweredCount == 0 || wait > laneRetryTime:
			lane.answeredCount = lane.sentCount
			return index
		case wait <= timeout && (unansweredCount < lossyLaneWindow || !p.isLossy(now)):
			return index
		case wait <= timeout:
			if unansweredCount < leastCount {
				leastBusyIndex, leastCount = index, unansweredCount
			}
		case !p.newestAnswered.After(lane.waitingSince):
			silentCount++
			if silentCount == maxSilentLanes && !p.isLossy(now) {
				return index
			}
		case p.newestDelay > minStallTime: // A node that is behind reads its connections in any order.
		case p.newestAnswered.Sub(selectLater(lane.waitingSince, p.stallEnd)) > minStallTime:
			p.countStall(lane, now)
		}
	}
	return leastBusyIndex
}

// findIdleLane returns the first lane from index on that has no unanswered call, or else the last one.
func (s *laneSet) findIdleLane(index int) uint8 {
	for index < min(len(s.lanes), LaneCount-1) && s.lanes[index].sentCount != s.lanes[index].answeredCount {
		index++
	}
	return uint8(index)
}

// countStall ignores a lane with few calls unless the window limited them, since each call may have stalled by itself.
func (s *laneSet) countStall(lane *lane, now time.Time) {
	if !lane.isStallCounted && (lane.sentCount-lane.answeredCount >= minStalledCalls || s.isLossy(now)) {
		lane.isStallCounted = true
		if s.isLossy(now) {
			s.lossyUntil = selectEarlier(s.lossyUntil.Add(lossyTimeStep), now.Add(maxLossyTime))
		}
	}
	if lane.isStallCounted {
		s.lossyUntil = selectLater(s.lossyUntil, now.Add(minLossyTime))
	}
}

func (s *laneSet) isLossy(now time.Time) bool { return s.lossyUntil.After(now) }

func (s *laneSet) recordLaneReply(call *Call, now time.Time) {
	if lane := &s.lanes[call.Lane]; int32(call.laneSequence-lane.answeredCount) > 0 {
		lane.answeredCount, lane.waitingSince, lane.isStallCounted = call.laneSequence, now, false
	}
}
