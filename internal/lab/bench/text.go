package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/feeddb/feeddb/internal/lab/workload"
)

const gibibyte = 1 << 30

func writeLoad(output io.Writer, r *LoadResult) {
	fmt.Fprintf(output, "loaded %d %s in %.1f s on %.1f server cores (%s): %.0f/s per core, %.2f GiB resident\n",
		r.Count, r.Entities, r.Seconds, r.ServerCores, formatMap(r.CoresByRole, "%.1f"), r.PerCoreSecond, r.ResidentBytes/gibibyte)
}

func writeTrial(output io.Writer, trial *TrialResult) {
	for _, phase := range trial.Phases {
		if phase.Name != warmupPhaseName || !isCorrect(phase.Gates) {
			fmt.Fprintf(output, "\n%s, %s: %.0f queries/s and %.0f ops/s for %.1f s\n", trial.Scenario, phase.Name, phase.QueryRate, phase.OpRate, phase.Seconds)
			writePhase(output, phase)
		}
	}
}

func writeRow(output io.Writer, label, format string, arguments ...any) {
	fmt.Fprintf(output, "  %-21s %s\n", label, fmt.Sprintf(format, arguments...))
}

func (c QueryCounts) String() string {
	return fmt.Sprintf("%d good of %d (%.3f%%); %d degraded, %d incomplete, %d slow, %d late, %d blank, %d failed, %d unsent",
		c.Good, c.Offered, computePercent(c.Good, c.Offered), c.Degraded, c.Incomplete, c.Slow, c.Late, c.Blank, c.Failed, c.Unsent)
}

func formatMap[Value any](values map[string]Value, valueFormat string) string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(values)) {
		parts = append(parts, name+" "+fmt.Sprintf(valueFormat, values[name]))
	}
	return strings.Join(parts, ", ")
}

func writePhase(output io.Writer, r *PhaseResult) {
	if r.Queries.Offered > 0 {
		writeRow(output, "answers", "%v", r.Queries)
		writeRow(output, "query latency", "%v", r.QueryLatency)
	}
	if r.SideQueries.Offered > 0 {
		writeRow(output, "side queries", "%v", r.SideQueries)
	}
	if len(r.Causes) > 0 {
		writeRow(output, "causes", "%s", formatMap(r.Causes, "%d"))
	}
	for _, region := range r.WriteLatency {
		if region.Count > 0 {
			writeRow(output, region.Visibility+" writes "+region.Region, "%v", region.Percentiles)
		}
	}
	writeUsage(output, r)
	if len(r.Figures) > 0 {
		writeRow(output, "figures", "%s", formatMap(r.Figures, "%.2f"))
	}
	writeGates(output, r.Gates, r.Errors)
	if r.Name == steadyPhaseName {
		writeTimeTable(output, r)
	}
}

func writeUsage(output io.Writer, r *PhaseResult) {
	writeRow(output, "servers", "%.2f cores (%s), %.2f GiB resident, %.0f open files", r.Servers.Cores, formatMap(sumCoresByRole(r.Nodes), "%.2f"), r.Servers.ResidentBytes/gibibyte, r.Servers.OpenFiles)
	if r.Servers.Unmeasured {
		writeRow(output, "", "the usage of a node that was down or did not respond is not included")
	}
	cpuMicroseconds := r.Servers.Cores * r.Seconds * 1e6
	if queryCount := float64(r.Queries.countAnswered() + r.SideQueries.countAnswered()); queryCount > 0 {
		writeRow(output, "per query", "%.0f us of server CPU with its writes, %.2f calls, %.2f%% of them hedges; the client hedged %.2f%%",
			cpuMicroseconds/queryCount, r.Servers.Calls/queryCount, 100*divide(r.Servers.Hedges, r.Servers.Calls), r.getClientHedgePercent())
	} else if r.OpRate > 0 {
		writeRow(output, "per op", "%.1f us of server CPU", divide(cpuMicroseconds, float64(r.Writes.Acknowledged)))
	}
	writeRouterCounts(output, r)
	writeRow(output, "load generator", "%.2f cores; send delay %v", r.GeneratorCores, r.SendDelay)
	writeRow(output, "its machine", "%.2f cores idle, %.2f taken by the hypervisor", r.Machine.IdleCores, r.Machine.StolenCores)
}

