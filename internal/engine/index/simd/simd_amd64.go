package simd

import (
	"unsafe"

	"golang.org/x/sys/cpu"
)

// GODEBUG=cpu.avx2=off turns all off. The processors before VBMI lower their clocks for AVX-512.
var (
	hasAVX2   = cpu.X86.HasAVX2
	hasAVX512 = hasAVX2 && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI
	hasVNNI   = hasAVX512 && cpu.X86.HasAVX512VNNI
)

// Each count is positive, and a multiple of the elements in a vector.

//go:noescape
func selectRanksAVX2(ranks, postings, signatures *uint32, count, targetCount int, filter *PostingFilter) (rankCount, readCount int)

//go:noescape
func intersectAVX2(output, left, right *uint64, count int)

//go:noescape
func uniteAVX2(words, added *uint64, count int)

//go:noescape
func findNonzeroWordsAVX2(words *[64]uint64) uint64

//go:noescape
func addWeightAVX2(sums *uint8, words *uint64, wordCount int, weight uint8)

//go:noescape
func keepAtLeastAVX2(words *uint64, sums *uint8, wordCount int, minimum uint8)

//go:noescape
func addWeightAVX512(sums *uint8, words *uint64, wordCount int, weight uint8)

//go:noescape
func keepAtLeastAVX512(words *uint64, sums *uint8, wordCount int, minimum uint8)

//go:noescape
func log2AVX2(values *float64, count int)

// markMembersAVX2 takes any positive count.
//
//go:noescape
func markMembersAVX2(isMember *bool, keys *uint64, count int, list *byte, starts *uint32, shift uint, lastStart uint32)

//go:noescape
func computeDotAVX2(left, right *byte, count int) int32

//go:noescape
func computeDotsVNNI(dots *int32, blocks *byte, blockCount, rowCount int, query *byte, bias int32)

//go:noescape
func computeDotsAVX2(dots *int32, blocks *byte, blockCount, rowCount int, query, magnitudes *byte)

//go:noescape
func selectCodesVNNI(estimates *float32, masks *uint16, blocks *byte, blockCount, rowCount int, query *byte, offset, minimum float32)

//go:noescape
func selectCodesAVX2(estimates *float32, masks *uint16, blocks *byte, blockCount, rowCount int, query *byte, offset, minimum float32)

//go:noescape
func selectGainsAVX2(passes *uint8, stepCount int, filter *GainFilter, columns unsafe.Pointer)

//go:noescape
func computeResidualsAVX2(residuals *float32, left, right *byte, factors *float32, count int, leftScale, rightScale float32) float32

//go:noescape
func roundToCodesAVX2(codes *uint8, residuals *float32, count int, factor float32) float32

//go:noescape
func findLargestProductAVX2(dots *int32, scales *float32, count int) (index int, product float32)
