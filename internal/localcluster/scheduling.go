package localcluster

import "time"

// processorOversubscription is how many times the machine's cores the nodes' GOMAXPROCS add up to.
// Above 1, a busy node can use cores that others leave idle; far above it, idle schedulers spin.
const processorOversubscription = 3

// schedulingPolicy reduces thread wakeups, which dominate the CPU of many nodes on one machine.
// journal/transport.md has the measurements.
type schedulingPolicy struct {
	// processorCount is GOMAXPROCS. It is at least 2, so that one long goroutine delays no deadline timer.
	processorCount int
	// timerSlack is how late timers may fire. It stretches the Go runtime's sleeps of a few microseconds.
	timerSlack time.Duration
	// usesBatchClass selects SCHED_BATCH, in which a woken thread does not preempt the one that woke it.
	usesBatchClass bool
	reservedCores  []int
}

func chooseSchedulingPolicy(nodeCount, coreCount int) schedulingPolicy {
	processorCount := max(2, min(coreCount, processorOversubscription*coreCount/nodeCount))
	if nodeCount > coreCount {
		return schedulingPolicy{processorCount: processorCount, timerSlack: time.Millisecond, usesBatchClass: true}
	}
	return schedulingPolicy{processorCount: processorCount, timerSlack: 500 * time.Microsecond}
}
