package store

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"
)

type metrics struct {
	listSetReadCount                                          atomic.Uint64
	checkpointCount, checkpointNanoseconds, stallCount        atomic.Uint64
	entityReadCount, identityLoadCount, reclaimedElementCount atomic.Uint64
	digestedBytes, freedEntityCount, indexSaveCount           atomic.Uint64

	registered []prometheus.Collector
}

func newCounter[T uint64 | float64](name, help string, read func() T) prometheus.Collector {
	return prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "feeddb_store_" + name, Help: help}, func() float64 { return float64(read()) })
}

func newGauge[T int | int64](name, help string, read func() T) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "feeddb_store_" + name, Help: help}, func() float64 { return float64(read()) })
}

// readDatabaseMetrics returns zeros once the store has stopped.
func (t *tableStore) readDatabaseMetrics() *pebble.Metrics {
	if t.beginCall() != nil {
		return &pebble.Metrics{}
	}
	defer t.endCall()
	return t.database.Metrics()
}

func (s *Store) registerMetrics() {
	if s.options.Registry == nil {
		return
	}
	m := &s.metrics
	m.registered = []prometheus.Collector{
		newCounter("checkpoints_total", "Checkpoints attempted.", m.checkpointCount.Load),
		newCounter("checkpoint_seconds_total", "Time spent in checkpoints.", func() float64 { return float64(m.checkpointNanoseconds.Load()) / 1e9 }),
		newCounter("apply_stalls_total", "Batches of entries that waited for a checkpoint.", m.stallCount.Load),
		newCounter("entity_reads_total", "Entities read from disk.", m.entityReadCount.Load),
		newCounter("identity_loads_total", "Buckets of identities read from disk.", m.identityLoadCount.Load),
		newCounter("reclaimed_elements_total", "Removed and expired set elements deleted from disk.", m.reclaimedElementCount.Load),
		newCounter("freed_entities_total", "Expired entities deleted from disk.", m.freedEntityCount.Load),
		newCounter("digested_bytes_total", "Bytes of sets that digests have read.", m.digestedBytes.Load),
		newCounter("list_cache_hits_total", "Viewer lookups answered from memory.", func() uint64 { return s.lists.Statistics().HitCount }),
		newCounter("list_cache_misses_total", "Viewer lookups not answered from memory.", func() uint64 { return s.lists.Statistics().MissCount }),
		newCounter("list_set_reads_total", "Viewer lookups that read whole sets from disk instead of their hashes.", m.listSetReadCount.Load),
		newGauge("list_cache_bytes", "Memory of the cached viewers' lists.", func() int { return s.lists.Statistics().SizeBytes }),
		newGauge("identity_cache_bytes", "Memory of the cached identities.", s.identityBudget.UsedBytes),
		newGauge("write_buffer_bytes", "Memory of the changes that no checkpoint has saved.", s.bufferedBytes.Load),
		newGauge("entities", "Visible entities.", s.CountEntities),
		collectionCollector{s},
		newGauge("disk_bytes", "Size of the store on disk.", func() int64 { return int64(s.readDatabaseMetrics().DiskSpaceUsage()) }),
		newCounter("index_saves_total", "Images of the indexes written.", m.indexSaveCount.Load),
		newGauge("saved_index_bytes", "Size of the saved indexes on disk. While it is 0, a restart rebuilds the indexes.", s.savedIndexes.measureDiskBytes),
		newGauge("read_amplification", "Sorted runs that a read may visit.", func() int { return s.readDatabaseMetrics().ReadAmp() }),
	}
	s.options.Registry.MustRegister(m.registered...)
}

// unregisterMetrics lets a store that replaces this one use the same registry.
func (s *Store) unregisterMetrics() {
	for _, collector := range s.metrics.registered {
		s.options.Registry.Unregister(collector)
	}
}
