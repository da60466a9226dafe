//go:build !amd64

package simd

func compressRanksAVX512(_, _, _ *uint32, _ int, _ *PostingFilter) int { panic(unsupportedMessage) }

func keepHashedRanksAVX512(*uint32, int, *uint64, uint32) int { panic(unsupportedMessage) }
