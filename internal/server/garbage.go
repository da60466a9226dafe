package server

import (
	"context"
	"math/bits"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
)

// By default the Go runtime lets garbage grow as large as the live heap, and keeps it for minutes once allocation stops.
// After an import that was more than the data. journal/import-memory.md has the measurements.

const (
	minGarbageBytes = 64 << 20
	gcPercentStep   = 25 // Each change of the percentage stops the world.
	// A burst allocates minGarbageBytes within burstWindowTicks, and ends when the rate falls by burstEndFactor.
	burstWindowTicks = 32
	burstEndFactor   = 8
	// The buffers of a burst are released up to this long after its end, by index flushes and the next checkpoint.
	burstCleanupTicks = 64
)

// computeGCPercent allows garbage in proportion to the cost of a collection. Most of a storage node's
// heap is buffers without pointers, which cost nothing to mark.
func computeGCPercent(liveBytes, scannableBytes uint64) int {
	percent := int(100 * max(minGarbageBytes, 2*scannableBytes) / max(liveBytes, 1))
	return min(percent/gcPercentStep*gcPercentStep+gcPercentStep, 100)
}

// burstDetector schedules collections at doubling intervals after a burst of allocation. The zero value is ready.
type burstDetector struct {
	recentBytes   [burstWindowTicks]uint64
	tickCount     int
	ticksSinceEnd uint // From 1, or 0 if no cleanup is in progress.
}

// recordTick takes the bytes allocated since the previous call, and reports whether to collect now.
func (d *burstDetector) recordTick(allocatedBytes uint64) (isCollectionDue bool) {
	var windowBytes uint64
	for _, sizeBytes := range d.recentBytes {
		windowBytes += sizeBytes
	}
	switch {
	case windowBytes >= minGarbageBytes && allocatedBytes*burstEndFactor < windowBytes/burstWindowTicks:
		*d = burstDetector{ticksSinceEnd: 1}
	case d.ticksSinceEnd > 0:
		d.ticksSinceEnd = (d.ticksSinceEnd + 1) % (burstCleanupTicks + 1)
	}
	d.recentBytes[d.tickCount%burstWindowTicks] = allocatedBytes
	d.tickCount++
	return bits.OnesCount(d.ticksSinceEnd) == 1
}

func (n *node) startGarbageLimit(ctx context.Context) error {
	go n.limitGarbage(ctx)
	return nil
}

// limitGarbage runs until ctx ends. It leaves the release of free pages to the runtime's background
// scavenger, because debug.FreeOSMemory holds a processor until it has released all of them.
func (n *node) limitGarbage(ctx context.Context) {
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/total:bytes"}}
	adjustsPercent := os.Getenv("GOGC") == "" && !n.config.Self.HasRole(shardmap.RoleRouter)
	var detector burstDetector
	var previousTotal uint64
	for currentPercent := 100; concurrency.WaitForTick(ctx, heapInterval); {
		metrics.Read(samples)
		total, percent := samples[0].Value.Uint64(), computeGCPercent(samples[1].Value.Uint64(), samples[2].Value.Uint64())
		if adjustsPercent && percent != currentPercent {
			debug.SetGCPercent(percent)
			currentPercent = percent
		}
		if detector.recordTick(total - previousTotal) {
			runtime.GC()
		}
		previousTotal = total
	}
}
