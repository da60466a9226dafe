package server

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/hugepages"
	"github.com/feeddb/feeddb/internal/base/resourceusage"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

const (
	// routerBallastBytes is allocated and never touched, so it is not resident. It makes garbage collections
	// rare: a router's heap is so small that one would run every few hundred queries.
	routerBallastBytes = 128 << 20
	// ballastBlockBytes bounds what the runtime clears: all of a block that overlaps memory used before.
	ballastBlockBytes = 1 << 20

	// Garbage is collected early enough to keep the process below heapTargetPercent of its memory, so that it raises no
	// alert. The heap may always grow by a quarter and minHeapSlackBytes, which bounds the cost of collections.
	heapTargetPercent           = 55
	minHeapSlackBytes           = 16 << 20
	heapInterval                = time.Second
	minForcedCollectionInterval = 10 * time.Second

	// minBusyAllocationBytes is what a router allocates in a heapInterval at about 1,000 queries/s. An idle one keeps its small pages.
	minBusyAllocationBytes = 2 << 20

	maxGrowthBytesPerSecond = 2 << 30
	maxSampleAgeSeconds     = 10
)

// prepareHeap tunes the Go heap. journal/event-loop.md has the measurements.
func (n *node) prepareHeap(ctx context.Context) error {
	if n.config.Self.HasRole(shardmap.RoleRouter) {
		ballast := make([][]byte, routerBallastBytes/ballastBlockBytes)
		for index := range ballast {
			ballast[index] = make([]byte, ballastBlockBytes)
		}
		n.addCloser(func() error { runtime.KeepAlive(ballast); return nil })
		go collapseHeap(ctx)
	}
	go n.limitHeap(ctx)
	return nil
}

// collapseHeap keeps the heap of a busy router on huge pages.
func collapseHeap(ctx context.Context) {
	collapser, samples := hugepages.NewCollapser(), []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}
	for previousBytes := uint64(math.MaxInt64); collapser != nil && concurrency.WaitForTick(ctx, heapInterval); previousBytes = samples[0].Value.Uint64() {
		if metrics.Read(samples); samples[0].Value.Uint64() >= previousBytes+minBusyAllocationBytes {
			collapser.CollapsePages(time.Now())
		}
	}
}

// limitHeap adapts the garbage collector to the memory that the indexes and caches, which are off the heap, leave to it.
func (n *node) limitHeap(ctx context.Context) {
	samples := []metrics.Sample{
		{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/live:bytes"},
	}
	configuredLimit := debug.SetMemoryLimit(-1) // From GOMEMLIMIT.
	defer debug.SetMemoryLimit(configuredLimit)
	var collectedAt time.Time
	for isActive := true; isActive; isActive = concurrency.WaitForTick(ctx, heapInterval) {
		usage := n.readMemory()
		target := usage.Usable / 100 * heapTargetPercent
		if usage.Used > target && time.Since(collectedAt) > minForcedCollectionInterval {
			runtime.GC() // An idle node would otherwise count the garbage of a past burst for minutes.
			collectedAt = time.Now()
		}
		metrics.Read(samples)
		getSample := func(index int) int64 { return int64(samples[index].Value.Uint64()) }
		retained, live := getSample(0)-getSample(1), getSample(4)
		lowestLimit := retained - getSample(2) - getSample(3) + live + live/4 + minHeapSlackBytes
		debug.SetMemoryLimit(min(max(retained+target-usage.Used, lowestLimit), configuredLimit))
	}
}

var getMemoryReader = sync.OnceValue(func() *resourceusage.MemoryReader { return resourceusage.NewMemoryReader(os.DirFS("/")) })

// memorySample is the last measurement of the process's memory. Taking one costs half a millisecond.
type memorySample struct {
	resourceusage.Usage
	expiry time.Time
}

// readMemory reuses a sample for as long as the process could not have grown to half of its usable memory.
func (n *node) readMemory() resourceusage.Usage {
	if sample := n.memorySample.Load(); sample != nil && time.Now().Before(sample.expiry) {
		return sample.Usage
	}
	usage := getMemoryReader().ReadUsage().Restrict(n.config.MemoryLimitMiB << 20)
	lifetimeSeconds := min((usage.Usable/2-usage.Used)/maxGrowthBytesPerSecond, maxSampleAgeSeconds)
	n.memorySample.Store(&memorySample{usage, time.Now().Add(time.Duration(lifetimeSeconds) * time.Second)})
	return usage
}
