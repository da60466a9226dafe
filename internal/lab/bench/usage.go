package bench

import (
	"context"
	"time"

	"github.com/feeddb/feeddb/internal/base/resourceusage"
)

// usageReading is the resource usage of the servers and of this process at one time.
type usageReading struct {
	nodes        []NodeUsage
	time         time.Time
	generatorCPU time.Duration
	generator    resourceusage.Activity
}

func (s *session) readUsage(ctx context.Context) usageReading {
	return usageReading{time: time.Now(), generator: resourceusage.ReadActivity(), generatorCPU: resourceusage.ReadCPUTime(), nodes: s.system.ReadUsage(ctx)}
}

// MachineResult describes the cores of the load generator's machine during a phase.
type MachineResult struct {
	IdleCores float64 `json:"idle_cores"`
	// StolenCores were runnable while the hypervisor ran something else.
	StolenCores float64 `json:"stolen_cores"`
	// Generator is per second.
	Generator resourceusage.Activity `json:"generator_activity"`
}

func subtractMachineUsage(before, after *usageReading) MachineResult {
	rates := computeActivityRates(before.generator, after.generator, after.time.Sub(before.time))
	return MachineResult{rates.Idle + rates.DiskWait, rates.Stolen, rates}
}

func computeActivityRates(before, after resourceusage.Activity, elapsed time.Duration) (rates resourceusage.Activity) {
	after.AddScaled(before, -1)
	rates.AddScaled(after, divide(1, elapsed.Seconds()))
	return rates
}

// NodeResult is what one server process used during a phase. Memory and files are read at its end.
type NodeResult struct {
	Node          string  `json:"node,omitempty"`
	Role          string  `json:"role,omitempty"`
	Cores         float64 `json:"cores"`
	ResidentBytes float64 `json:"resident_bytes"`
	OpenFiles     float64 `json:"open_files"`
	// Activity is per second. It is zero in a sum, for a node that restarted, and for a remote node before 0.4.0.
	Activity resourceusage.Activity `json:"activity,omitzero"`
	RouterCounts
	// Unmeasured is true if the node, or a node of a sum, could not be read.
	Unmeasured bool `json:"unmeasured,omitempty"`
}

// subtractUsage returns the usage between two readings. A node that restarted between them
// counts from its start.
func subtractUsage(before, after *usageReading) (nodes []NodeResult, generatorCores float64) {
	earlier := map[string]NodeUsage{}
	for _, node := range before.nodes {
		earlier[node.Node] = node
	}
	for _, node := range after.nodes {
		start := earlier[node.Node]
		if node.Time.IsZero() {
			nodes = append(nodes, NodeResult{Node: node.Node, Role: node.Role, Unmeasured: true})
			continue
		}
		if start.Time.IsZero() || start.CPUSeconds > node.CPUSeconds || start.Calls > node.Calls {
			start = NodeUsage{Time: before.time}
		}
		cores := (node.CPUSeconds - start.CPUSeconds) / node.Time.Sub(start.Time).Seconds()
		result := NodeResult{Node: node.Node, Role: node.Role, Cores: cores, ResidentBytes: node.ResidentBytes, OpenFiles: node.OpenFiles}
		if start.Activity != (resourceusage.Activity{}) {
			result.Activity = computeActivityRates(start.Activity, node.Activity, node.Time.Sub(start.Time))
		}
		result.TierEntities = node.TierEntities
		result.addCounters(&node.RouterCounts, 1)
		result.addCounters(&start.RouterCounts, -1)
		nodes = append(nodes, result)
	}
	return nodes, (after.generatorCPU - before.generatorCPU).Seconds() / after.time.Sub(before.time).Seconds()
}

func sumCoresByRole(nodes []NodeResult) map[string]float64 {
	coresByRole := map[string]float64{}
	for _, node := range nodes {
		coresByRole[node.Role] += node.Cores
	}
	return coresByRole
}

func sumNodes(nodes []NodeResult) (total NodeResult) {
	for _, node := range nodes {
		total.Cores += node.Cores
		total.ResidentBytes += node.ResidentBytes
		total.OpenFiles += node.OpenFiles
		total.TierEntities += node.TierEntities
		total.addCounters(&node.RouterCounts, 1)
		total.Unmeasured = total.Unmeasured || node.Unmeasured
	}
	return total
}
