package bench

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"
)

// writeStepMetrics are the storage nodes' histograms that time a write.
var writeStepMetrics = map[step]string{
	stepOnOrigin: "feeddb_replica_write_seconds", stepCommit: "feeddb_replica_commit_seconds", stepApply: "feeddb_replica_apply_seconds",
}

// bucketCounts is a Prometheus histogram: the cumulative count by upper bound in seconds.
type bucketCounts map[float64]float64

// findQuantileMs interpolates within a bucket. Past the last finite bound it returns that bound.
func (b bucketCounts) findQuantileMs(quantile float64) float64 {
	var lowerBound, lowerCount float64
	target := quantile * b[math.Inf(1)]
	for _, bound := range slices.Sorted(maps.Keys(b)) {
		if math.IsInf(bound, 1) {
			break
		}
		if b[bound] >= target {
			return 1000 * (lowerBound + (bound-lowerBound)*divide(target-lowerCount, b[bound]-lowerCount))
		}
		lowerBound, lowerCount = bound, b[bound]
	}
	return 1000 * lowerBound
}

// nodeDurations holds the histograms of writeStepMetrics, by node.
type nodeDurations map[string]map[step]bucketCounts

// readNodeDurations must not be called under load, because it asks every storage node for its metrics at once.
func (s *session) readNodeDurations(ctx context.Context) nodeDurations {
	if s.cluster == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	durations := nodeDurations{}
	var readers sync.WaitGroup
	for _, node := range s.cluster.listNodes(roleStorage) {
		histograms := map[step]bucketCounts{}
		durations[node.ID] = histograms
		readers.Go(func() {
			families := s.cluster.fetchMetricFamilies(ctx, &node)
			for timed, name := range writeStepMetrics {
				histograms[timed] = bucketCounts{}
				for _, metric := range families[name].GetMetric() {
					for _, bucket := range metric.GetHistogram().GetBucket() {
						histograms[timed][bucket.GetUpperBound()] += float64(bucket.GetCumulativeCount())
					}
				}
			}
		})
	}
	readers.Wait()
	return durations
}

// sumSince returns one step's histogram of the time since before, over the nodes that were read both times.
func (d nodeDurations) sumSince(before nodeDurations, timed step) bucketCounts {
	sum := bucketCounts{}
	for node, histograms := range d {
		earlier, later := before[node][timed], histograms[timed]
		if len(earlier) == 0 || earlier[math.Inf(1)] > later[math.Inf(1)] {
			continue
		}
		for bound, count := range later {
			sum[bound] += count - earlier[bound]
		}
	}
	return sum
}
