package localcluster

import (
	"runtime"
	"slices"
	"sync"

	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/server/scheduling"
)

// initialProcessorCount is read once, because a load generator in this process changes GOMAXPROCS.
var initialProcessorCount = runtime.GOMAXPROCS(0)

// coreAssignment is the part of the machine that one node gets. The node derives its scheduling.Policy from share.
type coreAssignment struct {
	share scheduling.CoreShare
	cores []int // Empty where affinity is not supported.
}

func (l *launcher) assignCores(m *member) coreAssignment {
	isRouter, nodeIndex := m.node.HasRole(shardmap.RoleRouter), 0
	for index := 0; index < len(l.members) && l.members[index] != m; index++ {
		if l.members[index].node.HasRole(shardmap.RoleRouter) == isRouter {
			nodeIndex++
		}
	}
	cores := slices.DeleteFunc(ListCores(), func(core int) bool { return slices.Contains(l.options.ReservedCores, core) })
	assignment := coreAssignment{
		share: scheduling.CoreShare{CoreCount: initialProcessorCount, NodeCount: l.layout.countInitialNodes()},
		cores: l.layout.selectCores(isRouter, nodeIndex, cores),
	}
	if count := l.options.CoresPerStorageNode; count > 0 {
		assignment.cores = selectOwnCores(isRouter, nodeIndex, cores, count, l.layout.countInitialNodes()-len(Regions)*l.layout.RoutersPerRegion)
		if !isRouter {
			assignment.share = scheduling.CoreShare{CoreCount: min(count, initialProcessorCount), NodeCount: 1}
		}
	}
	return assignment
}

// selectOwnCores gives each of storageCount nodes coreCount cores, and the routers the rest. If none would remain, all nodes share all cores.
func selectOwnCores(isRouter bool, nodeIndex int, cores []int, coreCount, storageCount int) []int {
	switch routerCoreCount := len(cores) - coreCount*storageCount; {
	case routerCoreCount <= 0:
		return cores
	case isRouter:
		return cores[:routerCoreCount]
	default:
		return selectGroup(cores[routerCoreCount:], storageCount, nodeIndex)
	}
}

// A node that stays on a few cores keeps its processor caches, as on a machine of its own. journal/top-tier.md has the measurements.
const coresPerRouter = 2

// selectCores separates routers from storage nodes, whose background work would make them late.
// nodeIndex counts the routers, or else the other nodes.
func (l *layout) selectCores(isRouter bool, nodeIndex int, cores []int) []int {
	if len(cores) < scheduling.LargeCoreCount {
		return cores
	}
	routerCount := len(Regions) * l.RoutersPerRegion
	routerCores, routerGroupCount := cores[:len(cores)/3], 1
	if ownCoreCount := routerCount * coresPerRouter; ownCoreCount >= len(routerCores) && 2*ownCoreCount <= len(cores) {
		routerCores, routerGroupCount = cores[:ownCoreCount], routerCount
	}
	if isRouter {
		return selectGroup(routerCores, routerGroupCount, nodeIndex)
	}
	storageCores := cores[len(routerCores):]
	if l.countInitialNodes()-routerCount < 2*len(storageCores) {
		return storageCores
	}
	return selectGroup(storageCores, len(storageCores), nodeIndex)
}

// selectGroup divides cores into groupCount ranges, which nodes take in turn.
func selectGroup(cores []int, groupCount, nodeIndex int) []int {
	group := nodeIndex % groupCount
	return cores[group*len(cores)/groupCount : (group+1)*len(cores)/groupCount]
}

// listVariables returns "NAME=value" pairs for the node's environment.
func (a coreAssignment) listVariables() []string {
	return []string{scheduling.CoreShareVariable + "=" + a.share.String()}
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
