package offheap

import "slices"

// The first access to a huge page can take 30 ms on a virtual machine whose host has to supply the memory.
// A goroutine in such a page fault keeps its processor and its locks, and a garbage collection that starts
// meanwhile stops all others. So huge pages are faulted in by system calls, before any goroutine accesses them.

const (
	hugePageBytes = 2 << 20
	// A Region is populated beyond its used size by one part in lookaheadDivisor, within these limits.
	lookaheadDivisor  = 32
	minLookaheadBytes = hugePageBytes / 4
	maxLookaheadBytes = 16 * hugePageBytes
)

// mapPopulated is Map for memory that is about to be used whole.
func mapPopulated(size int) []byte {
	mapping := Map(size)
	AdviseHugePages(mapping)
	for page := range slices.Chunk(mapping, hugePageBytes) { // Each call blocks changes to the address space.
		populatePages(page)
	}
	return mapping
}

// Region is memory that is used from its start, in mappings of ChunkBytes. Its first 2 MiB have small pages,
// so that a small region occupies little memory. The rest is populated in the background.
// It is not safe for concurrent use.
type Region struct {
	// ChunkBytes is a multiple of 2 MiB, unless MaxChunks is 1.
	ChunkBytes, MaxChunks int
	Chunks                [][]byte
	hugePageCount         int // Of the pages whose population has started.
}

// Grow makes the first sizeBytes of the region accessible. It may map further chunks.
func (r *Region) Grow(sizeBytes int) {
	end := min(sizeBytes+min(max(sizeBytes/lookaheadDivisor, minLookaheadBytes), maxLookaheadBytes), r.MaxChunks*r.ChunkBytes)
	for len(r.Chunks)*r.ChunkBytes < end {
		chunk := Map(r.ChunkBytes)
		if r.Chunks = append(r.Chunks, chunk); len(r.Chunks) == 1 {
			chunk = chunk[min(hugePageBytes, len(chunk)):]
		}
		AdviseHugePages(chunk)
	}
	for start := (1 + r.hugePageCount) * hugePageBytes; start < end; start += hugePageBytes {
		rest := r.Chunks[start/r.ChunkBytes][start%r.ChunkBytes:]
		go populatePages(rest[:min(hugePageBytes, len(rest))])
		r.hugePageCount++
	}
}

// Free releases all chunks.
func (r *Region) Free() {
	for _, chunk := range r.Chunks {
		Unmap(chunk)
	}
	r.Chunks, r.hugePageCount = nil, 0
}
