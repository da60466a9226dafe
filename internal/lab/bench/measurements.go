package bench

import (
	"cmp"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/lab/workload"
)

const (
	// TimelineInterval is the width of a TimelinePoint.
	TimelineInterval = 100 * time.Millisecond

	maxLateExamples  = 20
	maxErrorExamples = 5
)

// QueryCounts classifies the scheduled queries. A query that is not good is in at least one of
// the other classes.
type QueryCounts struct {
	Offered int64 `json:"offered"`
	// Good answers are correct, complete and within the deadline.
	Good     int64 `json:"good"`
	Degraded int64 `json:"degraded"`
	// Incomplete answers are the degraded ones that have missing shards.
	Incomplete int64 `json:"incomplete"`
	// Slow answers arrived after the deadline. Late ones arrived more than 10 ms after it.
	Slow int64 `json:"slow"`
	Late int64 `json:"late"`
	// Failed queries were refused or got no answer. Unsent ones were dropped by the load generator.
	Failed int64 `json:"failed"`
	Unsent int64 `json:"unsent"`
	Wrong  int64 `json:"wrong"`
	Blank  int64 `json:"blank"`
}

func (c *QueryCounts) countAnswered() int64 { return c.Offered - c.Failed - c.Unsent }

func (c *QueryCounts) addFrom(other *QueryCounts) {
	c.Offered += other.Offered
	c.Good += other.Good
	c.Degraded += other.Degraded
	c.Incomplete += other.Incomplete
	c.Slow += other.Slow
	c.Late += other.Late
	c.Failed += other.Failed
	c.Unsent += other.Unsent
	c.Wrong += other.Wrong
	c.Blank += other.Blank
}

// WriteCounts counts ops, without the duplicates that the workload sends on purpose.
type WriteCounts struct {
	Acknowledged   int64 `json:"acknowledged"`
	Unacknowledged int64 `json:"unacknowledged"`
	Unsent         int64 `json:"unsent"`
	ResentBatches  int64 `json:"resent_batches"`
	// ReadBack counts the single hides and follows that their viewer's next feed was checked for, and NotReadBack those that it lacked.
	ReadBack    int64 `json:"read_back"`
	NotReadBack int64 `json:"not_read_back"`
}

// TimelinePoint describes the requests that were scheduled in one TimelineInterval.
type TimelinePoint struct {
	Offered    int64   `json:"offered"`
	Good       int64   `json:"good"`
	MaxQueryMs float64 `json:"max_query_ms"`
	MaxWriteMs float64 `json:"max_write_ms"`
}

// LateAnswer locates the time of one late answer. What is not in SendDelayMs, ReadDelayMs or ServerMs was spent connecting or in the network.
type LateAnswer struct {
	Endpoint    string  `json:"endpoint"`
	ScheduledMs float64 `json:"scheduled_ms"` // Since the start of the phase.
	LatencyMs   float64 `json:"latency_ms"`
	SendDelayMs float64 `json:"send_delay_ms"`
	ReadDelayMs float64 `json:"read_delay_ms"`
	ServerMs    float64 `json:"server_ms"`
	// SocketMs is the part of ServerMs before the router read the query.
	SocketMs float64 `json:"router_socket_ms"`
}

// measurements holds the raw results of a phase. Those of all endpoints and load generators are added up.
type measurements struct {
	Queries, SideQueries QueryCounts
	// Feeds and FaultyRegionFeeds are counted only in a phase with phase.failedShards.
	Feeds, FaultyRegionFeeds QueryCounts
	Writes                   WriteCounts
	QueryLatency             histogram
	SendDelay                histogram
	// WriteDelay is the time that write requests spent in the load generator.
	WriteDelay    histogram
	VisibilityLag histogram
	IdlePauses    histogram
	// WriteLatency is indexed by endpoint and class.
	WriteLatency    [][workload.VisibilityCount]histogram
	OmissionSamples int64
	ClientHedges    int64
	Traces          traceMeasurements
	// Causes counts the reasons of degraded answers, and where late answers were delayed.
	Causes           map[string]int64
	Timeline         []TimelinePoint
	LateAnswers      []LateAnswer // The slowest ones.
	WrongErrors      []string
	VisibilityErrors []string // Of the gates own_writes and visibility.
	OtherErrors      []string
	// GeneratorCores is summed over the load generators. The other fields are those of the first.
	GeneratorCores float64
	Seconds        float64
	Nodes          []NodeResult
	Machine        MachineResult
}

