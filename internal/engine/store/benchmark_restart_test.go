package store

import (
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/base/resourceusage"
	"github.com/feeddb/feeddb/internal/lab/workload"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
	"golang.org/x/sync/errgroup"
)

var (
	directoryFlag  = flag.String("store.directory", "", "directory that BenchmarkPrepareRestart fills and BenchmarkRestart opens")
	savedShareFlag = flag.Float64("store.saved-share", 1, "share of the items after which BenchmarkPrepareRestart saves the indexes")
	savesFlag      = flag.Bool("store.saves", true, "whether BenchmarkPrepareRestart saves the indexes")
)

// denseNodeOpRate is the share of one of 32 nodes in 300,000 ops a second.
const denseNodeOpRate = 10_000

func newRestartOptions(b *testing.B) Options {
	if *directoryFlag == "" {
		b.Skip("-store.directory is not set")
	}
	logger := slog.New(slog.NewTextHandler(os.Stdout, nil))
	return Options{Directory: *directoryFlag, ShardCount: *heldShardsFlag, Catalog: newWorkloadLog(b, 1, 0, 1).catalog, Logger: logger, isSavedByTest: true}
}

// importItems also saves the indexes once store.saved-share of the items are imported, unless that is 1.
func importItems(b *testing.B, s *Store) {
	var group errgroup.Group
	workerCount, saveOnce := runtime.GOMAXPROCS(0), sync.OnceValue(s.savedIndexes.saveImage)
	for worker := range workerCount {
		log := newWorkloadLog(b, len(s.shards), 1+worker, len(s.shards))
		group.Go(func() (err error) {
			for item := worker; item < log.ItemCount && err == nil; {
				for end := min(item+1000*workerCount, log.ItemCount); item < end; item += workerCount {
					log.queueOp(&workload.Op{Kind: workload.OpUpload, Entity: uint32(item)})
				}
				if _, err = log.applyQueued(s.Apply); err == nil && *savedShareFlag < 1 && float64(item) > *savedShareFlag*float64(log.ItemCount) {
					err = saveOnce()
				}
			}
			return err
		})
	}
	assertion.RequireNoError(b, group.Wait())
	waitForCompactions(b, s)
}

// BenchmarkPrepareRestart imports every item, saves the indexes, and applies store.traffic of a dense node's writes, with a checkpoint
// for each 30 s of them. Run it with -benchtime 1x.
func BenchmarkPrepareRestart(b *testing.B) {
	const checkpointInterval = 30 * time.Second
	s, err := Open(newRestartOptions(b))
	assertion.RequireNoError(b, err)
	defer func() { assertion.RequireNoError(b, s.Close()) }()
	resume := s.throttle.Suspend()
	measurePhase(b, "imported-item", func() int { importItems(b, s); return *itemCountFlag })
	resume()
	for previous := time.Duration(0); resourceusage.ReadCPUTime()-previous > 100*time.Millisecond; time.Sleep(2 * time.Second) { // The indexes are compacting.
		previous = resourceusage.ReadCPUTime()
	}
	if *savesFlag && *savedShareFlag == 1 {
		start := time.Now()
		measurePhase(b, "saved-item", func() int { assertion.RequireNoError(b, s.savedIndexes.saveImage()); return *itemCountFlag })
		b.ReportMetric(time.Since(start).Seconds(), "save-s")
	}
	imageBytes := s.savedIndexes.measureDiskBytes()
	b.ReportMetric(float64(imageBytes)/float64(*itemCountFlag), "image-B/item")
	b.ReportMetric(float64(s.database.Metrics().DiskSpaceUsage())/float64(*itemCountFlag), "store-B/item")

	log := newWorkloadLog(b, len(s.shards), 0, len(s.shards))
	log.queueTraffic(1, denseNodeOpRate, *trafficFlag, 50*time.Millisecond)
	defer s.throttle.Suspend()()
	measurePhase(b, "op", func() int {
		unsavedCount := 0
		count, err := log.applyQueued(func(entries []stream.Entry) (err error) {
			if unsavedCount += len(entries); unsavedCount > denseNodeOpRate*int(checkpointInterval.Seconds()) {
				unsavedCount = 0
				_, err = s.Checkpoint()
			}
			return errors.Join(err, s.Apply(entries))
		})
		_, checkpointErr := s.Checkpoint()
		assertion.RequireNoError(b, errors.Join(err, checkpointErr))
		b.ReportMetric(float64(s.savedIndexes.measureDiskBytes()-imageBytes)/float64(count), "delta-B/op")
		return count
	})
	if current := s.savedIndexes.series.Load(); current != nil {
		_, cost := current.sumUsage()
		b.ReportMetric(float64(cost)/float64(s.CountEntities()/imageCostDivisor), "share-of-due-cost")
	}
}

