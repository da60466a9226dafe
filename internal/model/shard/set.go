package shard

import (
	"iter"
	"math/bits"

	"github.com/feeddb/feeddb/internal/base/codec"
)

// Set is a bitmap of shards. It is a comparable value type whose zero value is empty.
type Set [MaxCount / 64]uint64

// FullSet returns the shards 0 to shardCount-1.
func FullSet(shardCount int) (set Set) {
	for index := 0; index*64 < shardCount; index++ {
		set[index] = ^uint64(0) >> max(0, (index+1)*64-shardCount)
	}
	return set
}

// SetOf returns the set of the given shards.
func SetOf(ids ...ID) (set Set) {
	for _, id := range ids {
		set.Add(id)
	}
	return set
}

// Add inserts id.
func (s *Set) Add(id ID) { s[id/64] |= 1 << (id % 64) }

// Remove deletes id.
func (s *Set) Remove(id ID) { s[id/64] &^= 1 << (id % 64) }

// Contains reports whether id is in the set.
func (s *Set) Contains(id ID) bool { return s[id/64]&(1<<(id%64)) != 0 }

// IsEmpty reports whether the set has no shard.
func (s Set) IsEmpty() bool { return s == Set{} }

// Overlaps reports whether a shard is in both s and other.
func (s *Set) Overlaps(other *Set) bool {
	for index := range s {
		if s[index]&other[index] != 0 {
			return true
		}
	}
	return false
}

// Len returns the number of shards in the set.
func (s Set) Len() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

// Union returns the shards in s or other.
func (s Set) Union(other Set) Set {
	for index := range s {
		s[index] |= other[index]
	}
	return s
}

// Intersect returns the shards in both s and other.
func (s Set) Intersect(other Set) Set {
	for index := range s {
		s[index] &= other[index]
	}
	return s
}

// Subtract returns the shards in s but not in other.
func (s Set) Subtract(other Set) Set {
	for index := range s {
		s[index] &^= other[index]
	}
	return s
}

// All iterates over the shards in ascending order.
func (s Set) All() iter.Seq[ID] {
	return func(yield func(ID) bool) {
		for index, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(ID(index*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// AppendTo encodes the set as a word count followed by that many 64-bit words.
func (s Set) AppendTo(buffer []byte) []byte {
	wordCount := len(s)
	for wordCount > 0 && s[wordCount-1] == 0 {
		wordCount--
	}
	buffer = codec.AppendUvarint(buffer, wordCount)
	for _, word := range s[:wordCount] {
		buffer = codec.AppendUint64(buffer, word)
	}
	return buffer
}

// ReadSet decodes the output of AppendTo.
func ReadSet(reader *codec.Reader) (set Set) {
	for index := range reader.Bounded(len(set)) {
		set[index] = reader.Uint64()
	}
	return set
}

// ReadID decodes a shard id that was appended as an unsigned varint.
func ReadID(reader *codec.Reader) ID { return ID(reader.Bounded(MaxCount - 1)) }
