package storagenode

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/feeddb/feeddb/internal/rpc/storageapi"
)

type metrics struct {
	registry   prometheus.Registerer
	collectors []prometheus.Collector

	acknowledgedOps prometheus.Counter
	failedOps       *prometheus.CounterVec
	catchUpBytes    prometheus.Counter
	packedEntries   prometheus.Counter
	snapshots       prometheus.Counter
	commitSeconds   prometheus.Histogram
	applySeconds    prometheus.Histogram
	writeSeconds    prometheus.Histogram
}

func newMetrics(n *Node) *metrics {
	const prefix = "feeddb_replica_"
	counter := func(name, help string) prometheus.CounterOpts {
		return prometheus.CounterOpts{Name: prefix + name, Help: help}
	}
	gauge := func(name, help string, read func() float64) prometheus.Collector {
		return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: prefix + name, Help: help}, read)
	}
	histogram := func(name, help string) prometheus.Histogram {
		return prometheus.NewHistogram(prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: prometheus.ExponentialBuckets(0.00025, 2, 14)})
	}
	m := &metrics{
		registry:        n.options.Registry,
		acknowledgedOps: prometheus.NewCounter(counter("acknowledged_ops_total", "Ops that this node acknowledged as their origin.")),
		failedOps:       prometheus.NewCounterVec(counter("failed_ops_total", "Ops that this node refused or left unknown."), []string{"code"}),
		catchUpBytes:    prometheus.NewCounter(counter("catch_up_bytes_total", "Compressed bytes of fetched entries.")),
		packedEntries:   prometheus.NewCounter(counter("packed_entries_total", "Log entries fetched in packs.")),
		snapshots:       prometheus.NewCounter(counter("snapshots_total", "Shard snapshots downloaded.")),
		commitSeconds:   histogram("commit_seconds", "Time to write and fsync one batch."),
		applySeconds:    histogram("apply_seconds", "Time to apply one batch of live writes."),
		writeSeconds:    histogram("write_seconds", "Time from the arrival of a write at its origin to the reply."),
	}
	m.collectors = []prometheus.Collector{
		m.acknowledgedOps, m.failedOps, m.catchUpBytes, m.packedEntries, m.snapshots, m.commitSeconds, m.applySeconds, m.writeSeconds,
		prometheus.NewCounterFunc(counter("applied_entries_total", "Log entries applied."), func() float64 { return float64(n.Status().AppliedEntries) }),
		gauge("backlog_entries", "Entries that peers hold and this node has not applied.", func() float64 { return float64(n.Status().BacklogEntries) }),
		gauge("log_bytes", "Size of the write-ahead log.", func() float64 { return float64(n.storage.LogSize()) }),
		gauge("pack_bytes", "Size of the packs prepared for replicas that were unreachable.", func() float64 { return float64(n.storage.Packs().Size()) }),
		gauge("unmerged_files", "Files of ops that a handoff could not merge.", func() float64 { return float64(n.storage.CountUnmergedFiles()) }),
		gauge("serving_shards", "Shards in service.", func() float64 { return float64(n.Coverage().Serving.Len()) }),
		gauge("stale_shards", "Shards in service that are not proven current.", func() float64 { return float64(n.Coverage().Stale.Len()) }),
		gauge("max_lag_seconds", "Age of the oldest freshness proof.", func() float64 { return n.Coverage().MaxLag.Seconds() }),
		gauge("clock_correction_seconds", "What the peers' clocks add to this node's wall clock.", func() float64 { return n.Now().Sub(n.options.Now()).Round(time.Second).Seconds() }),
	}
	m.collectors = append(m.collectors, newResourceGauges(&n.capacity)...)
	if m.registry != nil {
		m.registry.MustRegister(m.collectors...)
	}
	return m
}

func newResourceGauges(source *capacity) (gauges []prometheus.Collector) {
	for index, measured := range *source.resources.Load() {
		addGauge := func(name, help string, read func(*resource) int64) {
			gauges = append(gauges, prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "feeddb_" + measured.name + "_" + name, Help: help},
				func() float64 { return float64(read(&(*source.resources.Load())[index])) }))
		}
		addGauge("used_bytes", "What the node uses, without what deletes have freed for reuse.", func(r *resource) int64 { return r.Used - r.reusableBytes })
		addGauge("limit_bytes", "The configured limit, or else that of the cgroup, machine or file system.", func(r *resource) int64 { return r.Limit })
		addGauge("growth_limit_bytes", "The use from which new data is refused. It allows for other processes.", (*resource).getDataLimit)
	}
	return gauges
}

func (m *metrics) unregister() {
	for _, collector := range m.collectors {
		if m.registry != nil {
			m.registry.Unregister(collector)
		}
	}
}

func (m *metrics) countOps(opCount int, failures []storageapi.WriteFailure) {
	m.acknowledgedOps.Add(float64(opCount - len(failures)))
	for _, failure := range failures {
		m.failedOps.WithLabelValues(string(failure.Code)).Inc()
	}
}
