// Package scheduling chooses and applies a node's GOMAXPROCS and kernel scheduling settings.
//
// They reduce thread wakeups, which dominate the CPU of a node with many small messages.
// journal/transport.md, journal/event-loop.md and journal/late-answers.md have the measurements.
package scheduling

import "time"

const (
	timeSlice = 300 * time.Microsecond
	// sharedCoreTimeSlice lets a storage node finish a frame or a batch before the next node of its core runs, and evicts its
	// processor caches. It applies only where routers have other cores. journal/background-work.md has the measurements.
	sharedCoreTimeSlice = 3 * time.Millisecond
	// PriorityTimeSlice makes a thread preempt those with the ordinary time slice when it wakes.
	PriorityTimeSlice = 100 * time.Microsecond
	// LargeCoreCount is the size from which a machine can give routers and storage nodes different cores.
	LargeCoreCount = 16

	routerNice  = 5
	storageNice = 10
)

// Policy holds the settings of one process. Only Linux has those other than ProcessorCount.
type Policy struct {
	// ProcessorCount is GOMAXPROCS. A router's is at least 2, so that one long goroutine delays no deadline timer.
	// Above the node's share of the cores, it can use those that others leave idle; far above it, idle schedulers spin.
	ProcessorCount int
	// TimerSlack is how late timers may fire. It stretches the Go runtime's sleeps of a few microseconds.
	TimerSlack time.Duration
	// UsesBatchClass selects SCHED_BATCH, in which a woken thread does not preempt the one that woke it.
	UsesBatchClass bool
	// TimeSlice is how long a thread runs while others wait for its core. Linux honors it from version 6.12.
	TimeSlice time.Duration
	// Nice applies only to a process that was started at nice 0.
	Nice int32
}

// ChoosePolicy returns the policy of a node with the given share.
func ChoosePolicy(isRouter bool, share CoreShare) Policy {
	policy := Policy{ProcessorCount: 2 * share.CoreCount / share.NodeCount, TimerSlack: 500 * time.Microsecond, TimeSlice: timeSlice, Nice: storageNice}
	if isRouter {
		// A worker that has waited for the event loop's mutex resumes only after one of the runtime's sleeps. With no slack,
		// the runtime's monitor thread takes 3% of the CPU.
		policy.ProcessorCount, policy.TimerSlack, policy.Nice = policy.ProcessorCount/2, 100*time.Microsecond, routerNice
	}
	policy.ProcessorCount = max(2, min(share.CoreCount, policy.ProcessorCount))
	if share.NodeCount > share.CoreCount {
		policy.UsesBatchClass = !isRouter
		if !isRouter || share.CoreCount < LargeCoreCount {
			policy.TimerSlack = time.Millisecond
		}
	}
	if !isRouter && share.NodeCount >= 4*share.CoreCount {
		policy.ProcessorCount = 1
	}
	if policy.UsesBatchClass && share.CoreCount >= LargeCoreCount {
		policy.TimeSlice = sharedCoreTimeSlice
	}
	if isRouter && share.CoreCount < LargeCoreCount {
		policy.TimeSlice = PriorityTimeSlice
	}
	// The nice values rank clients above routers, and routers above storage nodes. On a few cores,
	// one busy program at nice 0 would starve the nodes.
	if share.NodeCount == 1 || share.CoreCount < LargeCoreCount {
		policy.Nice = 0
	}
	return policy
}
