//go:build !amd64

package simd

// hasAVX2 stays false, so none of the functions below is called.
var hasAVX2 = false

const unsupportedMessage = "AVX2 function called on another architecture"

func selectRanksAVX2(_, _, _ *uint32, _, _ int, _ *PostingFilter) (rankCount, readCount int) {
	panic(unsupportedMessage)
}

func intersectAVX2(_, _, _ *uint64, _ int) { panic(unsupportedMessage) }

func countZeroWordsAVX2(*uint64, int) int { panic(unsupportedMessage) }

func addWeightAVX2(*uint8, *uint64, int, uint8) { panic(unsupportedMessage) }

func keepAtLeastAVX2(*uint64, *uint8, int, uint8) { panic(unsupportedMessage) }