// BenchmarkRestart measures the time to open the result of BenchmarkPrepareRestart, and the memory. Run it with -benchtime 1x,
// in another process. Without the directory "index" it rebuilds the indexes.
func BenchmarkRestart(b *testing.B) {
	options := newRestartOptions(b)
	var s *Store
	measurePhase(b, "item", func() int {
		start, err := time.Now(), error(nil)
		s, err = Open(options)
		assertion.RequireNoError(b, err)
		b.ReportMetric(time.Since(start).Seconds(), "restart-s")
		return *itemCountFlag
	})
	if count := s.CountEntities(); count < *itemCountFlag*9/10 {
		b.Errorf("%d entities after the restart, expected about %d", count, *itemCountFlag)
	}
	b.ReportMetric(float64(resourceusage.ReadResidentBytes())/float64(s.CountEntities()), "resident-B/item")
	assertion.RequireNoError(b, s.Close())
}

// BenchmarkInstallSnapshots measures an empty store that installs every shard of the result of BenchmarkPrepareRestart, one at a time
// while the next are staged, like a node. The snapshots stay in the directory, for later runs. Run it with -benchtime 1x.
func BenchmarkInstallSnapshots(b *testing.B) {
	options := newRestartOptions(b)
	getPath := func(id shard.ID) string { return filepath.Join(*directoryFlag, fmt.Sprint("snapshot-", id)) }
	if _, err := os.Stat(getPath(0)); err != nil {
		source, err := Open(options)
		assertion.RequireNoError(b, err)
		measurePhase(b, "sent-item", func() int {
			assertion.RequireNoError(b, runOnShards(options.ShardCount, func(id shard.ID) error {
				file, err := os.Create(getPath(id))
				if err == nil {
					_, err = source.WriteSnapshot(id, file)
				}
				return errors.Join(err, file.Close())
			}))
			return *itemCountFlag
		})
		assertion.RequireNoError(b, source.Close())
		return
	}
	options.Directory = b.TempDir()
	s, err := Open(options)
	assertion.RequireNoError(b, err)
	measurePhase(b, "installed-item", func() int {
		start := time.Now()
		var stager errgroup.Group
		stagedSnapshots := make(chan *StagedSnapshot, options.ShardCount)
		stager.Go(func() error {
			defer close(stagedSnapshots)
			for id := range shard.ID(options.ShardCount) {
				file, err := os.Open(getPath(id))
				if err != nil {
					return err
				}
				staged, err := s.StageSnapshot(id, file)
				if err = errors.Join(err, file.Close()); err != nil {
					return err
				}
				stagedSnapshots <- staged
			}
			return nil
		})
		for staged := range stagedSnapshots {
			_, err := s.InstallSnapshot(staged.shard.id, staged)
			assertion.RequireNoError(b, err)
		}
		assertion.RequireNoError(b, stager.Wait())
		b.ReportMetric(time.Since(start).Seconds(), "install-s")
		return s.CountEntities()
	})
	b.ReportMetric(float64(resourceusage.ReadResidentBytes())/float64(s.CountEntities()), "resident-B/item")
	assertion.RequireNoError(b, s.Close())
}
