package bench

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"text/tabwriter"

	"github.com/feeddb/feeddb/internal/base/resourceusage"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

// TimeTable says where the time of a phase's requests went.
type TimeTable struct {
	Steps []StepResult `json:"steps,omitempty"`
	// LastReplies is by node.
	LastReplies map[string]LastReplies `json:"last_replies,omitempty"`
}

// StepResult describes one step of one kind of request. Percentiles of different steps do not add up.
type StepResult struct {
	Request string `json:"request"`
	Step    step   `json:"step"`
	// LimitMs is the least time that this hardware needs. It is 0 for a step that could be avoided, or is negligible.
	LimitMs float64 `json:"limit_ms"`
	Percentiles
}

// queryWorkMs is the computing that a query needs by the counts of journal/roofline.md.
const queryWorkMs = 0.1

// findFastestMs returns a step's shortest time over all kinds of query. Its 1st percentile stands for that,
// because a difference of several clocks' readings is sometimes too short.
func (m *traceMeasurements) findFastestMs(timed step) float64 {
	var all histogram
	for _, times := range m.Steps {
		if times[timed] != nil {
			all.addFrom(times[timed])
		}
	}
	return float64(all.getCounts().ValueAtPercentile(1)) / 1000
}

// buildTimeTable gives a query the limit of two round trips and its work: all its calls could run side by side.
func buildTimeTable(m *traceMeasurements) TimeTable {
	table := TimeTable{LastReplies: m.LastReplies}
	networkMs, transitMs := m.findFastestMs(stepNetwork), m.findFastestMs(stepCallTransit)
	limits := map[step]float64{
		stepNetwork: networkMs, stepCallTransit: transitMs, stepHalfReplied: transitMs, stepMostReplied: transitMs, stepAllReplied: transitMs,
		stepAfterReplies: queryWorkMs, stepWithoutCalls: queryWorkMs, stepTotal: networkMs + transitMs + queryWorkMs,
	}
	for _, kind := range queryKinds {
		for _, timed := range querySteps {
			if durations := m.Steps[kind][timed]; durations != nil {
				table.Steps = append(table.Steps, StepResult{kind, timed, limits[timed], durations.computePercentiles()})
			}
		}
	}
	return table
}

// addWriteSteps gives a write the limit of a query's two round trips, one to the nearest other region, and one commit.
// The nodes' histograms cover the whole trial and both classes.
func (t *TimeTable) addWriteSteps(r *PhaseResult, m *measurements, before, after nodeDurations) {
	if r.Writes.Acknowledged == 0 || len(after) == 0 {
		return
	}
	nearestMs := slices.MinFunc(r.WriteLatency, func(a, b RegionWrites) int { return cmp.Compare(a.NearestRoundTripMs, b.NearestRoundTripMs) }).NearestRoundTripMs
	commitMs := after.sumSince(before, stepCommit).findQuantileMs(0.1)
	limits := map[step]float64{stepOnOrigin: nearestMs + commitMs, stepCommit: commitMs}
	t.Steps = append(t.Steps, StepResult{"write", stepGenerator, 0, m.WriteDelay.computePercentiles()})
	for _, timed := range []step{stepOnOrigin, stepCommit, stepApply} {
		counts := after.sumSince(before, timed)
		t.Steps = append(t.Steps, StepResult{"write", timed, limits[timed], Percentiles{
			int64(counts[math.Inf(1)]), counts.findQuantileMs(0.5), counts.findQuantileMs(0.9), counts.findQuantileMs(0.99), counts.findQuantileMs(0.999), counts.findQuantileMs(1),
		}})
	}
	roundTripsMs := m.Traces.findFastestMs(stepNetwork) + m.Traces.findFastestMs(stepCallTransit)
	for visibility := range workload.VisibilityCount {
		for _, region := range r.listWrites(visibility) {
			t.Steps = append(t.Steps, StepResult{region.Visibility + " write in " + region.Region, stepTotal, roundTripsMs + region.NearestRoundTripMs + commitMs, region.Percentiles})
		}
	}
}