func newMeasurements(endpointCount int) measurements {
	return measurements{
		Traces:       traceMeasurements{Steps: map[string]stepTimes{}, LastReplies: map[string]LastReplies{}},
		WriteLatency: make([][workload.VisibilityCount]histogram, endpointCount), Causes: map[string]int64{},
	}
}

func (m *measurements) getTimelinePoint(offset time.Duration) *TimelinePoint {
	index := max(0, int(offset/TimelineInterval))
	for len(m.Timeline) <= index {
		m.Timeline = append(m.Timeline, TimelinePoint{})
	}
	return &m.Timeline[index]
}

func (m *measurements) addLateAnswer(answer LateAnswer) {
	position, _ := slices.BinarySearchFunc(m.LateAnswers, answer, func(a, b LateAnswer) int { return cmp.Compare(b.LatencyMs, a.LatencyMs) })
	m.LateAnswers = slices.Insert(m.LateAnswers, position, answer)
	m.LateAnswers = m.LateAnswers[:min(len(m.LateAnswers), maxLateExamples)]
}

// appendExamples adds distinct messages up to maxErrorExamples.
func appendExamples(examples []string, messages ...string) []string {
	for _, message := range messages {
		if len(examples) < maxErrorExamples && !slices.Contains(examples, message) {
			examples = append(examples, message)
		}
	}
	return examples
}

func (m *measurements) addFrom(other *measurements) {
	m.Queries.addFrom(&other.Queries)
	m.SideQueries.addFrom(&other.SideQueries)
	m.Feeds.addFrom(&other.Feeds)
	m.FaultyRegionFeeds.addFrom(&other.FaultyRegionFeeds)
	m.Writes.Acknowledged += other.Writes.Acknowledged
	m.Writes.Unacknowledged += other.Writes.Unacknowledged
	m.Writes.Unsent += other.Writes.Unsent
	m.Writes.ResentBatches += other.Writes.ResentBatches
	m.Writes.ReadBack += other.Writes.ReadBack
	m.Writes.NotReadBack += other.Writes.NotReadBack
	m.QueryLatency.addFrom(&other.QueryLatency)
	m.SendDelay.addFrom(&other.SendDelay)
	m.WriteDelay.addFrom(&other.WriteDelay)
	m.VisibilityLag.addFrom(&other.VisibilityLag)
	m.IdlePauses.addFrom(&other.IdlePauses)
	for endpoint := range min(len(m.WriteLatency), len(other.WriteLatency)) {
		for visibility := range workload.VisibilityCount {
			m.WriteLatency[endpoint][visibility].addFrom(&other.WriteLatency[endpoint][visibility])
		}
	}
	m.Traces.addFrom(&other.Traces)
	m.OmissionSamples += other.OmissionSamples
	m.ClientHedges += other.ClientHedges
	for cause, count := range other.Causes {
		m.Causes[cause] += count
	}
	for index, source := range other.Timeline {
		point := m.getTimelinePoint(time.Duration(index) * TimelineInterval)
		*point = TimelinePoint{point.Offered + source.Offered, point.Good + source.Good, max(point.MaxQueryMs, source.MaxQueryMs), max(point.MaxWriteMs, source.MaxWriteMs)}
	}
	for _, answer := range other.LateAnswers {
		m.addLateAnswer(answer)
	}
	m.WrongErrors = appendExamples(m.WrongErrors, other.WrongErrors...)
	m.VisibilityErrors = appendExamples(m.VisibilityErrors, other.VisibilityErrors...)
	m.OtherErrors = appendExamples(m.OtherErrors, other.OtherErrors...)
	m.GeneratorCores += other.GeneratorCores
}
