// Package radixsort orders items by 64-bit keys. It is several times faster than a comparison sort of
// the items themselves, which dominated checkpoints.
package radixsort

import (
	"math/bits"
	"slices"
)

const (
	maxDigitBits       = 8
	maxInsertionLength = 16
)

// Pair is the key of an item and the caller's reference to it.
type Pair struct {
	Key   uint64
	Index uint32
}

// Sorter holds reusable memory. The zero value is ready.
type Sorter struct{ scratch []Pair }

// Sort orders pairs by Key. It is stable.
func (s *Sorter) Sort(pairs []Pair) {
	if len(pairs) <= maxInsertionLength {
		sortByInsertion(pairs)
		return
	}
	var differences uint64
	for _, pair := range pairs {
		differences |= pair.Key ^ pairs[0].Key
	}
	if differences == 0 {
		return
	}
	digitBits := min(bits.Len(uint(len(pairs)))-1, maxDigitBits)
	var ends [1 << maxDigitBits]uint32
	s.partitionByDigit(pairs, uint(max(bits.Len64(differences)-digitBits, 0)), ends[:1<<digitBits])
	start := uint32(0)
	for _, end := range ends[:1<<digitBits] {
		if end-start > 1 {
			s.Sort(pairs[start:end])
		}
		start = end
	}
}

// partitionByDigit orders pairs by Key>>shift modulo len(ends), and sets ends to where each digit's pairs end.
func (s *Sorter) partitionByDigit(pairs []Pair, shift uint, ends []uint32) {
	mask := uint64(len(ends) - 1)
	for _, pair := range pairs {
		ends[pair.Key>>(shift%64)&mask]++
	}
	start := uint32(0)
	for digit, count := range ends {
		ends[digit], start = start, start+count
	}
	s.scratch = append(s.scratch[:0], pairs...)
	for _, pair := range s.scratch {
		end := &ends[pair.Key>>(shift%64)&mask]
		pairs[*end] = pair
		*end++
	}
}

func sortByInsertion(pairs []Pair) {
	for index, pair := range pairs {
		for ; index > 0 && pairs[index-1].Key > pair.Key; index-- {
			pairs[index] = pairs[index-1]
		}
		pairs[index] = pair
	}
}

// CutGroup splits sorted pairs, of which there is at least one, after those that have the first key.
func CutGroup(pairs []Pair) (group, rest []Pair) {
	length := 1
	for length < len(pairs) && pairs[length].Key == pairs[0].Key {
		length++
	}
	return slices.Clip(pairs[:length]), pairs[length:]
}
