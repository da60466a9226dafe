package replica

import (
	"sync"
	"syscall"
	"testing"
	"time"
)

const (
	benchmarkShardCount = 85
	opsPerRequest       = 25
	requestsInFlight    = 40
)

func (c *testCluster) readCPUTime() time.Duration {
	var usage syscall.Rusage
	c.check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func (c *testCluster) newRequests(opCount int) chan [][]byte {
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

func (c *testCluster) sendRequests(requests chan [][]byte, originCount int) {
	var writers sync.WaitGroup
	for writer := range requestsInFlight {
		writers.Go(func() {
			for ops := range requests {
				c.write(writer%originCount, ops)
			}
		})
	}
	writers.Wait()
}

func (c *testCluster) measureConvergence(b *testing.B, start func()) {
	b.ReportAllocs()
	b.ResetTimer()
	initialCPUTime := c.readCPUTime()
	start()
	c.waitUntilConverged()
	b.StopTimer()
	b.ReportMetric(float64(c.readCPUTime()-initialCPUTime)/float64(b.N), "cpu-ns/op")
}

// BenchmarkLiveWrite measures one increment on three replicas, including their stores.
func BenchmarkLiveWrite(b *testing.B) {
	c := startTestCluster(b, benchmarkShardCount)
	requests := c.newRequests(b.N)
	c.measureConvergence(b, func() { c.sendRequests(requests, 3) })
}

// BenchmarkMerge measures one entry of a backlog, at both its source and its destination.
func BenchmarkMerge(b *testing.B) {
	c := startTestCluster(b, benchmarkShardCount)
	c.stopNode(2)
	c.sendRequests(c.newRequests(b.N), 2)
	c.measureConvergence(b, func() { c.startNode(2, Options{}) })
}
