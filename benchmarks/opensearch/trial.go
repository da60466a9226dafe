package main

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/feeddb/feeddb/internal/lab/workload"
)

const (
	maxConcurrency = 64
	// opsPerBatch is the size of a batch of increments, as a queue's consumer would send it.
	opsPerBatch = 200
)

func loadItems(target system, itemCount int) error {
	const itemsPerBatch, loaderCount = 1000, 4
	if err := target.createCollection(); err != nil {
		return err
	}
	var loaders errgroup.Group
	loaders.SetLimit(loaderCount)
	for first := 0; first < itemCount; first += itemsPerBatch {
		var ops []workload.Op
		for item := first; item < min(first+itemsPerBatch, itemCount); item++ {
			ops = append(ops, workload.Op{Kind: workload.OpUpload, Entity: uint32(item)})
		}
		loaders.Go(func() error { return target.writeOps(ops) })
	}
	return loaders.Wait()
}

// trial is one measurement in an open loop.
type trial struct {
	target                 system
	generator              *workload.Workload
	drawQuery              func(*workload.Random) workload.Query
	processIDs             []int
	queryRate, opsPerQuery float64
	duration               time.Duration
}

// measure returns a line of figures. It fails if any request does.
func (t *trial) measure() (summary string, _ error) {
	queryCount := int(t.queryRate * t.duration.Seconds())
	latencies, hitCounts, random := make([]time.Duration, queryCount), make([]int, queryCount), t.generator.NewRandom(rand.Uint64())
	var queries, writes errgroup.Group
	queries.SetLimit(maxConcurrency)
	writes.SetLimit(1) // Concurrent updates of one document conflict in OpenSearch.
	earlierSeconds, _, err := t.readUsage()
	start, dueOps := time.Now(), 0.0
	for index := range queryCount {
		dueAt := start.Add(time.Duration(float64(index) / t.queryRate * float64(time.Second)))
		time.Sleep(time.Until(dueAt))
		query := t.drawQuery(&random)
		queries.Go(func() (err error) {
			hitCounts[index], err = t.target.search(&query)
			latencies[index] = time.Since(dueAt)
			return err
		})
		if dueOps += t.opsPerQuery; dueOps >= opsPerBatch {
			if ops := t.drawIncrements(&random, int(dueOps)); writes.TryGo(func() error { return t.target.writeOps(ops) }) {
				dueOps -= float64(len(ops))
			}
		}
	}
	err = errors.Join(err, queries.Wait(), writes.Wait())
	cpuSeconds, residentBytes, usageErr := t.readUsage()
	if err = errors.Join(err, usageErr); err != nil {
		return "", err
	}
	slices.Sort(latencies)
	hitCount := 0
	for _, count := range hitCounts {
		hitCount += count
	}
	return fmt.Sprintf("%6.0f µs of CPU a query with %g increments, %5.0f/s per core, p50 %5.1f ms, p99 %6.1f ms, %4.1f hits, %d MiB",
		1e6*(cpuSeconds-earlierSeconds)/float64(queryCount), t.opsPerQuery, float64(queryCount)/(cpuSeconds-earlierSeconds),
		1e3*latencies[queryCount/2].Seconds(), 1e3*latencies[queryCount*99/100].Seconds(), float64(hitCount)/float64(queryCount), residentBytes>>20), nil
}

func (t *trial) drawIncrements(random *workload.Random, count int) (ops []workload.Op) {
	now := time.Now()
	for range count {
		ops = append(ops, workload.NewIncrementOp(random, workload.OpView, t.generator.DrawPopularItem(random, now), now))
	}
	return ops
}

func (t *trial) readUsage() (cpuSeconds float64, residentBytes int, _ error) {
	for _, id := range t.processIDs {
		process, err := procfs.NewProc(id)
		if err != nil {
			return 0, 0, err
		}
		status, err := process.Stat()
		if err != nil {
			return 0, 0, err
		}
		cpuSeconds, residentBytes = cpuSeconds+status.CPUTime(), residentBytes+status.ResidentMemory()
	}
	return cpuSeconds, residentBytes, nil
}
