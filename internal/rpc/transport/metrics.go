package transport

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct{ classes [classCount]classMetrics }

type classMetrics struct {
	frames, writes, bytes, overflows, failures prometheus.Counter
	connections                                prometheus.Gauge
}

func newMetrics(registry prometheus.Registerer) *metrics {
	factory := promauto.With(registry)
	result := new(metrics)
	for class := range classCount {
		describe := func(name, help string) prometheus.CounterOpts {
			return prometheus.CounterOpts{Name: "feeddb_transport_" + name, Help: help, ConstLabels: prometheus.Labels{"class": class.String()}}
		}
		result.classes[class] = classMetrics{
			frames:      factory.NewCounter(describe("sent_frames_total", "Frames sent to other nodes.")),
			writes:      factory.NewCounter(describe("socket_writes_total", "Socket writes, each of one or more frames.")),
			bytes:       factory.NewCounter(describe("sent_bytes_total", "Bytes written to other nodes, before encryption.")),
			overflows:   factory.NewCounter(describe("queue_overflows_total", "Frames refused because a connection's queue was full.")),
			failures:    factory.NewCounter(describe("connection_failures_total", "Failed dials and broken outbound connections.")),
			connections: factory.NewGauge(prometheus.GaugeOpts(describe("connections", "Established outbound connections."))),
		}
	}
	return result
}
