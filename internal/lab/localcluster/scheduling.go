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
	if count := l.options.CoresPerStorageNode; count > 0 {
		return l.layout.assignOwnCores(isRouter, nodeIndex, cores, count)
	}
	return l.layout.assignSharedCores(isRouter, nodeIndex, cores)
}

func (l *layout) countRouters() int { return len(Regions) * l.RoutersPerRegion }

func (l *layout) getMachineShare() scheduling.CoreShare {
	return scheduling.CoreShare{CoreCount: initialProcessorCount, NodeCount: l.countInitialNodes()}
}

// assignOwnCores gives each node other than a router coreCount cores, and the routers the rest. If none would remain, all nodes share all cores.
func (l *layout) assignOwnCores(isRouter bool, nodeIndex int, cores []int, coreCount int) coreAssignment {
	storageCount := l.countInitialNodes() - l.countRouters()
	routerCores, storageCores := cores, cores
	if routerCoreCount := len(cores) - coreCount*storageCount; routerCoreCount > 0 {
		routerCores, storageCores = cores[:routerCoreCount], selectGroup(cores[routerCoreCount:], storageCount, nodeIndex)
	}
	if isRouter {
		return coreAssignment{l.getMachineShare(), routerCores}
	}
	return coreAssignment{scheduling.CoreShare{CoreCount: min(coreCount, initialProcessorCount), NodeCount: 1}, storageCores}
}

// A node that stays on a few cores keeps its processor caches, as on a machine of its own. journal/top-tier.md has the measurements.
const coresPerRouter = 2

// assignSharedCores keeps storage nodes off the routers' cores, because their background work would make the routers late.
// A router with cores of its own may take one more from the storage nodes, but only if those can move to other cores.
// Pinned ones would wait for it, and lose more than it gains. journal/core-assignment.md compares the alternatives.
// nodeIndex counts the routers, or else the other nodes.
func (l *layout) assignSharedCores(isRouter bool, nodeIndex int, cores []int) coreAssignment {
	if len(cores) < scheduling.LargeCoreCount {
		return coreAssignment{l.getMachineShare(), cores}
	}
	routerCoreCount := l.countRouters() * coresPerRouter
	hasOwnCores := routerCoreCount >= len(cores)/3 && 2*routerCoreCount <= len(cores)
	if !hasOwnCores {
		routerCoreCount = len(cores) / 3
	}
	routerCores, storageCores := cores[:routerCoreCount], cores[routerCoreCount:]
	isStoragePinned := l.countInitialNodes()-l.countRouters() >= 2*len(storageCores)
	switch {
	case isRouter && hasOwnCores && isStoragePinned:
		return coreAssignment{scheduling.CoreShare{CoreCount: coresPerRouter, NodeCount: 1}, selectGroup(routerCores, l.countRouters(), nodeIndex)}
	case isRouter && hasOwnCores:
		return coreAssignment{scheduling.CoreShare{CoreCount: coresPerRouter + 1, NodeCount: 1}, slices.Concat(selectGroup(routerCores, l.countRouters(), nodeIndex), storageCores)}
	case isRouter:
		return coreAssignment{l.getMachineShare(), routerCores}
	case !isStoragePinned:
		return coreAssignment{l.getMachineShare(), storageCores}
	default:
		return coreAssignment{l.getMachineShare(), selectGroup(storageCores, len(storageCores), nodeIndex)}
	}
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
