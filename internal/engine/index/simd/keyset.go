package simd

import (
	"math/bits"
	"slices"

	"github.com/feeddb/feeddb/internal/model/query"
)

// windowLength is the number of consecutive keys of a list that one lookup compares.
const windowLength = 8

// KeySet tests membership in a sorted list of hashes without copying it, and without a branch. The top bits of a key select a bucket, which
// holds the index of the bucket's first key. Hashes are uniform, so the window from there almost always has the bucket's other keys too.
//
// starts is never cleared: an empty bucket may select any window, because none holds a key of that bucket.
type KeySet struct {
	keys   []query.EncodedKey // At least windowLength, unless starts is empty.
	starts []uint32           // Empty if a bucket exceeds a window. Lookups are then binary searches of list.
	shift  uint
	list   query.KeyList
	padded [windowLength]query.EncodedKey // A shorter list, with its last key repeated.
}

// Reset makes the set that of list, which it refers to.
func (s *KeySet) Reset(list query.KeyList) {
	keys := list.Elements()
	s.list, s.keys, s.starts = list, keys, s.starts[:0]
	if len(keys) == 0 {
		return
	}
	sizeBits := bits.Len(uint(2*len(keys) - 1))
	s.starts, s.shift = slices.Grow(s.starts, 1<<sizeBits)[:1<<sizeBits], uint(64-sizeBits)
	if !storeStarts(s.starts, s.shift, keys) {
		s.starts = s.starts[:0]
	}
	if len(keys) < windowLength {
		for index := range s.padded {
			s.padded[index] = keys[min(index, len(keys)-1)]
		}
		s.keys = s.padded[:]
	}
}

// storeStarts reports whether every bucket fits in a window.
//
//go:noinline
func storeStarts(starts []uint32, shift uint, keys []query.EncodedKey) bool {
	index := len(keys) - 1
	for ; index >= max(len(keys)-windowLength, 0); index-- {
		starts[keys[index].Decode()>>(shift%64)] = uint32(index)
	}
	for ; index >= 0; index-- {
		bucket := keys[index].Decode() >> (shift % 64)
		if bucket == keys[index+windowLength].Decode()>>(shift%64) {
			return false
		}
		starts[bucket] = uint32(index)
	}
	return true
}

// MarkMembers sets the element of isMember to true for each of keys that is in the set, and leaves the others.
func (s *KeySet) MarkMembers(isMember []bool, keys []uint64) {
	isMember = isMember[:len(keys)]
	lastStart := uint32(len(s.keys) - windowLength)
	if hasAVX2 && len(s.starts) > 0 && len(keys) > 0 {
		markMembersAVX2(&isMember[0], &keys[0], len(keys), &s.keys[0][0], &s.starts[0], s.shift, lastStart)
		return
	}
	for index, key := range keys {
		window := s.list
		if len(s.starts) > 0 && len(window) > 8*windowLength {
			window = window[8*int(min(s.starts[key>>(s.shift%64)], lastStart)):][:8*windowLength]
		}
		isMember[index] = window.Contains(key) || isMember[index]
	}
}
