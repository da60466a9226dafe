package bench

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/lab/workload"
)

// Report is the result of a benchmark run. Its JSON form is the output of --json.
type Report struct {
	Seed           uint64         `json:"seed"`
	ItemCount      int            `json:"item_count"`
	GeneratorCount int            `json:"generator_count"`
	Topology       Topology       `json:"topology"`
	Loads          []LoadResult   `json:"loads"`
	Trials         []*TrialResult `json:"trials"`
	Sweep          *SweepResult   `json:"sweep,omitempty"`
	Verification   *Verification  `json:"verification"`
	// Correct is true if every correctness gate of the run passed.
	Correct bool `json:"correct"`
	// Passed is true if the run is correct, and the trial that a search selected, or every trial
	// at a fixed rate, passed its other gates too.
	Passed bool `json:"passed"`
	// Headline is the full-length standard phase at the highest passing rate or, if none passed, the last one.
	Headline *PhaseResult `json:"headline,omitempty"`
}

// TrialResult is one scenario at one rate.
type TrialResult struct {
	Scenario string         `json:"scenario"`
	Rate     float64        `json:"rate"`
	Phases   []*PhaseResult `json:"phases"`
}

// PhaseResult describes one period of constant offered load. Rates are per second.
type PhaseResult struct {
	Name      string    `json:"name"`
	Start     time.Time `json:"start"`
	Seconds   float64   `json:"seconds"`
	QueryRate float64   `json:"offered_query_rate"`
	OpRate    float64   `json:"offered_op_rate"`
	GoodRate  float64   `json:"good_answer_rate"`
	// GoodPerCore is GoodRate divided by the cores that all server processes used. It is 0 if one is unmeasured.
	GoodPerCore float64 `json:"good_answers_per_second_per_server_core"`

	Queries QueryCounts `json:"queries"`
	// SideQueries are the off-standard queries that a scenario mixes into the standard ones.
	SideQueries QueryCounts `json:"side_queries,omitzero"`
	// Feeds counts those of an outage that no other region can cover in time, and FaultyRegionFeeds those in its region.
	Feeds             QueryCounts `json:"feeds,omitzero"`
	FaultyRegionFeeds QueryCounts `json:"faulty_region_feeds,omitzero"`
	// ClientHedges counts the queries that were also sent to a second router.
	ClientHedges    int64            `json:"client_hedges"`
	QueryLatency    Percentiles      `json:"query_latency"`
	SendDelay       Percentiles      `json:"send_delay"`
	IdlePauses      Percentiles      `json:"idle_process_pauses"`
	Causes          map[string]int64 `json:"causes,omitempty"`
	LateAnswers     []LateAnswer     `json:"slowest_late_answers,omitempty"`
	OmissionSamples int64            `json:"omission_samples"`

	Writes        WriteCounts    `json:"writes"`
	WriteLatency  []RegionWrites `json:"write_latency"`
	VisibilityLag Percentiles    `json:"visibility_lag"`

	Times TimeTable `json:"times"`

	Servers        NodeResult    `json:"servers"`
	Nodes          []NodeResult  `json:"nodes"`
	GeneratorCores float64       `json:"generator_cores"`
	Machine        MachineResult `json:"machine"`

	// Figures and Series are particular to the scenario. A series has one value per TimelineInterval.
	Figures  map[string]float64   `json:"figures,omitempty"`
	Series   map[string][]float64 `json:"series,omitempty"`
	Timeline []TimelinePoint      `json:"timeline"`
	Errors   []string             `json:"errors,omitempty"`
	Gates    []Gate               `json:"gates"`
}

// RegionWrites is the latency of the write requests of one class that were sent to one region.
type RegionWrites struct {
	Region             string  `json:"region"`
	Visibility         string  `json:"visibility"`
	NearestRoundTripMs float64 `json:"nearest_round_trip_ms"`
	Percentiles
}

// divide returns 0 for a zero denominator, because JSON has no infinity.
func divide(numerator, denominator float64) float64 {
	if denominator == 0 {
		return 0
	}
	return numerator / denominator
}

func (s *session) buildPhaseResult(run *phaseRun, m *measurements) *PhaseResult {
	result := &PhaseResult{
		Name: run.name, Start: run.start, Seconds: m.Seconds, QueryRate: run.queryRate, OpRate: run.opRate,
		GoodRate: divide(float64(m.Queries.Good), m.Seconds),
		Queries:  m.Queries, SideQueries: m.SideQueries, ClientHedges: m.ClientHedges, Causes: m.Causes, LateAnswers: m.LateAnswers, OmissionSamples: m.OmissionSamples,
		Feeds: m.Feeds, FaultyRegionFeeds: m.FaultyRegionFeeds,
		QueryLatency: m.QueryLatency.computePercentiles(), SendDelay: m.SendDelay.computePercentiles(), IdlePauses: m.IdlePauses.computePercentiles(),
		Writes: m.Writes, VisibilityLag: m.VisibilityLag.computePercentiles(),
		Servers: sumNodes(m.Nodes), Nodes: m.Nodes, GeneratorCores: m.GeneratorCores, Machine: m.Machine,
		Times: buildTimeTable(&m.Traces), Figures: run.figures, Series: run.series, Timeline: m.Timeline, Errors: slices.Concat(m.WrongErrors, m.VisibilityErrors, m.OtherErrors),
	}
	if s.Dense {
		s.recordBytesPerItem(result)
	}
	if !result.Servers.Unmeasured {
		result.GoodPerCore = divide(result.GoodRate, result.Servers.Cores)
	}
	for visibility := range workload.VisibilityCount {
		result.WriteLatency = append(result.WriteLatency, s.summarizeWrites(m, visibility)...)
	}
	if run.measure != nil {
		run.measure(result, m)
	}
	for _, evaluate := range slices.Concat(run.gates, correctnessGates) {
		result.Gates = append(result.Gates, evaluate(result))
	}
	return result
}

func (s *session) summarizeWrites(m *measurements, visibility workload.Visibility) (regions []RegionWrites) {
	for _, regionEndpoint := range s.topology.listRegionEndpoints() {
		first := s.topology.Endpoints[regionEndpoint]
		var latency histogram
		for index, endpoint := range s.topology.Endpoints {
			if endpoint.Region == first.Region {
				latency.addFrom(&m.WriteLatency[index][visibility])
			}
		}
		regions = append(regions, RegionWrites{first.Region, visibility.String(), convertToMs(first.NearestRoundTrip), latency.computePercentiles()})
	}
	return regions
}

// listWrites returns the regions that received writes of a class.
func (r *PhaseResult) listWrites(visibility workload.Visibility) []RegionWrites {
	return slices.DeleteFunc(slices.Clone(r.WriteLatency), func(region RegionWrites) bool {
		return region.Visibility != visibility.String() || region.Count == 0
	})
}

// findWorstWriteP99 returns the highest p99 of a class over the regions, in milliseconds.
func (r *PhaseResult) findWorstWriteP99(visibility workload.Visibility) (p99Ms float64) {
	for _, region := range r.listWrites(visibility) {
		p99Ms = max(p99Ms, region.P99)
	}
	return p99Ms
}

func (t *TrialResult) listGates() (gates []Gate) {
	for _, phase := range t.Phases {
		gates = append(gates, phase.Gates...)
	}
	return gates
}

func (t *TrialResult) hasPassed() bool { return len(listFailedGates(t.listGates())) == 0 }

func (r *PhaseResult) getClientHedgePercent() float64 {
	return 100 * divide(float64(r.ClientHedges), float64(r.Queries.Offered+r.SideQueries.Offered))
}
