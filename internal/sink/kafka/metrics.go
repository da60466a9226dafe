package kafka

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

type metrics struct {
	applied           prometheus.Counter
	rejected          *prometheus.CounterVec
	lag               *prometheus.GaugeVec
	kafkaUp           prometheus.Gauge
	oldestPendingTime atomic.Pointer[time.Time] // nil between steps.
}

func newMetrics(registry prometheus.Registerer) *metrics {
	factory := promauto.With(registry)
	m := &metrics{
		applied:  factory.NewCounter(prometheus.CounterOpts{Name: "feeddb_sink_applied_total", Help: "Messages that feeddb has acknowledged, repetitions included."}),
		rejected: factory.NewCounterVec(prometheus.CounterOpts{Name: "feeddb_sink_rejected_total", Help: "Messages that cannot be applied."}, []string{"code"}),
		lag:      factory.NewGaugeVec(prometheus.GaugeOpts{Name: "feeddb_sink_lag_messages", Help: "Offsets after the group's committed one."}, []string{"partition"}),
		kafkaUp:  factory.NewGauge(prometheus.GaugeOpts{Name: "feeddb_sink_kafka_up", Help: "1 if the last update of feeddb_sink_lag_messages succeeded."}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "feeddb_sink_lag_seconds", Help: "Age of the oldest message that is being applied, or 0."}, func() float64 {
		if oldestTime := m.oldestPendingTime.Load(); oldestTime != nil {
			return time.Since(*oldestTime).Seconds()
		}
		return 0
	})
	return m
}

// updateLag reads the lag of the whole group from the brokers, so that it also covers the partitions of a dead process.
func (s *session) updateLag(ctx context.Context, connection *kgo.Client) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	admin := kadm.NewClient(connection)
	commits, commitsError := admin.FetchOffsets(ctx, s.Group)
	if errors.Is(commitsError, kerr.GroupIDNotFound) {
		commitsError = nil
	}
	starts, startsError := admin.ListStartOffsets(ctx, s.Topic)
	ends, endsError := admin.ListCommittedOffsets(ctx, s.Topic)
	if err := errors.Join(commitsError, startsError, endsError, starts.Error(), ends.Error()); err != nil {
		return fmt.Errorf("read the lag: %w", err)
	}
	for partition, end := range ends[s.Topic] {
		nextOffset := starts[s.Topic][partition].Offset
		if commit, exists := commits.Lookup(s.Topic, partition); exists && !decodeCheckpoint(&commit.Metadata).isForeign(s.topicID) {
			nextOffset = max(nextOffset, commit.At)
		}
		s.metrics.lag.WithLabelValues(strconv.Itoa(int(partition))).Set(float64(max(end.Offset-nextOffset, 0)))
	}
	return nil
}
