package ivf

import (
	"cmp"
	"maps"
	"slices"
)

// Reading a list waits for memory, and most queries filter by one field with few values, such as a language. So each list is
// divided into sublists by a key of its entries, and a search reads only those of its keys. Each frequent key has a
// partition of its own, and all others share the last.

const (
	maxPartitionCount = 8
	// A key is frequent if one in frequentKeyDivisor entries has it, which fills a block of a list of the mean length.
	frequentKeyDivisor = 16
)

// PartitionSet holds a bit for each partition.
type PartitionSet uint8

// AllPartitions holds every partition of any Index.
const AllPartitions PartitionSet = 1<<maxPartitionCount - 1

// sublist is the entries of one list in one partition, as their positions among the lanes of all blocks. Their ranks ascend.
type sublist struct{ start, end int32 }

// findFrequentKeys returns those of a sample's keys, which it has counted, that get a partition.
func findFrequentKeys(counts map[uint64]int, sampleCount int) []uint64 {
	keys := slices.SortedFunc(maps.Keys(counts), func(a, b uint64) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	keys = keys[:min(len(keys), maxPartitionCount-1)]
	return slices.Clone(slices.DeleteFunc(keys, func(key uint64) bool { return counts[key]*frequentKeyDivisor < sampleCount }))
}

func (x *Index) findPartition(key uint64) int {
	if index := slices.Index(x.frequentKeys, key); index >= 0 {
		return index
	}
	return len(x.frequentKeys)
}

// FindPartition returns the partition of the entries with key.
func (x *Index) FindPartition(key uint64) PartitionSet { return 1 << x.findPartition(key) }

func (x *Index) countPartitions() int { return len(x.frequentKeys) + 1 }

func (x *Index) getSublists(list int) []sublist {
	return x.sublists[list*x.countPartitions():][:x.countPartitions()]
}
