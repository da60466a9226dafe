//go:build !amd64

package simd

import "unsafe"

// All stay false, so none of the functions below is called.
var hasAVX2, hasAVX512, hasVNNI = false, false, false

const unsupportedMessage = "amd64 function called on another architecture"

func selectRanksAVX2(_, _, _ *uint32, _, _ int, _ *PostingFilter) (rankCount, readCount int) {
	panic(unsupportedMessage)
}

func intersectAVX2(_, _, _ *uint64, _ int) { panic(unsupportedMessage) }

func uniteAVX2(_, _ *uint64, _ int) { panic(unsupportedMessage) }

func findNonzeroWordsAVX2(*[64]uint64) uint64 { panic(unsupportedMessage) }

func addWeightAVX2(*uint8, *uint64, int, uint8) { panic(unsupportedMessage) }

func keepAtLeastAVX2(*uint64, *uint8, int, uint8) { panic(unsupportedMessage) }

func addWeightAVX512(*uint8, *uint64, int, uint8) { panic(unsupportedMessage) }

func keepAtLeastAVX512(*uint64, *uint8, int, uint8) { panic(unsupportedMessage) }

func log2AVX2(*float64, int) { panic(unsupportedMessage) }

func markMembersAVX2(*bool, *uint64, int, *byte, *uint32, uint, uint32) { panic(unsupportedMessage) }

func computeDotAVX2(_, _ *byte, _ int) int32 { panic(unsupportedMessage) }

func computeDotsVNNI(_ *int32, _ *byte, _, _ int, _ *byte, _ int32) { panic(unsupportedMessage) }

func computeDotsAVX2(_ *int32, _ *byte, _, _ int, _, _ *byte) { panic(unsupportedMessage) }

func selectCodesVNNI(_ *float32, _ *uint16, _ *byte, _, _ int, _ *byte, _, _ float32) {
	panic(unsupportedMessage)
}

func selectCodesAVX2(_ *float32, _ *uint16, _ *byte, _, _ int, _ *byte, _, _ float32) {
	panic(unsupportedMessage)
}

func selectGainsAVX2(_ *uint8, _ int, _ *GainFilter, _ unsafe.Pointer) { panic(unsupportedMessage) }

func computeResidualsAVX2(_ *float32, _, _ *byte, _ *float32, _ int, _, _ float32) float32 {
	panic(unsupportedMessage)
}

func roundToCodesAVX2(_ *uint8, _ *float32, _ int, _ float32) float32 { panic(unsupportedMessage) }

func findLargestProductAVX2(_ *int32, _ *float32, _ int) (index int, product float32) {
	panic(unsupportedMessage)
}
