package store

import (
	"flag"
	"os"
	"runtime"
	"runtime/pprof"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/base/resourceusage"
	"github.com/feeddb/feeddb/internal/lab/workload"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

var (
	itemCountFlag     = flag.Int("store.items", 10_000_000, "items of the standard workload")
	packLengthFlag    = flag.Int("store.pack-length", 80_000, "entries of each pack of the backlog, or 0 to apply them one by one")
	heldShardsFlag    = flag.Int("store.shards", 85, "shards that the node holds: of 256, except in the benchmarks of restarts, where it holds all")
	trafficFlag       = flag.Duration("store.traffic", 2*time.Minute, "duration of the traffic at 300,000 ops/s in BenchmarkNode and BenchmarkPrepareRestart")
	opFormatFlag      = flag.Int("store.op-format", schema.LatestOpFormat, "op format of the catalog; with 1 the store has no hashed sets")
	halfLifeFlag      = flag.String("store.half-life", "", "half_life of the counter of views")
	profilePrefixFlag = flag.String("store.profiles", "", "path prefix of a CPU profile for each phase")
)

func waitForCompactions(b *testing.B, s *Store) {
	_, err := s.Checkpoint()
	assertion.RequireNoError(b, err)
	for idleCount := 0; idleCount < 3; idleCount++ {
		time.Sleep(100 * time.Millisecond)
		if s.database.Metrics().Compact.NumInProgress > 0 {
			idleCount = 0
		}
	}
}

// measurePhase reports the process's CPU time and allocations for each unit that run counts.
// That includes checkpoints, compactions, index merges and garbage collection.
func measurePhase(b *testing.B, name string, run func() (unitCount int)) {
	runtime.GC()
	if *profilePrefixFlag != "" {
		profile, err := os.Create(*profilePrefixFlag + name + ".pprof")
		assertion.RequireNoError(b, err)
		defer profile.Close()
		assertion.RequireNoError(b, pprof.StartCPUProfile(profile))
		defer pprof.StopCPUProfile()
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	start := resourceusage.ReadCPUTime()
	unitCount := float64(run())
	b.ReportMetric(float64(resourceusage.ReadCPUTime()-start)/unitCount, "cpu-ns/"+name)
	runtime.ReadMemStats(&after)
	b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/unitCount, "B/"+name)
}

// BenchmarkNode measures one storage node's share of the standard workload. Run it with -benchtime 1x.
// Memory limits are scaled by store.shards/85, so a smaller node has the same costs per op.
func BenchmarkNode(b *testing.B) {
	log := newWorkloadLog(b, 256, 0, *heldShardsFlag)
	options := Options{Directory: b.TempDir(), ShardCount: 256, Catalog: log.catalog}
	options.applyDefaults()
	for _, size := range []*int64{&options.WriteBufferBytes, &options.ListCacheBytes, &options.IdentityCacheBytes, &options.BlockCacheBytes} {
		*size = *size * int64(*heldShardsFlag) / 85
	}
	s, err := Open(options)
	assertion.RequireNoError(b, err)
	defer func() { assertion.RequireNoError(b, s.Close()) }()
	measureApply := func(name string) {
		measurePhase(b, name, func() int {
			defer waitForCompactions(b, s)
			count, err := log.applyQueued(s.Apply)
			assertion.RequireNoError(b, err)
			return count
		})
	}

	for item := range uint32(log.ItemCount) {
		log.queueOp(&workload.Op{Kind: workload.OpUpload, Entity: item})
	}
	measureApply("import")
	var viewers [][]byte
	for viewer := range uint32(log.ViewerCount) {
		if id := workload.AppendID(nil, workload.ViewerPrefix, viewer); log.holdsEntity(id) {
			op := log.NewCreateViewerOp(viewer)
			log.queueOp(&op)
			viewers = append(viewers, id)
		}
	}
	measureApply("viewer-import")
	readLists := func(count int) int {
		random, fields := log.NewRandom(0), []schema.FieldID{0, 1, 2}
		var lists []query.KeyList
		for range count {
			lists, err = s.ReadLists(viewerCollection, viewers[random.Uint32N(uint32(len(viewers)))], fields, lists[:0], func() {})
			if err != nil {
				b.Fatal(err)
			}
		}
		return count
	}

	// A region that is cut off applies its own third of the writes, and the rest after the split.
	log.queueTraffic(1, 100_000, *trafficFlag, 5*time.Millisecond)
	measureApply("live-op")
	log.queueTraffic(2, 200_000, *trafficFlag, time.Second)
	if *packLengthFlag == 0 {
		measureApply("backlog-op")
	} else {
		packs := log.packQueued(b, *packLengthFlag)
		measurePhase(b, "backlog-op", func() (count int) {
			defer waitForCompactions(b, s)
			for _, sources := range packs {
				assertion.RequireNoError(b, s.ApplyPacks(sources, func() {}))
				count += int(sources[len(sources)-1].Through - sources[0].After)
			}
			return count
		})
	}
	b.ReportMetric(float64(s.database.Metrics().DiskSpaceUsage())/float64(s.CountEntities()), "disk-B/entity")

	measurePhase(b, "shard-digest", func() int {
		for id := range shard.ID(*heldShardsFlag) {
			_, err := s.Digest(id, time.Now())
			assertion.RequireNoError(b, err)
		}
		return *heldShardsFlag
	})
	readLists(10 * len(viewers))
	measurePhase(b, "cached-lists", func() int { return readLists(10 * len(viewers)) })
	options.ListCacheBytes = int64(s.lists.Statistics().SizeBytes / 10)
	if testing.Verbose() {
		b.Log("\n", s.database.Metrics())
	}
	assertion.RequireNoError(b, s.Close())
	measurePhase(b, "restart-entity", func() int {
		s, err = Open(options)
		assertion.RequireNoError(b, err)
		return s.CountEntities()
	})
	measurePhase(b, "lists-of-10x-cache", func() int { return readLists(2 * len(viewers)) })
}

// BenchmarkColdApply measures small live batches after the processor's caches have been emptied,
// as queries do on a busy node. Run it with -benchtime 1x.
func BenchmarkColdApply(b *testing.B) {
	log := newWorkloadLog(b, 256, 0, *heldShardsFlag)
	s, err := Open(Options{Directory: b.TempDir(), ShardCount: 256, Catalog: log.catalog})
	assertion.RequireNoError(b, err)
	defer s.Close()
	for number := range uint32(log.ItemCount) {
		log.queueOp(&workload.Op{Kind: workload.OpUpload, Entity: number})
		log.queueOp(&workload.Op{Kind: workload.OpAddSeen, Entity: number % uint32(log.ViewerCount), Element: number})
	}
	_, err = log.applyQueued(s.Apply)
	assertion.RequireNoError(b, err)
	waitForCompactions(b, s)

	const warmUpBatchCount, measuredBatchCount = 3000, 500
	log.queueTraffic(1, 100_000, (warmUpBatchCount+measuredBatchCount)*time.Millisecond, time.Millisecond)
	var durations []time.Duration
	evictor := make([]byte, 128<<20)
	_, err = log.applyQueued(func(entries []stream.Entry) error {
		for offset := 0; offset < len(evictor) && len(durations) >= warmUpBatchCount; offset += 64 {
			evictor[offset]++
		}
		start := time.Now()
		err := s.Apply(entries)
		durations = append(durations, time.Since(start)/time.Duration(max(len(entries), 1)))
		return err
	})
	assertion.RequireNoError(b, err)
	slices.Sort(durations[warmUpBatchCount:])
	b.ReportMetric(float64(durations[warmUpBatchCount+measuredBatchCount/2]), "median-ns/entry")
}
