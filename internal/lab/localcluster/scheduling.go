package localcluster

import (
	"runtime"
	"slices"
	"strconv"
	"sync"

	"github.com/feeddb/feeddb/internal/server/scheduling"
)

// initialProcessorCount is read once, because a load generator in this process changes GOMAXPROCS.
var initialProcessorCount = runtime.GOMAXPROCS(0)

// coreAssignment is the part of the machine that one node gets. The node derives its scheduling.Policy from share.
type coreAssignment struct {
	share scheduling.CoreShare
	cores []int // Empty where affinity is not supported.
	// inheritedPolicy is nil unless Options.AppliesSchedulingPolicy is set.
	inheritedPolicy *scheduling.Policy
}

func (l *launcher) assignCores(isRouter bool) coreAssignment {
	cores := slices.DeleteFunc(ListCores(), func(core int) bool { return slices.Contains(l.options.ReservedCores, core) })
	assignment := coreAssignment{
		share: scheduling.CoreShare{CoreCount: initialProcessorCount, NodeCount: l.layout.countInitialNodes()},
		cores: selectCores(isRouter, cores),
	}
	if l.options.AppliesSchedulingPolicy {
		assignment.inheritedPolicy = new(scheduling.ChoosePolicy(isRouter, assignment.share))
	}
	return assignment
}

// selectCores gives routers a third of the cores, so that the background work of storage nodes does not make them late.
func selectCores(isRouter bool, cores []int) []int {
	switch {
	case len(cores) < scheduling.LargeCoreCount:
		return cores
	case isRouter:
		return cores[:len(cores)/3]
	default:
		return cores[len(cores)/3:]
	}
}

// listVariables returns "NAME=value" pairs for the node's environment.
func (a coreAssignment) listVariables() []string {
	variables := []string{scheduling.CoreShareVariable + "=" + a.share.String()}
	if a.inheritedPolicy != nil {
		variables = append(variables, "GOMAXPROCS="+strconv.Itoa(a.inheritedPolicy.ProcessorCount))
	}
	return variables
}

// applyToThread changes the calling thread, whose settings the processes that it starts inherit.
func (a coreAssignment) applyToThread() {
	setThreadAffinity(a.cores)
	if a.inheritedPolicy != nil {
		a.inheritedPolicy.ApplyToThread()
	}
}

var priorityRequests struct {
	sync.Mutex
	count int
}

// RaisePriority gives this process a router's priority until every caller has called restore.
// A client that measures latency would otherwise count its own wait for a core.
func RaisePriority() (restore func()) {
	priorityRequests.Lock()
	defer priorityRequests.Unlock()
	priorityRequests.count++
	scheduling.Policy{TimeSlice: scheduling.PriorityTimeSlice}.ApplyToProcess()
	return func() {
		priorityRequests.Lock()
		defer priorityRequests.Unlock()
		priorityRequests.count--
		if priorityRequests.count == 0 {
			scheduling.Policy{}.ApplyToProcess()
		}
	}
}