// findSlowestStep returns a step of the kind of query in which its p99 is highest.
func (t *TimeTable) findSlowestStep(timed step) (slowest Percentiles) {
	for _, row := range t.Steps {
		if row.Step == timed && row.P99 >= slowest.P99 {
			slowest = row.Percentiles
		}
	}
	return slowest
}

func writeTimeTable(output io.Writer, r *PhaseResult) {
	if len(r.Times.Steps) == 0 {
		return
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "\n  time in ms\t\tlimit\tmedian\tslowest 1%\tcount")
	for _, row := range r.Times.Steps {
		fmt.Fprintf(table, "  %s\t%s\t%.2f\t%.2f\t%.2f\t%d\n", row.Request, row.Step, row.LimitMs, row.P50, row.P99, row.Count)
	}
	writeActivities(table, r)
	writeLastReplies(table, r)
}

// writeActivities prints the sum over each role's processes, and the mean of their machines.
func writeActivities(table io.Writer, r *PhaseResult) {
	sums, counts := map[string]resourceusage.Activity{"generator": r.Machine.Generator}, map[string]float64{"generator": 1}
	for _, node := range r.Nodes {
		if node.Activity != (resourceusage.Activity{}) {
			sum := sums[node.Role]
			sum.AddScaled(node.Activity, 1)
			sums[node.Role] = sum
			counts[node.Role]++
		}
	}
	fmt.Fprintln(table, "\n  cores of all\tcomputing\tsystem calls\trun queue\t| one's machine: busy\tdisk wait\tstolen\tidle\tpackets/s")
	for _, role := range slices.Sorted(maps.Keys(sums)) {
		sum, count := sums[role], counts[role]
		fmt.Fprintf(table, "  %.0f %s\t%.2f\t%.2f\t%.2f\t| %.2f\t%.2f\t%.2f\t%.2f\t%.0f\n", count, role, sum.User, sum.System, sum.RunQueue,
			sum.MachineBusy/count, sum.DiskWait/count, sum.Stolen/count, sum.Idle/count, sum.SentPackets/count)
	}
}

// writeLastReplies prints the nodes that were last most often, and compares their cores with the mean storage node's.
func writeLastReplies(table io.Writer, r *PhaseResult) {
	const maxNodeCount = 5
	replies, total := r.Times.LastReplies, LastReplies{}
	if len(replies) == 0 {
		return
	}
	activities, mean := map[string]resourceusage.Activity{}, resourceusage.Activity{}
	storageNodes := slices.DeleteFunc(slices.Clone(r.Nodes), func(node NodeResult) bool { return node.Role == roleRouter })
	for _, node := range storageNodes {
		activities[node.Node], total = node.Activity, total.add(replies[node.Node])
		mean.AddScaled(node.Activity, 1/float64(len(storageNodes)))
	}
	writeNode := func(name string, counts LastReplies, activity resourceusage.Activity) {
		fmt.Fprintf(table, "  %s\t%.1f%%\t%d\t%d\t%d\t%d\t| %.2f\t%.2f\t%.2f\n", name, computePercent(counts.sum(), total.sum()),
			counts.Unanswered, counts.MoreWork, counts.SlowOnNode, counts.InTransit, activity.User+activity.System, activity.RunQueue, activity.Stolen)
	}
	fmt.Fprintln(table, "\n  last reply from\tshare\tunanswered\tmore work\tslow on the node\tin transit\t| a node's cores: used\trun queue\tstolen")
	nodes := slices.SortedFunc(maps.Keys(replies), func(a, b string) int {
		return cmp.Or(cmp.Compare(replies[b].sum(), replies[a].sum()), cmp.Compare(a, b))
	})
	for _, node := range nodes[:min(len(nodes), maxNodeCount)] {
		writeNode(node, replies[node], activities[node])
	}
	writeNode(fmt.Sprint("all ", len(storageNodes)), total, mean)
}
