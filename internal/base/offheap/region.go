package offheap

// The first access to a huge page can take 30 ms on a virtual machine whose host has to supply the memory.
// A goroutine in such a page fault keeps its processor and its locks, and a garbage collection that starts
// meanwhile stops all others. So huge pages are faulted in by system calls, before they are accessed.
// journal/page-faults.md has the measurements.

const (
	hugePageBytes = 2 << 20
	// A Region is populated beyond its used size by one part in lookaheadDivisor, within these limits.
	lookaheadDivisor  = 32
	minLookaheadBytes = hugePageBytes / 4
	maxLookaheadBytes = 16 * hugePageBytes
)

// Region is memory that is used from its start, in mappings of ChunkBytes. The size of the first Grow, and at
// least 2 MiB, has small pages. The rest is populated in the background.
// It is not safe for concurrent use.
type Region struct {
	// ChunkBytes is a multiple of 2 MiB, unless MaxChunks is 1.
	ChunkBytes, MaxChunks int
	Chunks                [][]byte
	// The end of the small pages, and of the huge pages whose population has started.
	smallEnd, populatedEnd int
}

// Grow makes the first sizeBytes of the region accessible. It may map further chunks.
func (r *Region) Grow(sizeBytes int) {
	end := min(sizeBytes+min(max(sizeBytes/lookaheadDivisor, minLookaheadBytes), maxLookaheadBytes), r.MaxChunks*r.ChunkBytes)
	if r.smallEnd == 0 {
		r.smallEnd = (end + hugePageBytes - 1) &^ (hugePageBytes - 1)
		r.populatedEnd = r.smallEnd
	}
	for start := len(r.Chunks) * r.ChunkBytes; start < end; start += r.ChunkBytes {
		r.Chunks = append(r.Chunks, Map(r.ChunkBytes))
	}
	for ; r.populatedEnd < end; r.populatedEnd += hugePageBytes {
		rest := r.Chunks[r.populatedEnd/r.ChunkBytes][r.populatedEnd%r.ChunkBytes:]
		if r.populatedEnd == r.smallEnd || len(rest) == r.ChunkBytes {
			AdviseHugePages(rest) // No earlier, because it splits a mapping, and vm.max_map_count limits those.
		}
		go populatePages(rest[:min(hugePageBytes, len(rest))])
	}
}

// Free releases all chunks.
func (r *Region) Free() {
	for _, chunk := range r.Chunks {
		Unmap(chunk)
	}
	r.Chunks, r.smallEnd = nil, 0
}
