package bench

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

var (
	restartItemCount = flag.Int("restart.items", 1_000_000, "items on each node in BenchmarkNodeRestart")
	restartOpRate    = flag.Float64("restart.ops", 100_000, "ops per second before the crash")
	restartTraffic   = flag.Duration("restart.traffic", 30*time.Second, "duration of those ops")
)

// BenchmarkNodeRestart kills a process that holds every item in 8 shards and has a log to replay.
// It measures the time until every shard is current again, and the process's memory. Run it with -benchtime 1x.
func BenchmarkNodeRestart(b *testing.B) {
	ctx, local := b.Context(), clustertest.Start(b, localcluster.Options{NodesPerRegion: 1, RoutersPerRegion: 1, ShardCount: 8, Environment: []string{"GOMAXPROCS=16"}})
	cluster, err := NewLocalCluster(local)
	assertion.RequireNoError(b, err)
	defer cluster.Close()
	s, err := openSession(ctx, cluster, Options{Seed: 1, ItemCount: *restartItemCount, Output: os.Stdout, Progress: io.Discard})
	assertion.RequireNoError(b, err)
	s.cluster = cluster
	defer s.startMonitors(ctx)()
	assertion.RequireNoError(b, cluster.CreateCollections(ctx, s.workload))
	assertion.RequireNoError(b, s.loadEntities(ctx, "items", 0, s.ItemCount, itemsPerLoadBatch, newUploadOp))
	_, err = s.runTrial(ctx, "writes", 0, []phase{newPhase("alone", 0, *restartTraffic).withOpRate(*restartOpRate)})
	assertion.RequireNoError(b, err)

	target, _ := local.FindNode(s.findFaultTarget().ID)
	reportMemory := func(unit string) {
		for _, usage := range cluster.ReadUsage(ctx) {
			if usage.Node == string(target.ID) {
				b.ReportMetric(usage.ResidentBytes/float64(s.ItemCount), unit)
			}
		}
	}
	reportMemory("B/item-before")
	assertion.RequireNoError(b, errors.Join(local.Kill(string(target.ID)), evictFromPageCache(target.DataDirectory, "")))
	start := time.Now()
	assertion.RequireNoError(b, errors.Join(local.Restart(string(target.ID)), local.WaitUntilReady(ctx)))
	b.ReportMetric(time.Since(start).Seconds(), "restart-s")
	reportMemory("B/item-after")
	fmt.Println(target.ReadLogTail())
}
