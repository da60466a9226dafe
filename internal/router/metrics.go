package router

import (
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/tier"
	"github.com/feeddb/feeddb/internal/router/routing"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	dto "github.com/prometheus/client_model/go"
)

var latencyBuckets = []float64{0.0005, 0.001, 0.002, 0.003, 0.005, 0.0075, 0.01, 0.015, 0.02, 0.03, 0.04, 0.05, 0.06, 0.1, 0.25, 1, 10, 61}

// readKind classifies reads by what decides their number of calls.
type readKind uint8

const (
	readKindFeed readKind = iota
	readKindSearch
	readKindIDs // A query with ids, or an entity read.
)

var readKindNames = [...]string{"feed", "search", "ids"}

// metrics holds the counters that both /metrics and /v1/status report.
type metrics struct {
	degradedQueries, refusedRequests, acknowledgedOps, failedOps, calls atomic.Uint64
	unfinishedReranks, unfilledExplorations                             atomic.Uint64

	callsByPurpose         [routing.PurposeRefetch + 1]atomic.Uint64
	byKind                 [len(readKindNames)]struct{ reads, provenReads, calls atomic.Uint64 }
	tierUpdates, tierBytes atomic.Uint64
	reasons                *prometheus.CounterVec
	queryLatency           prometheus.Histogram
}

func newMetrics(registry prometheus.Registerer, tracker *routing.Tracker) *metrics {
	factory := promauto.With(registry)
	m := &metrics{
		reasons: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "feeddb_router_degraded_reasons_total", Help: "Degraded answers that gave each reason.",
		}, []string{"reason"}),
		queryLatency: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "feeddb_router_query_seconds", Help: "Time from the arrival of a query or entity read to its answer.", Buckets: latencyBuckets,
		}),
	}
	// A series that starts at 0 lets rate() see its first increase.
	for name := range (^routing.Reasons(0)).Names {
		m.reasons.WithLabelValues(name)
	}
	var labels prometheus.Labels
	addCounter := func(name, help string, counter *atomic.Uint64) {
		factory.NewCounterFunc(prometheus.CounterOpts{Name: name, Help: help, ConstLabels: labels}, func() float64 { return float64(counter.Load()) })
	}
	addCounter("feeddb_router_degraded_queries_total", "Answers with a missing or stale shard.", &m.degradedQueries)
	addCounter("feeddb_router_refused_requests_total", "Requests refused because of overload.", &m.refusedRequests)
	addCounter("feeddb_router_acknowledged_ops_total", "Ops that were acknowledged.", &m.acknowledgedOps)
	addCounter("feeddb_router_failed_ops_total", "Valid ops that were refused or whose outcome is unknown.", &m.failedOps)
	addCounter("feeddb_router_calls_total", "Read calls to storage nodes, including hedges, failovers and refetches.", &m.calls)
	addCounter("feeddb_router_hedges_total", "Read calls that repeated a slow or overloaded call.", &m.callsByPurpose[routing.PurposeHedge])
	addCounter("feeddb_router_failovers_total", "Read calls that replaced a failed call.", &m.callsByPurpose[routing.PurposeFailover])
	addCounter("feeddb_router_refetches_total", "Read calls that asked a node for more hits.", &m.callsByPurpose[routing.PurposeRefetch])
	addCounter("feeddb_router_top_tier_updates_total", "Updates that the top tier received from storage nodes.", &m.tierUpdates)
	addCounter("feeddb_router_top_tier_received_bytes_total", "Size of the updates of the top tier.", &m.tierBytes)
	addCounter("feeddb_router_unfinished_reranks_total", "Large reranks that found no free slot in time, or stopped at the deadline.", &m.unfinishedReranks)
	addCounter("feeddb_router_unfilled_explorations_total", "Pages with fewer explored hits than positions.", &m.unfilledExplorations)
	for kind, name := range readKindNames {
		labels = prometheus.Labels{"kind": name}
		addCounter("feeddb_router_reads_total", "Answered reads of each kind.", &m.byKind[kind].reads)
		addCounter("feeddb_router_top_tier_proofs_total", "Reads whose whole page the top tier proved.", &m.byKind[kind].provenReads)
		addCounter("feeddb_router_read_calls_total", "Calls that the reads of each kind made.", &m.byKind[kind].calls)
	}
	if registry != nil {
		registry.MustRegister(breakerCollector{tracker})
	}
	return m
}

