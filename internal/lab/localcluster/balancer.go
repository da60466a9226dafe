package localcluster

import (
	"maps"
	"slices"
	"time"
)

// Storage nodes that far outnumber their cores are pinned to one core each, because the kernel wakes them on busy cores otherwise.
// They do not divide evenly, and the nodes of popular items have twice the load of others. A core that is full delays all
// of its nodes while other cores are a quarter idle, which separate machines would not. So the launcher exchanges
// nodes between cores by their measured load. journal/core-assignment.md has the measurements.
const (
	balanceInterval = 500 * time.Millisecond
	// A core is relieved from minRelievedLoad on, by exchanges that lower its load by at least minRelief.
	minRelievedLoad = 0.5
	minRelief       = 0.015
	maxExchanges    = 12 // In one interval.
)

// pinnedNode is a running process that has one core.
type pinnedNode struct {
	region  string
	core    int
	load    float64 // A moving average, in cores.
	cpuTime time.Duration
}

// exchangeNodes changes the cores of some nodes, to lower the load of the fullest core. Only nodes of one region
// are exchanged, because those wake together and must stay spread over the cores.
func exchangeNodes(nodes []*pinnedNode) {
	loads := map[int]float64{}
	for _, node := range nodes {
		loads[node.core] += node.load
	}
	for range maxExchanges {
		heavy, light := findBestExchange(nodes, loads)
		if heavy == nil {
			return
		}
		loads[heavy.core] -= heavy.load - light.load
		loads[light.core] += heavy.load - light.load
		heavy.core, light.core = light.core, heavy.core
	}
}

// findBestExchange returns a node of the fullest core and a lighter one of another core, or nil if no exchange is worthwhile.
func findBestExchange(nodes []*pinnedNode, loads map[int]float64) (heavy, light *pinnedNode) {
	highestLoad := slices.Max(append(slices.Collect(maps.Values(loads)), minRelievedLoad))
	bestLoad := highestLoad - minRelief
	for _, candidate := range nodes {
		if loads[candidate.core] < highestLoad {
			continue
		}
		for _, other := range nodes {
			difference := candidate.load - other.load
			if resultingLoad := max(highestLoad-difference, loads[other.core]+difference); other.region == candidate.region && resultingLoad < bestLoad {
				heavy, light, bestLoad = candidate, other, resultingLoad
			}
		}
	}
	return heavy, light
}

// balanceCores runs until the launcher has stopped.
func (l *launcher) balanceCores() {
	ticker := time.NewTicker(balanceInterval)
	defer ticker.Stop()
	for measuredAt := time.Now(); ; {
		select {
		case <-l.stopped:
			return
		case <-ticker.C:
		}
		elapsed := time.Since(measuredAt)
		measuredAt = measuredAt.Add(elapsed)
		l.relieveCores(elapsed)
	}
}

func (l *launcher) relieveCores(elapsed time.Duration) {
	var nodes []*pinnedNode
	var processIDs, previousCores []int
	for _, running := range l.listPinnedProcesses() {
		node, processID := running.pinned, running.command.Process.Pid
		cpuTime := max(readCPUTime(processID), node.cpuTime)
		node.load, node.cpuTime = (node.load+(cpuTime-node.cpuTime).Seconds()/elapsed.Seconds())/2, cpuTime
		nodes, processIDs, previousCores = append(nodes, node), append(processIDs, processID), append(previousCores, node.core)
	}
	exchangeNodes(nodes)
	for index, node := range nodes {
		if node.core != previousCores[index] {
			moveProcess(processIDs[index], node.core)
		}
	}
}

func (l *launcher) listPinnedProcesses() (processes []*process) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, m := range l.members {
		if m.process.pinned != nil && m.process.getState() != StateExited {
			processes = append(processes, m.process)
		}
	}
	return processes
}
