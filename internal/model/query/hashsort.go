package query

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"
)

const maxPooledKeyCount = 1 << 16

// HashSorter turns uniformly distributed keys in any order into a list.
// It is a bucket sort, which takes linear time for such keys.
type HashSorter struct {
	keys, sorted []uint64
	starts       []uint32
}

var hashSorterPool = sync.Pool{New: func() any { return new(HashSorter) }}

// AcquireHashSorter returns a sorter with no keys.
func AcquireHashSorter() *HashSorter { return hashSorterPool.Get().(*HashSorter) }

// Release ends the use of the sorter.
func (s *HashSorter) Release() {
	if len(s.keys) <= maxPooledKeyCount {
		s.keys = s.keys[:0]
		hashSorterPool.Put(s)
	}
}

// AddKeys returns the memory of count more keys, which the caller sets before its next call.
func (s *HashSorter) AddKeys(count int) []uint64 {
	s.keys = slices.Grow(s.keys, count)[:len(s.keys)+count]
	return s.keys[len(s.keys)-count:]
}

// AppendSorted appends the list of the distinct keys to buffer.
func (s *HashSorter) AppendSorted(buffer []byte) KeyList {
	s.distributeKeys()
	sortByInsertion(s.sorted)
	distinct, start := slices.Compact(s.sorted), len(buffer)
	buffer = slices.Grow(buffer, 8*len(distinct))[:start+8*len(distinct)]
	encoded := KeyList(buffer[start:]).Elements()
	for index, key := range distinct {
		binary.LittleEndian.PutUint64(encoded[index][:], key)
	}
	return buffer
}

// distributeKeys sets sorted to the keys in the order of their high bits, with at most one key for each bucket on average.
func (s *HashSorter) distributeKeys() {
	keys, bucketBits := s.keys, bits.Len(uint(len(s.keys)))
	s.sorted = slices.Grow(s.sorted[:0], len(keys))[:len(keys)]
	s.starts = append(s.starts[:0], make([]uint32, 1<<bucketBits)...)
	sorted, starts, shift := s.sorted, s.starts, uint(64-bucketBits)%64
	for _, key := range keys {
		starts[key>>shift]++
	}
	var total uint32
	for bucket, count := range starts {
		starts[bucket], total = total, total+count
	}
	for _, key := range keys {
		start := &starts[key>>shift]
		sorted[*start] = key
		*start++
	}
}

// sortByInsertion moves a key by up to three positions without a branch.
func sortByInsertion(keys []uint64) {
	const depth = 3
	slices.Sort(keys[:min(len(keys), depth)])
	if len(keys) <= depth {
		return
	}
	third, second, highest := keys[0], keys[1], keys[2]
	for index, key := range keys[depth:] {
		key, highest = min(key, highest), max(key, highest)
		key, second = min(key, second), max(key, second)
		key, third = min(key, third), max(key, third)
		for ; index > 0 && keys[index-1] > key; index-- {
			keys[index] = keys[index-1]
		}
		keys[index] = key
	}
	copy(keys[len(keys)-depth:], []uint64{third, second, highest})
}

// SortHashes returns the list that a HashSorter makes of encoded keys, in the memory of unsorted.
func SortHashes(unsorted []byte) KeyList {
	sorter := AcquireHashSorter()
	defer sorter.Release()
	keys := sorter.AddKeys(KeyList(unsorted).Len())
	for index := range keys {
		keys[index] = KeyList(unsorted).At(index)
	}
	return sorter.AppendSorted(unsorted[:0])
}
