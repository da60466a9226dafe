package hugepages

import (
	"bytes"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

var usedBuffer, unusedBuffer []byte

func TestOnlyResidentRangesAreCollapsedAndKeepTheirContent(t *testing.T) {
	collapser, now := NewCollapser(), time.Now()
	if collapser == nil {
		t.Skip("this system has no transparent huge pages")
	}
	usedBuffer, unusedBuffer = bytes.Repeat([]byte{7}, 4*hugePageBytes), make([]byte, 32*hugePageBytes)
	// The runtime clears a new buffer, and so makes it resident, if it starts in pages that were used before.
	if err := unix.Madvise(unusedBuffer, unix.MADV_DONTNEED); err != nil {
		t.Fatal(err)
	}
	collapser.CollapsePages(now)
	isAttempted := func(buffer []byte) bool {
		return !collapser.attemptedAt[uintptr(unsafe.Pointer(&buffer[len(buffer)/2]))&^(hugePageBytes-1)].IsZero()
	}
	if !isAttempted(usedBuffer) || isAttempted(unusedBuffer) {
		t.Errorf("attempts on the used and the unused buffer are %t and %t, expected true and false", isAttempted(usedBuffer), isAttempted(unusedBuffer))
	}
	if count := bytes.Count(usedBuffer, []byte{7}); count != len(usedBuffer) {
		t.Errorf("%d of %d bytes have kept their value", count, len(usedBuffer))
	}
	if count := collapser.CollapsePages(now.Add(retryInterval)); count == 0 {
		t.Errorf("a pass after %v made no attempt, expected some", retryInterval)
	}
}
