package storagenode

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/resourceusage"
)

const (
	benchmarkShardCount = 85
	requestsInFlight    = 36
)

func (c *testCluster) newRequests(opCount, opsPerRequest int) chan [][]byte {
	requests := make(chan [][]byte, opCount/opsPerRequest+1)
	for range cap(requests) {
		var ops [][]byte
		for range opsPerRequest {
			ops = append(ops, c.newIncrement(c.random.IntN(10_000)))
		}
		requests <- ops
	}
	close(requests)
	return requests
}

// sendRequests returns the sorted latencies of the requests.
func (c *testCluster) sendRequests(requests chan [][]byte, originCount int) []time.Duration {
	var writers sync.WaitGroup
	latencies := make([][]time.Duration, requestsInFlight)
	for writer := range requestsInFlight {
		writers.Go(func() {
			for ops := range requests {
				sentAt := time.Now()
				c.write(writer%originCount, ops)
				latencies[writer] = append(latencies[writer], time.Since(sentAt))
			}
		})
	}
	writers.Wait()
	return slices.Sorted(slices.Values(slices.Concat(latencies...)))
}

func (c *testCluster) measureConvergence(b *testing.B, start func()) {
	b.ReportAllocs()
	b.ResetTimer()
	initialCPUTime := resourceusage.ReadCPUTime()
	start()
	c.waitUntilConverged()
	b.StopTimer()
	b.ReportMetric(float64(resourceusage.ReadCPUTime()-initialCPUTime)/float64(b.N), "cpu-ns/op")
}

// BenchmarkLiveWrite measures one increment on three replicas, including their stores.
func BenchmarkLiveWrite(b *testing.B) {
	c := startTestCluster(b, benchmarkShardCount)
	requests := c.newRequests(b.N, 25)
	var latencies []time.Duration
	c.measureConvergence(b, func() { latencies = c.sendRequests(requests, 3) })
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
}

// BenchmarkMerge measures one entry of a backlog, at both its source and its destination.
func BenchmarkMerge(b *testing.B) {
	c := startTestCluster(b, benchmarkShardCount)
	c.stopNode(2)
	c.sendRequests(c.newRequests(b.N, 1000), 2)
	c.measureConvergence(b, func() { c.startNode(2, Options{}) })
}
