package localcluster

import (
	"slices"
	"time"
)

// timeSlice is how long a thread runs while others wait for its core. Linux honors it from version 6.12.
const timeSlice = 300 * time.Microsecond

// priorityTimeSlice is for routers that share cores with storage nodes, so that they preempt when they wake.
// journal/late-answers.md has the measurements.
const priorityTimeSlice = 100 * time.Microsecond

// minPartitionedCores is the core count from which routers and storage nodes run on different cores.
const minPartitionedCores = 16

// schedulingPolicy reduces thread wakeups, which dominate the CPU of many nodes on one machine.
// journal/transport.md and journal/event-loop.md have the measurements.
type schedulingPolicy struct {
	// processorCount is GOMAXPROCS. A router's is at least 2, so that one long goroutine delays no deadline timer.
	// Above the node's share of the cores, it can use those that others leave idle; far above it, idle schedulers spin.
	processorCount int
	// timerSlack is how late timers may fire. It stretches the Go runtime's sleeps of a few microseconds.
	timerSlack time.Duration
	// usesBatchClass selects SCHED_BATCH, in which a woken thread does not preempt the one that woke it.
	usesBatchClass bool
	timeSlice      time.Duration
	niceIncrement  int32
	cores          []int // Empty where affinity is not supported.
}

func chooseSchedulingPolicy(isRouter bool, nodeCount, coreCount int, reservedCores []int) schedulingPolicy {
	policy := schedulingPolicy{processorCount: 2 * coreCount / nodeCount, timerSlack: 500 * time.Microsecond, timeSlice: timeSlice}
	if isRouter {
		// A worker that has waited for the event loop's mutex resumes only after one of the runtime's sleeps.
		policy.processorCount, policy.timerSlack = policy.processorCount/2, time.Microsecond
	}
	policy.processorCount = max(2, min(coreCount, policy.processorCount))
	if nodeCount > coreCount {
		policy.timerSlack, policy.usesBatchClass = time.Millisecond, !isRouter
	}
	if !isRouter && nodeCount >= 4*coreCount {
		policy.processorCount = 1
	}
	cores := slices.DeleteFunc(ListCores(), func(core int) bool { return slices.Contains(reservedCores, core) })
	policy.cores = selectCores(isRouter, cores)
	if isRouter && len(cores) < minPartitionedCores {
		policy.timeSlice = priorityTimeSlice
	}
	return policy
}

// chooseNiceIncrement ranks a load generator above routers, and routers above storage nodes. journal/congestion.md has the measurements.
func chooseNiceIncrement(isRouter bool) int32 {
	if isRouter {
		return 5
	}
	return 10
}

// selectCores gives routers a third of the cores, so that the background work of storage nodes does not make them late.
func selectCores(isRouter bool, cores []int) []int {
	switch {
	case len(cores) < minPartitionedCores:
		return cores
	case isRouter:
		return cores[:len(cores)/3]
	default:
		return cores[len(cores)/3:]
	}
}
