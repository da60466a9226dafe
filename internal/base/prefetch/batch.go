package prefetch

import "unsafe"

// Batch collects addresses and prefetches them back to back. A prefetch that misses the TLB holds up the instructions
// behind it until its page walk ends, so walks overlap only if few instructions separate them. The zero value is empty.
type Batch struct {
	count     int
	addresses [64]uintptr
}

// AddLine prefetches the cache line that holds address, at the latest in the next Flush of b.
func AddLine[T any](b *Batch, address *T) {
	if b.count == len(b.addresses) {
		b.Flush()
	}
	b.addresses[b.count] = uintptr(unsafe.Pointer(address))
	b.count++
}

// Flush empties the batch.
func (b *Batch) Flush() {
	for _, address := range b.addresses[:b.count] {
		prefetchLine(address)
	}
	b.count = 0
}
