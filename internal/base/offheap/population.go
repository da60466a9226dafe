package offheap

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
)

// Huge pages are faster to fill and to read. Populating one usually takes 0.1 ms, but 30 ms on a virtual machine whose host has to supply
// the memory, and delays every mmap of the process meanwhile. So while searches arrive, buffers get small pages. Only a process
// with a large index, whose searches gain most, takes huge ones: one at a time, and none for a long while after a slow one.

const (
	populationStepBytes = 64 << 10
	// searchMemory is how long a call of ReportSearches applies.
	searchMemory = 10 * time.Second
	// After a huge page that takes maxHugePageTime, pages are small for slowPagePauseFactor times as long, up to maxSlowPagePause.
	maxHugePageTime     = 2 * time.Millisecond
	slowPagePauseFactor = 1000
	maxSlowPagePause    = time.Minute
)

// pagePolicy chooses the size of the pages of buffers. It is safe for concurrent use.
type pagePolicy struct {
	searchedUntil, largeUntil, pausedUntil atomic.Pointer[time.Time]
	hugePageMutex                          sync.Mutex
}

var processPolicy pagePolicy

// ReportSearches tells the allocator that an index has been searched, and whether that is large.
func ReportSearches(isLarge bool) { processPolicy.reportSearches(isLarge, time.Now()) }

func (p *pagePolicy) reportSearches(isLarge bool, now time.Time) {
	until := now.Add(searchMemory)
	if p.searchedUntil.Store(&until); isLarge {
		p.largeUntil.Store(&until)
	}
}

func isBefore(now time.Time, end *atomic.Pointer[time.Time]) bool {
	loaded := end.Load()
	return loaded != nil && now.Before(*loaded)
}

func (p *pagePolicy) allowsHugePage(now time.Time) bool {
	return !isBefore(now, &p.searchedUntil) || (isBefore(now, &p.largeUntil) && !isBefore(now, &p.pausedUntil))
}

func (p *pagePolicy) recordHugePage(start, end time.Time) {
	if duration := end.Sub(start); duration >= maxHugePageTime {
		p.pausedUntil.Store(new(end.Add(min(slowPagePauseFactor*duration, maxSlowPagePause))))
	}
}

// populateHugePage returns false, and does nothing, if the policy forbids a page that is not required.
func (p *pagePolicy) populateHugePage(page []byte, isRequired bool) bool {
	if !isBefore(time.Now(), &p.searchedUntil) {
		populatePages(page)
		return true
	}
	p.hugePageMutex.Lock()
	defer p.hugePageMutex.Unlock()
	start := time.Now()
	if !isRequired && !p.allowsHugePage(start) {
		return false
	}
	populatePages(page)
	p.recordHugePage(start, time.Now())
	return true
}

// mapPopulated is Map for memory that is about to be used whole. A page that is read before it is written
// would fault twice, and the second fault interrupts every core of the process.
func mapPopulated(size int, requiresHugePages bool) []byte {
	var yielder concurrency.Yielder
	mapping := Map(size)
	rest := mapping
	if requiresHugePages || processPolicy.allowsHugePage(time.Now()) {
		AdviseHugePages(mapping)
		for len(rest) > 0 && processPolicy.populateHugePage(rest[:min(hugePageBytes, len(rest))], requiresHugePages) {
			rest = rest[min(hugePageBytes, len(rest)):]
			yielder.Advance(hugePageBytes)
		}
		if len(rest) > 0 {
			adviseSmallPages(rest)
		}
	}
	for step := range slices.Chunk(rest, populationStepBytes) {
		populatePages(step)
		yielder.Advance(len(step))
	}
	return mapping
}
