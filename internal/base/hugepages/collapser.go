// Package hugepages moves the Go heap and the program's text to huge pages while the process runs.
//
// In a virtual machine a TLB miss costs several cache misses. But a heap that is advised to use huge pages faults them in
// within requests, which can take 30 ms. So the heap grows in small pages, and a Collapser replaces those
// that are in use afterwards. journal/read-path-cpu.md has the measurements.
package hugepages

import (
	"reflect"
	"time"
	"unsafe"
)

const (
	hugePageBytes = 2 << 20
	// minResidentShare bounds the memory that a collapse adds.
	minResidentShare = 0.7
	// retryInterval separates the attempts on one range, which the runtime splits again when it releases memory.
	retryInterval = time.Minute
	// A collapse takes about 2 ms, for a part of which accesses to its range wait.
	attemptInterval = 25 * time.Millisecond
)

// Collapser is not safe for concurrent use.
type Collapser struct {
	attemptedAt map[uintptr]time.Time // By the start of a range.
}

// NewCollapser returns nil if the system has no transparent huge pages, or has turned them off.
func NewCollapser() *Collapser {
	if !isEnabled() {
		return nil
	}
	return &Collapser{attemptedAt: map[uintptr]time.Time{}}
}

// CollapsePages runs one pass, and returns the number of ranges that it tried to collapse.
func (c *Collapser) CollapsePages(now time.Time) (attemptCount int) {
	heapAddress, textAddress := uintptr(unsafe.Pointer(c)), reflect.ValueOf(NewCollapser).Pointer()
	for _, address := range []uintptr{textAddress, heapAddress} {
		for start, residentShare := range listRanges(address) {
			if residentShare >= minResidentShare && now.Sub(c.attemptedAt[start]) >= retryInterval {
				time.Sleep(attemptInterval)
				collapseRange(start)
				c.attemptedAt[start] = now
				attemptCount++
			}
		}
	}
	return attemptCount
}

// listRanges iterates over the aligned ranges of hugePageBytes that are mapped without a gap around address.
func listRanges(address uintptr) func(yield func(start uintptr, residentShare float64) bool) {
	return func(yield func(uintptr, float64) bool) {
		first := address &^ (hugePageBytes - 1)
		for _, isMapped := measureResidentShare(first - hugePageBytes); isMapped; _, isMapped = measureResidentShare(first - hugePageBytes) {
			first -= hugePageBytes
		}
		for start := first; ; start += hugePageBytes {
			share, isMapped := measureResidentShare(start)
			isPastMapping := !isMapped && start > address
			if isPastMapping || isMapped && !yield(start, share) {
				return
			}
		}
	}
}