func registerControlGauges(r *Router) {
	type state = routing.ControlState
	addGauge := func(name, help string, selectValue func(state) float64) {
		promauto.With(r.Registry).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			return selectValue(r.tracker.GetControlState(time.Now()))
		})
	}
	addGauge("feeddb_router_queue_delay_seconds", "Time that calls wait for the storage nodes of the router's region.", func(s state) float64 { return s.QueueDelay.Seconds() })
	addGauge("feeddb_router_timer_delay_seconds", "Recent lateness of the router's timers.", func(s state) float64 { return s.TimerDelay.Seconds() })
	addGauge("feeddb_router_read_limit", "Reads that may be in progress.", func(s state) float64 { return s.ReadLimit })
	addGauge("feeddb_router_reads_in_progress", "Reads in progress, scaled to the default deadline.", func(s state) float64 { return s.ReadsInProgress })
	addGauge("feeddb_router_scattered_read_limit", "Reads that may call most nodes at a time.", func(s state) float64 { return s.ScatterLimit })
	addGauge("feeddb_router_scattered_reads_in_progress", "Reads in progress that call most nodes.", func(s state) float64 { return s.ScatteredInProgress })
	addGauge("feeddb_router_hedge_tokens", "Hedges that the budget allows now.", func(s state) float64 { return s.HedgeTokens })
	addGauge("feeddb_router_write_limit_bytes_per_second", "Rate to which writers are slowed, or 0 for none.", func(s state) float64 { return s.WriteRateLimit })
	addGauge("feeddb_router_usual_write_bytes_per_second", "Recent rate of writers while none waited.", func(s state) float64 { return s.UsualWriteRate })
	addGauge("feeddb_router_lossy_nodes", "Storage nodes to which a connection has recently stalled.", func(s state) float64 { return float64(s.LossyNodeCount) })
	addGauge("feeddb_router_waiting_writes", "Batches that wait in memory for the write limit.", func(state) float64 { return float64(r.CountWaitingWrites()) })
	addGauge("feeddb_router_waiting_bulk_queries", "Bulk queries that wait for others.", func(state) float64 { return float64(r.bulk.waitingCount.Load()) })
	addGauge("feeddb_router_throttled_tasks", "TLS handshakes and large updates of the top tier that wait for a processor.", func(state) float64 { return float64(concurrency.CountThrottledTasks()) })
}

func registerTierGauges(registry prometheus.Registerer, top *topTier) {
	addGauge := func(name, help string, selectValue func(tier.Statistics) int) {
		promauto.With(registry).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			return float64(selectValue(top.GetStatistics(top.readClock())))
		})
	}
	addGauge("feeddb_router_top_tier_entities", "Entities in the top tier.", func(s tier.Statistics) int { return s.EntityCount })
	addGauge("feeddb_router_top_tier_rules", "Rules that select the entities of the top tier.", func(s tier.Statistics) int { return s.RuleCount })
	addGauge("feeddb_router_top_tier_rule_bytes", "Memory that the rules of the top tier ask for.", func(s tier.Statistics) int { return s.RuleBytes })
	addGauge("feeddb_router_top_tier_shards", "Shards that the top tier can serve.", func(s tier.Statistics) int { return s.ShardCount })
}

// RecordRefusal counts a response with the code api.CodeOverloaded.
func (r *Router) RecordRefusal() { r.metrics.refusedRequests.Add(1) }

func (m *metrics) recordCalls(calls []routing.Call, kind readKind) {
	m.countCalls(len(calls), kind)
	for index := range calls {
		if purpose := calls[index].Purpose; purpose != routing.PurposePrimary {
			m.callsByPurpose[purpose].Add(1)
		}
	}
}

func (m *metrics) countCalls(count int, kind readKind) {
	m.byKind[kind].calls.Add(uint64(count))
	m.calls.Add(uint64(count))
}

func (m *metrics) recordAnswer(result *routing.Result, kind readKind, took time.Duration) {
	m.byKind[kind].reads.Add(1)
	if result.IsFromTopTier {
		m.byKind[kind].provenReads.Add(1)
	}
	m.queryLatency.Observe(took.Seconds())
	if result.DiscardedCalls > 0 {
		m.callsByPurpose[routing.PurposeHedge].Add(uint64(result.DiscardedCalls))
	}
	if result.Reasons != 0 {
		m.degradedQueries.Add(1)
		for name := range result.Reasons.Names {
			m.reasons.WithLabelValues(name).Inc()
		}
	}
}

func (m *metrics) getTraffic() *api.Traffic {
	var latency dto.Metric
	_ = m.queryLatency.Write(&latency) // A histogram's Write does not fail.
	traffic := &api.Traffic{
		Queries: latency.Histogram.GetSampleCount(), DegradedQueries: m.degradedQueries.Load(), RefusedRequests: m.refusedRequests.Load(),
		AcknowledgedOps: m.acknowledgedOps.Load(), FailedOps: m.failedOps.Load(),
		Calls: m.calls.Load(), Hedges: m.callsByPurpose[routing.PurposeHedge].Load(),
	}
	for _, bucket := range latency.Histogram.GetBucket() {
		traffic.QueryLatency = append(traffic.QueryLatency, api.LatencyBucket{UpperBoundMS: 1000 * bucket.GetUpperBound(), Count: bucket.GetCumulativeCount()})
	}
	return traffic
}

var breakerDescription = prometheus.NewDesc("feeddb_router_breaker_state",
	"State of the circuit breaker for a storage node: 0 closed, 1 recovering, 2 open.", []string{"peer"}, nil)

type breakerCollector struct{ tracker *routing.Tracker }

func (c breakerCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- breakerDescription
}

func (c breakerCollector) Collect(samples chan<- prometheus.Metric) {
	for id, state := range c.tracker.GetBreakerStates(time.Now()) {
		samples <- prometheus.MustNewConstMetric(breakerDescription, prometheus.GaugeValue, float64(state), string(id))
	}
}
