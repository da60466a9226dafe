package store

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/identity"
	"github.com/feeddb/feeddb/internal/lab/workload"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"golang.org/x/sys/unix"
)

var (
	seenCountFlag = flag.Int("store.seen", 2500, "seen items of each viewer in BenchmarkRealViewers")
	addCountFlag  = flag.Int("store.adds", 30, "adds for each viewer between two checkpoints in BenchmarkRealViewers")
)

// BenchmarkRealViewers measures adds to long sets in which every element has its own provisional stamp, and
// reads that miss every cache. Run it with -benchtime 1x.
func BenchmarkRealViewers(b *testing.B) {
	const viewerCount, shardCount = 500, 8
	log := newWorkloadLog(b, shardCount, 0, shardCount)
	s, err := Open(Options{Directory: b.TempDir(), ShardCount: shardCount, Catalog: log.catalog, ListCacheBytes: 1 << 20, BlockCacheBytes: 2 << 20})
	assertion.RequireNoError(b, err)
	defer s.Close()
	random := log.NewRandom(0)
	queueAdds := func(kind workload.OpKind, countPerViewer int) {
		for range viewerCount * countPerViewer {
			op := workload.NewIncrementOp(&random, kind, random.Uint32N(viewerCount), log.Epoch.Add(time.Duration(log.sequences[0])*time.Millisecond))
			op.Element = random.Uint32N(uint32(log.ItemCount))
			log.queueOp(&op)
		}
	}
	applyAdds := func() int {
		count, err := log.applyQueued(s.Apply)
		assertion.RequireNoError(b, err)
		return count
	}
	const checkpointCount = 10
	queueAdds(workload.OpFollow, 165)
	queueAdds(workload.OpAddHidden, 35)
	queueAdds(workload.OpAddSeen, *seenCountFlag-checkpointCount**addCountFlag)
	applyAdds()
	waitForCompactions(b, s)
	measurePhase(b, "add", func() (count int) {
		for range checkpointCount {
			queueAdds(workload.OpAddSeen, *addCountFlag)
			count += applyAdds()
			waitForCompactions(b, s)
		}
		return count
	})
	queueAdds(workload.OpAddSeen, *addCountFlag/2)
	applyAdds()
	b.ReportMetric(float64(s.database.Metrics().ReadAmp()), "sorted-runs")

	var lists []query.KeyList
	readEveryViewer := func(passCount int, beforePass func()) int {
		for range passCount {
			for position, viewer := range rand.Perm(viewerCount) {
				if position%(viewerCount/10) == 0 {
					beforePass()
				}
				lists, err = s.ReadLists(viewerCollection, workload.AppendID(nil, workload.ViewerPrefix, uint32(viewer)), []schema.FieldID{0, 1, 2}, lists[:0], func() {})
				assertion.RequireNoError(b, err)
			}
		}
		return passCount * viewerCount
	}
	ballast := make([]byte, 128<<20) // The collector then runs about as often as in a node.
	readEveryViewer(4, func() {})    // Grows the heap.
	measurePhase(b, "miss", func() int { return readEveryViewer(10, func() {}) })
	measurePhase(b, "disk-miss", func() int { return readEveryViewer(6, func() { evictTables(b, s) }) })
	runtime.KeepAlive(ballast)
}

func evictTables(b *testing.B, s *Store) {
	paths, err := filepath.Glob(s.joinPath("pebble", "*.sst"))
	assertion.RequireNoError(b, err)
	for _, path := range paths {
		file, err := os.Open(path)
		assertion.RequireNoError(b, err)
		assertion.RequireNoError(b, errors.Join(unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED), file.Close()))
	}
}

// BenchmarkLaggingQueue compares increments with current op ids and with op ids spread over workload.MaxQueueLag,
// on one shard at its share of 300,000 ops/s. Run it with -benchtime 1x.
func BenchmarkLaggingQueue(b *testing.B) {
	for _, storedPerBucket := range []int{0, 60, 1200} { // The cluster has had 0, 15,000 or 300,000 ops/s.
		b.Run(fmt.Sprint(storedPerBucket), func(b *testing.B) { measureLaggingQueue(b, storedPerBucket) })
	}
}

func measureLaggingQueue(b *testing.B, storedPerBucket int) {
	const opsPerCheckpoint, checkpointCount = 35_000, 4
	log := newWorkloadLog(b, 1, 0, 1)
	s, err := Open(Options{Directory: b.TempDir(), ShardCount: 1, Catalog: log.catalog, WriteBufferBytes: 16 << 20, IdentityCacheBytes: 8 << 20, IdentityFilterBytes: 40 << 20, BlockCacheBytes: 8 << 20})
	assertion.RequireNoError(b, err)
	defer s.Close()
	tables, records, source := &tableWriter{store: &s.tableStore}, make([]byte, storedPerBucket*identity.RecordSize), rand.NewChaCha8([32]byte{})
	defer s.throttle.Suspend()()
	for bucket := identity.BucketAt(log.Epoch.Add(-workload.MaxQueueLag)); storedPerBucket > 0 && bucket < identity.BucketAt(log.Epoch); bucket++ {
		_, _ = source.Read(records)
		tables.writeRecord(appendIdentityKey(nil, 0, bucket), records, false)
	}
	assertion.RequireNoError(b, s.ingestTables(tables))
	random, now := log.NewRandom(0), log.Epoch
	measureIncrements := func(name string, drawOp func(*workload.Random, time.Time) workload.Op) {
		for count := 1; count <= opsPerCheckpoint*checkpointCount; {
			if op := drawOp(&random, now); op.Kind.IsIncrement() {
				log.queueOp(&op)
				if count%opsPerCheckpoint == 0 {
					log.closeBatch()
				}
				count, now = count+1, now.Add(30*time.Second/opsPerCheckpoint)
			}
		}
		measurePhase(b, name, func() int {
			count, err := log.applyQueued(func(entries []stream.Entry) error {
				defer waitForCompactions(b, s)
				return s.Apply(entries)
			})
			assertion.RequireNoError(b, err)
			return count
		})
	}
	measureIncrements("current-op", log.DrawOp)
	measureIncrements("first-lagging-op", log.DrawLaggingOp)
	measureIncrements("later-lagging-op", log.DrawLaggingOp)
}
