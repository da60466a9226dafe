package server_test

import (
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/bench"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

var soakDuration = flag.Duration("soak", 0, "length of TestMemoryAndDiskLevelOff, such as 30m")

const (
	soakEntityCount = 5000
	soakBatchSize   = 2000
	// maxSoakGrowth bounds the peak of the last third of a soak, relative to that of the second third.
	maxSoakGrowth = 1.15
)

// newSoakBatch returns ops that each leave an identity, an expiring element and a tombstone behind.
func newSoakBatch(random *rand.Rand) []api.Op {
	ops := make([]api.Op, soakBatchSize)
	for index := range ops {
		element := []string{fmt.Sprint(random.Uint64())}
		ops[index] = api.Op{
			Collection: "users", ID: fmt.Sprint("u", random.IntN(soakEntityCount)), Increment: map[string]int64{"views": 1},
			Add: map[string][]string{"seen": element}, Remove: map[string][]string{"follows": element},
		}
	}
	return ops
}

func measureDirectoryMiB(directory string) (size float64) {
	// Errors are ignored, because the nodes delete files during the walk.
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			size += float64(info.Size()) / (1 << 20)
		}
		return nil
	})
	return size
}

func TestMemoryAndDiskLevelOff(t *testing.T) {
	if *soakDuration < 3*time.Minute {
		t.Skip("this test runs only with -soak of at least 3m")
	}
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 2, RoutersPerRegion: 1, ServerArguments: []string{"--retry-window=1m"}})
	monitor, err := bench.NewLocalCluster(cluster)
	assertion.RequireNoError(t, err)
	defer monitor.Close()
	_, err = monitor.Describe(t.Context())
	assertion.RequireNoError(t, err)
	writer := clustertest.NewClient(t, cluster, "a")
	_, err = writer.PutSchema(t.Context(), "users", api.Schema{Fields: map[string]api.Field{
		"views": {Type: "counter"}, "seen": {Type: "set", TTL: "1m"}, "follows": {Type: "set"},
	}})
	assertion.RequireNoError(t, err)

	var memoryMiB, diskMiB []float64
	random, ticks, start, opCount := rand.New(rand.NewPCG(1, 1)), time.Tick(time.Second), time.Now(), 0
	for elapsed := time.Minute; elapsed <= *soakDuration; elapsed += time.Minute {
		for ; time.Since(start) < elapsed; <-ticks {
			assertion.RequireNoError(t, writer.Write(t.Context(), newSoakBatch(random)...))
			opCount += soakBatchSize
		}
		memory, disk := 0.0, measureDirectoryMiB(cluster.Directory())
		for _, usage := range monitor.ReadUsage(t.Context()) {
			memory += usage.ResidentBytes / (1 << 20)
		}
		memoryMiB, diskMiB = append(memoryMiB, memory), append(diskMiB, disk)
		t.Logf("%v: %d ops, %.0f MiB of memory, %.0f MiB of disk", elapsed, opCount, memory, disk)
	}
	for resource, samples := range map[string][]float64{"memory": memoryMiB, "disk": diskMiB} {
		third := len(samples) / 3
		if middle, last := slices.Max(samples[third:2*third]), slices.Max(samples[2*third:]); middle == 0 || last > maxSoakGrowth*middle {
			t.Errorf("%s peaked at %.0f MiB in the last third, expected at most %v times the second third's %.0f MiB", resource, last, maxSoakGrowth, middle)
		}
	}
}