// writeRouterCounts prints nothing for servers without the metrics.
func writeRouterCounts(output io.Writer, r *PhaseResult) {
	for _, kind := range readKinds {
		if counts := r.Servers.ReadsByKind[kind]; counts.Reads > 0 {
			writeRow(output, "per "+kind+" query", "%.2f calls, %.2f%% of %.0f proven by the top tier", counts.Calls/counts.Reads, 100*counts.Proven/counts.Reads, counts.Reads)
		}
	}
	routerCount := 0.0
	for _, node := range r.Nodes {
		if len(node.ReadsByKind) > 0 {
			routerCount++
		}
	}
	if routerCount > 0 {
		writeRow(output, "top tier per router", "%.0f entities, %.0f updates/s, %.0f bytes/s",
			r.Servers.TierEntities/routerCount, divide(r.Servers.TierUpdates, routerCount*r.Seconds), divide(r.Servers.TierBytes, routerCount*r.Seconds))
	}
}

func writeGates(output io.Writer, gates []Gate, errors []string) {
	for _, gate := range gates {
		verdict := "FAIL "
		if gate.Passed {
			verdict = "pass "
		}
		writeRow(output, verdict+gate.Name, "%s", gate.Detail)
	}
	for _, message := range errors {
		writeRow(output, "error", "%s", message)
	}
}

// describeConditions returns the start of the headline, which is empty unless the system is a feeddb cluster.
func describeConditions(topology *Topology) string {
	if topology.StorageNodesPerRegion == 0 {
		return ""
	}
	conditions := "plaintext"
	if topology.TLS {
		conditions = "TLS"
	}
	if topology.LacksVisibility {
		conditions += ", no eventual writes"
	}
	return fmt.Sprintf("%.4g storage nodes a region, %s, ", topology.StorageNodesPerRegion, conditions)
}

// writeSummaries prints one line for each steady phase, with the figures by which runs are compared.
func writeSummaries(output io.Writer, trials []*TrialResult) {
	for _, trial := range trials {
		index := slices.IndexFunc(trial.Phases, func(r *PhaseResult) bool { return r.Name == steadyPhaseName })
		if index < 0 {
			continue
		}
		r := trial.Phases[index]
		fmt.Fprintf(output, "\nsummary %s %.0f/s: good %.3f%%, p50 %.1f p99 %.1f ms, late %d, refused %d; write p99 immediate %.0f eventual %.0f ms; "+
			"cores %s, generator %.2f, idle %.2f; %.0f good/s per core; failed: %s",
			trial.Scenario, r.QueryRate, computePercent(r.Queries.Good, r.Queries.Offered), r.QueryLatency.P50, r.QueryLatency.P99, r.Queries.Late+r.Queries.Unsent, r.Queries.Failed,
			r.findWorstWriteP99(workload.Immediate), r.findWorstWriteP99(workload.Eventual),
			formatMap(sumCoresByRole(r.Nodes), "%.2f"), r.GeneratorCores, r.Machine.IdleCores, r.GoodPerCore, cmp.Or(strings.Join(listFailedGates(r.Gates), " "), "none"))
	}
}

// writeConclusion prints the final checks, and the headline as the last line.
func writeConclusion(output io.Writer, report *Report, failedGates []string) {
	fmt.Fprintln(output, "\nafter the load:")
	writeGates(output, report.Verification.Gates, report.Verification.Errors)
	if report.Sweep != nil {
		writeSweep(output, report.Sweep)
	} else {
		writeSummaries(output, report.Trials)
	}
	verdict := "all gates passed"
	if !report.Passed {
		verdict = "FAILED gates: " + strings.Join(failedGates, ", ")
	}
	fmt.Fprintf(output, "\nseed %d, %d items: %s\n", report.Seed, report.ItemCount, verdict)
	if r := report.Headline; r != nil {
		qualifier := ""
		if !report.Correct || len(listFailedGates(r.Gates)) > 0 {
			qualifier = " (gates failed)"
		}
		fmt.Fprintf(output, "%s%.0f queries/s%s, p99 %.1f ms, %.2f server cores, %.2f GiB: %.0f good answers/s per server core\n",
			describeConditions(&report.Topology), r.QueryRate, qualifier, r.QueryLatency.P99, r.Servers.Cores, r.Servers.ResidentBytes/gibibyte, r.GoodPerCore)
	}
}
