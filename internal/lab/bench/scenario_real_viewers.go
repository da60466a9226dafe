package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/procfs"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/workload"
)

const (
	// listsPerCache is the least ratio of a node's lists to its list cache.
	listsPerCache         = 10
	cachedElementBytes    = 8
	cacheEvictionInterval = 200 * time.Millisecond

	missPercentFigure = "list_cache_miss_percent"
	missKiBFigure     = "disk_read_kib_per_miss"
)

func newRealViewerScenario() scenario {
	return scenario{
		name: "real-viewers", summary: "2,500 seen items a viewer, read from disk, and an add for every view",
		hasRealViewers: true, buildPhases: buildRealViewerPhases,
	}
}

func (o *Options) hasRealViewers() bool {
	return slices.ContainsFunc(o.Scenarios, func(name string) bool {
		scenario, _ := findScenario(name) // Validate reports an unknown name.
		return scenario.hasRealViewers
	})
}

// ListServerArguments returns the arguments that the scenarios require of the nodes of a local cluster.
func (o *Options) ListServerArguments(nodesPerRegion int) []string {
	generator, err := workload.New(workload.Config{ItemCount: o.ItemCount, HasRealViewers: true})
	if err != nil || !o.hasRealViewers() { // Validate reports the error.
		return nil
	}
	listBytes := generator.ViewerCount * workload.MeanRealViewerElementCount * cachedElementBytes / max(nodesPerRegion, 1)
	cacheMiB := max(listBytes/listsPerCache>>20, 1)
	// The default block cache would hold most of the sets of a data set that loads in a minute.
	return []string{fmt.Sprint("--list-cache-mib=", cacheMiB), fmt.Sprint("--block-cache-mib=", cacheMiB)}
}

func buildRealViewerPhases(ctx context.Context, s *session, rate float64) ([]phase, error) {
	s.logProgress("waiting until checkpoints have written the sets to disk")
	if err := s.cluster.waitForCheckpoints(ctx); err != nil {
		return nil, err
	}
	phases := s.buildStandardPhases(rate)
	for index := range phases {
		next := &phases[index]
		next.opRate, next.drawOp, next.action = rate*workload.RealViewerOpsPerQuery, s.workload.DrawRealViewerOp, s.cluster.evictTablesContinuously
	}
	measured := &phases[len(phases)-1]
	measured.gates = append(slices.Clone(measured.gates), checkColdLists)
	return phases, s.waitUntilQuiet(ctx)
}

// waitForCheckpoints waits until the write buffer of every storage node is empty.
func (c *Cluster) waitForCheckpoints(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, offlineTimeout)
	defer cancel()
	for _, node := range c.listNodes(roleStorage) {
		for c.fetchMetrics(ctx, &node)["feeddb_store_write_buffer_bytes"] > 0 {
			if !concurrency.Sleep(ctx, 500*time.Millisecond) {
				return fmt.Errorf("wait for a checkpoint of node %s: %w", node.ID, ctx.Err())
			}
		}
	}
	return nil
}

// listReadCounts holds totals over the storage nodes.
type listReadCounts struct{ diskBytes, hitCount, missCount float64 }

func (c *Cluster) listLocalStorageNodes() []localcluster.Node {
	return slices.DeleteFunc(c.local.Nodes(), func(node localcluster.Node) bool { return !node.HasRole(roleStorage) })
}

func (c *Cluster) fetchListReadCounts(ctx context.Context) (total listReadCounts, _ error) {
	for _, node := range c.listLocalStorageNodes() {
		process, err := procfs.NewProc(node.PID)
		var counts procfs.ProcIO
		if err == nil {
			counts, err = process.IO()
		}
		if err != nil {
			return total, fmt.Errorf("read the I/O counters of node %s: %w", node.ID, err)
		}
		total.diskBytes += float64(counts.ReadBytes)
	}
	for _, node := range c.listNodes(roleStorage) {
		metrics := c.fetchMetrics(ctx, &node)
		total.hitCount += metrics["feeddb_store_list_cache_hits_total"]
		total.missCount += metrics["feeddb_store_list_cache_misses_total"]
	}
	return total, nil
}

// evictTablesContinuously keeps the stores' tables out of the page cache during run, and records the reads from disk.
func (c *Cluster) evictTablesContinuously(ctx context.Context, run *phaseRun) error {
	nodes := c.listLocalStorageNodes()
	before, err := c.fetchListReadCounts(ctx)
	for err == nil && time.Since(run.start) < run.duration && concurrency.Sleep(ctx, cacheEvictionInterval) {
		for _, node := range nodes {
			err = errors.Join(err, evictFromPageCache(node.DataDirectory, ".sst"))
		}
	}
	if err != nil {
		return err
	}
	after, err := c.fetchListReadCounts(ctx)
	diskBytes, missCount := after.diskBytes-before.diskBytes, after.missCount-before.missCount
	run.figures["disk_read_mib_per_second"] = diskBytes / (1 << 20) / time.Since(run.start).Seconds()
	run.figures[missKiBFigure] = divide(diskBytes/(1<<10), missCount)
	run.figures[missPercentFigure] = 100 * divide(missCount, missCount+after.hitCount-before.hitCount)
	return err
}

// checkColdLists fails if the lists came from memory, as they do on tmpfs or with too few viewers.
func checkColdLists(r *PhaseResult) Gate {
	const minMissPercent, minMissKiB = 85, workload.MeanRealViewerElementCount * cachedElementBytes >> 10
	missPercent, missKiB := r.Figures[missPercentFigure], r.Figures[missKiBFigure]
	return newGate("cold_lists", missPercent >= minMissPercent && missKiB >= minMissKiB,
		"%.1f%% of lookups missed the cache (at least %d%%), and each read %.0f KiB from disk (at least %d)", missPercent, minMissPercent, missKiB, minMissKiB)
}
