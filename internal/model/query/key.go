package query

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/feeddb/feeddb/internal/base/codec"
)

// Conditions compare values as 64-bit keys. The key of an entity id, keyword or set element is
// its shard.Hasher key. The keys of the other types preserve the order of their values.

// IntegerKey returns the key of a counter, a timestamp in Unix microseconds, or a boolean as 0 or 1.
func IntegerKey(value int64) uint64 { return uint64(value) ^ 1<<63 }

// NumberKey returns the key of a number. Both zeros have the same key.
func NumberKey(value float64) uint64 {
	if value < 0 {
		return ^math.Float64bits(value)
	}
	return math.Float64bits(value) | 1<<63
}

// KeyList is a strictly ascending list of keys, 8 little-endian bytes each.
// This is also its wire format, so a list is forwarded and searched without decoding.
type KeyList []byte

// NewKeyList returns the list of the distinct keys. It reorders keys.
func NewKeyList(keys ...uint64) KeyList { return AppendKeys(make(KeyList, 0, 8*len(keys)), keys) }

// AppendKeys appends the list of the distinct keys to buffer. It reorders keys.
func AppendKeys(buffer []byte, keys []uint64) KeyList {
	if len(keys) == 1 {
		return codec.AppendUint64(buffer, keys[0])
	}
	slices.Sort(keys)
	for _, key := range slices.Compact(keys) {
		buffer = codec.AppendUint64(buffer, key)
	}
	return buffer
}

// Len returns the number of keys.
func (l KeyList) Len() int { return len(l) / 8 }

// EncodedKey is an element of a KeyList.
type EncodedKey [8]byte

// Decode returns the key.
func (k *EncodedKey) Decode() uint64 { return binary.LittleEndian.Uint64(k[:]) }

// Elements returns the list's memory as keys. A loop over them needs no bounds checks.
func (l KeyList) Elements() []EncodedKey {
	if len(l) < 8 {
		return nil
	}
	return unsafe.Slice((*EncodedKey)(unsafe.Pointer(unsafe.SliceData(l))), l.Len())
}

// At returns the key at index.
func (l KeyList) At(index int) uint64 {
	return binary.LittleEndian.Uint64(l[8*index : 8*index+8 : 8*index+8])
}

// Search returns the index of the first key that is not less than key, and whether it equals key.
func (l KeyList) Search(key uint64) (index int, found bool) {
	for high := l.Len(); index < high; {
		if middle := int(uint(index+high) / 2); l.At(middle) < key {
			index = middle + 1
		} else {
			high = middle
		}
	}
	return index, index < l.Len() && l.At(index) == key
}

// Contains reports whether key is in the list. Its binary search has no unpredictable branch.
func (l KeyList) Contains(key uint64) bool {
	keys, index := l.Elements(), uint64(0)
	for length := uint64(len(keys)); length > 1; length -= length / 2 {
		_, isBelow := bits.Sub64(key, keys[index+length/2].Decode(), 0)
		index += length / 2 &^ -isBelow
	}
	return len(keys) > 0 && keys[index].Decode() == key
}

// ReadKeyList decodes a list that codec.AppendBytes encoded.
func ReadKeyList(reader *codec.Reader) KeyList {
	list := reader.Bytes()
	if len(list)%8 != 0 {
		reader.Failf("key list of %d bytes is not a multiple of 8", len(list))
		return nil
	}
	return list
}
