package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"
)

// SweepRow summarizes the measured phase of one trial of a sweep.
type SweepRow struct {
	Scenario    string  `json:"scenario"`
	QueryRate   float64 `json:"offered_query_rate"`
	OpRate      float64 `json:"offered_op_rate"`
	GoodPercent float64 `json:"good_percent"`
	// The CPU times and the calls are per answered query.
	CPUAboveIdleUs float64 `json:"server_cpu_above_idle_us"`
	CPUTotalUs     float64 `json:"server_cpu_total_us"`
	Calls          float64 `json:"calls"`
	// ProvenPercent is nil for servers without a top tier.
	ProvenPercent *float64 `json:"top_tier_proven_percent,omitempty"`
	P99Ms         float64  `json:"p99_ms"`
	// StorageUs is the storage nodes' part of CPUAboveIdleUs.
	StorageUs float64 `json:"storage_cpu_above_idle_us"`
	// NodeTime is that of a traced search on its node, queueing included.
	NodeTime Percentiles `json:"node_time"`
}

// SweepResult compares scenarios on one data set.
type SweepResult struct {
	// IdleCores is what the servers used without requests, before the first scenario or after the
	// last. The lower value counts, because background work that remains from writes can raise either.
	IdleCores        float64    `json:"idle_server_cores"`
	IdleStorageCores float64    `json:"idle_storage_cores"`
	Rows             []SweepRow `json:"rows"`
}

// ListSweepScenarios returns the names of the scenarios that a sweep can run.
func ListSweepScenarios() (names []string) {
	for _, scenario := range listScenarios() {
		if scenario.supportsSweep {
			names = append(names, scenario.name)
		}
	}
	return names
}

// runSweep runs the scenarios between two measurements of the idle cluster.
func (s *session) runSweep(ctx context.Context) error {
	before, err := s.measureSettledCluster(ctx)
	if err != nil {
		return err
	}
	idleTrialCount := len(s.report.Trials)
	if err := s.runScenarios(ctx); err != nil {
		return err
	}
	scenarioTrials := s.report.Trials[idleTrialCount:]
	after, err := s.measureIdleCluster(ctx)
	if err != nil {
		return err
	}
	s.report.Sweep = &SweepResult{IdleCores: min(before.Servers.Cores, after.Servers.Cores), IdleStorageCores: min(before.sumStorageCores(), after.sumStorageCores())}
	for _, trial := range scenarioTrials {
		s.report.Sweep.addTrial(trial)
	}
	return nil
}

// measureSettledCluster repeats the measurement of a dense cluster until its nodes have finished the compactions and the saved
// indexes of the load. Those take minutes, and at 500 queries a second a tenth of a core would count as 200 µs for each.
func (s *session) measureSettledCluster(ctx context.Context) (*PhaseResult, error) {
	const maxSettledCores, maxSettleTime = 0.03, 10 * time.Minute
	for start := time.Now(); ; {
		idle, err := s.measureIdleCluster(ctx)
		if err != nil || !s.Dense || time.Since(start) > maxSettleTime {
			return idle, err
		}
		if !slices.ContainsFunc(idle.Nodes, func(node NodeResult) bool { return node.Role == roleStorage && node.Cores > maxSettledCores }) {
			return idle, nil
		}
	}
}

func (s *session) measureIdleCluster(ctx context.Context) (*PhaseResult, error) {
	idle, err := s.runTrial(ctx, "sweep", 0, []phase{newPhase("idle", 0, s.Duration)})
	if err != nil {
		return nil, err
	}
	return idle.Phases[0], nil
}

func (r *PhaseResult) sumStorageCores() float64 { return sumCoresByRole(r.Nodes)[roleStorage] }

func (r *SweepResult) addTrial(trial *TrialResult) {
	measured := trial.Phases[len(trial.Phases)-1]
	queryCount := float64(measured.Queries.countAnswered())
	microsecondsPerCore := divide(measured.Seconds*1e6, queryCount)
	row := SweepRow{
		Scenario: trial.Scenario, QueryRate: measured.QueryRate, OpRate: measured.OpRate,
		GoodPercent:    computePercent(measured.Queries.Good, measured.Queries.Offered),
		CPUAboveIdleUs: (measured.Servers.Cores - r.IdleCores) * microsecondsPerCore,
		CPUTotalUs:     measured.Servers.Cores * microsecondsPerCore,
		Calls:          divide(measured.Servers.Calls, queryCount),
		P99Ms:          measured.QueryLatency.P99,
		StorageUs:      (measured.sumStorageCores() - r.IdleStorageCores) * microsecondsPerCore,
		NodeTime:       measured.Times.findSlowestStep(stepSearchOnNode),
	}
	if reads := measured.Servers.sumReads(); reads.Reads > 0 {
		row.ProvenPercent = new(100 * reads.Proven / reads.Reads)
	}
	r.Rows = append(r.Rows, row)
}

func writeSweep(output io.Writer, r *SweepResult) {
	fmt.Fprintf(output, "\nserver CPU and calls per answered query; the idle cluster used %.2f cores:\n", r.IdleCores)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	defer table.Flush()
	fmt.Fprintln(table, "scenario\tqueries/s\tops/s\tgood\tus above idle\ton storage\tus in total\tcalls\ttop tier\tp99 ms\tnode ms: p50\tp99\tmax\t")
	for _, row := range r.Rows {
		proven := "-"
		if row.ProvenPercent != nil {
			proven = fmt.Sprintf("%.1f%%", *row.ProvenPercent)
		}
		fmt.Fprintf(table, "%s\t%.0f\t%.0f\t%.2f%%\t%.0f\t%.0f\t%.0f\t%.2f\t%s\t%.1f\t%.2f\t%.2f\t%.2f\t\n",
			row.Scenario, row.QueryRate, row.OpRate, row.GoodPercent, row.CPUAboveIdleUs, row.StorageUs, row.CPUTotalUs, row.Calls, proven, row.P99Ms,
			row.NodeTime.P50, row.NodeTime.P99, row.NodeTime.Max)
	}
}
