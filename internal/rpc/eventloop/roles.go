package eventloop

import "time"

// Moving a cache line between two cores can take as long as five system calls' entries, and a core's cache holds either the
// clients' connections or the top tier, not both. So the workers of a busy loop divide the tasks by kind.
// journal/read-path-cpu.md has the measurements.
type role uint8

const (
	roleClient role = iota // Runs arrivals and responses.
	roleNode               // Runs the other tasks: the calls to storage nodes, and the searches that follow their replies.
	roleAny
)

const (
	// maxForeignTasks is the backlog of the other role beyond which an idle worker helps with it.
	maxForeignTasks = 48
	// A loop keeps a worker for each role while its mean load, over loadWindow, exceeds minDividedLoad processors.
	minDividedLoad = 0.8
	loadWindow     = 50 * time.Millisecond
)

// roleState is guarded by Loop.mutex.
type roleState struct {
	// nodeCore is the core whose worker has roleNode. Goroutines change threads whenever they sleep, so a role belongs to a core.
	nodeCore     int
	activeCounts [roleAny + 1]int // Of the workers that are in a round. Those at roleAny are also the woken ones.
	isDivided    bool
	windowStart  time.Duration
	windowWork   time.Duration
}

func (s *roleState) recordWork(work, now time.Duration) {
	s.windowWork += work
	if elapsed := now - s.windowStart; elapsed >= loadWindow {
		s.isDivided = s.windowWork.Seconds() > minDividedLoad*elapsed.Seconds()
		s.windowStart, s.windowWork = now, 0
	}
}

func (s *roleState) chooseRole() role {
	if !s.isDivided {
		return roleAny
	}
	core := getCore()
	if s.activeCounts[roleClient] > 0 && s.activeCounts[roleNode] == 0 {
		s.nodeCore = core
	}
	if core == s.nodeCore {
		return roleNode
	}
	return roleClient
}

// selectQueueLocked returns the queue from which a worker takes its next task, or nil. Flushes follow a round.
func (l *Loop) selectQueueLocked(own role, isAlone bool) *taskQueue {
	clientCount := l.responses.length + l.arrivals.length
	runsNodeTasks := l.ready.length > 0 && (own != roleClient || clientCount == 0 && (isAlone || l.ready.length > maxForeignTasks))
	runsClientTasks := clientCount > 0 && (own != roleNode || l.ready.length == 0 && (isAlone || clientCount > maxForeignTasks))
	switch {
	case runsNodeTasks && (!runsClientTasks || l.popCount%arrivalPeriod != 0):
		return &l.ready
	case !runsClientTasks:
		return nil
	case l.responses.length > 0:
		return &l.responses
	default:
		return &l.arrivals
	}
}
