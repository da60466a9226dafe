package simd

// Both take any positive count, and return the number of ranks that they have stored.

//go:noescape
func compressRanksAVX512(ranks, postings, signatures *uint32, count int, filter *PostingFilter) int

// indexMask is one less than the number of 32-bit words of filter.
//
//go:noescape
func keepHashedRanksAVX512(ranks *uint32, count int, filter *uint64, indexMask uint32) int
