package routing

import "time"

// LaneCount is the number of query connections that a router may open to one peer.
const LaneCount = 32

const (
	// minLaneTimeout is the least time without a reply after which calls avoid a lane.
	minLaneTimeout = 4 * time.Millisecond
	// laneRetryTime is when a stalled lane is used again. TCP's retransmission timer takes 200 ms.
	laneRetryTime = 250 * time.Millisecond
	// maxSilentLanes is how many lanes are tried before the silence is attributed to the peer.
	maxSilentLanes = 3
	// A path is lossy after more than maxSilentLanes stalls, until it has none for lossMemoryTime.
	// A lane then carries at most lossyLaneWindow unanswered calls, which bounds the hedges for each stall.
	lossMemoryTime  = 2 * time.Second
	lossyLaneWindow = 2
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
	stallCount int
	lastStall  time.Time
}

// assignLane sets the lane of call, which is not avoidedLane. newestAnswered is that of the peer.
func (s *laneSet) assignLane(call *Call, avoidedLane int, timeout time.Duration, newestAnswered time.Time) {
	index := s.findLane(call.SentAt, avoidedLane, timeout, newestAnswered)
	lane := &s.lanes[index]
	if lane.sentCount == lane.answeredCount {
		lane.waitingSince, lane.isStallCounted = call.SentAt, false
	}
	lane.sentCount++
	call.Lane, call.laneSequence = uint8(index), lane.sentCount
}

func (s *laneSet) findLane(now time.Time, avoidedLane int, timeout time.Duration, newestAnswered time.Time) int {
	silentCount, fallback, fallbackWait := 0, 0, laneRetryTime
	for index := range LaneCount {
		if index == len(s.lanes) {
			s.lanes = append(s.lanes, lane{})
		}
		lane := &s.lanes[index]
		unansweredCount, wait := lane.sentCount-lane.answeredCount, now.Sub(lane.waitingSince)
		switch {
		case index == avoidedLane:
		case unansweredCount == 0 || wait > laneRetryTime:
			lane.answeredCount = lane.sentCount
			return index
		case wait <= timeout && (unansweredCount < lossyLaneWindow || !s.isLossy(now)):
			return index
		case wait <= timeout:
			if wait < fallbackWait {
				fallback, fallbackWait = index, wait
			}
		case newestAnswered.Sub(lane.waitingSince) > stallTime:
			s.countStall(lane, now)
		case !newestAnswered.After(lane.waitingSince):
			if silentCount++; silentCount == maxSilentLanes {
				return index
			}
		}
	}
	return fallback
}

func (s *laneSet) countStall(lane *lane, now time.Time) {
	if lane.isStallCounted {
		return
	}
	if now.Sub(s.lastStall) > lossMemoryTime {
		s.stallCount = 0
	}
	lane.isStallCounted, s.stallCount, s.lastStall = true, s.stallCount+1, now
}

func (s *laneSet) isLossy(now time.Time) bool {
	return s.stallCount > maxSilentLanes && now.Sub(s.lastStall) <= lossMemoryTime
}

func (s *laneSet) recordReply(call *Call, now time.Time) {
	if lane := &s.lanes[call.Lane]; int32(call.laneSequence-lane.answeredCount) > 0 {
		lane.answeredCount, lane.waitingSince, lane.isStallCounted = call.laneSequence, now, false
	}
}
