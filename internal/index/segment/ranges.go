package segment

import (
	"math"
	"math/bits"
	"slices"

	"github.com/feeddb/feeddb/internal/index/offheap"
)

const (
	maxBuckets       = 256
	minBucketRanks   = 32
	samplesPerBucket = 4
)

// RangeIndex partitions the ranks into buckets of about equal size by the key of one column.
type RangeIndex struct {
	buckets []Bucket
	ranks   offheap.Buffer[uint32]
}

// Bucket lists the ranks whose keys are from Minimum to Maximum.
// Key 0, which stands for an absent value, has a bucket of its own.
type Bucket struct {
	Minimum, Maximum uint64
	Head             uint32
	Ranks            []uint32
}

// List returns the bucket as a posting list.
func (b *Bucket) List() List { return List{Ranks: b.Ranks, Head: b.Head, Count: uint32(len(b.Ranks))} }

// bucketLimits holds the highest key of each bucket, in ascending order. The last one is the highest key.
type bucketLimits [maxBuckets]uint64

func chooseBucketLimits(keys []uint64) (limits bucketLimits) {
	sample := make([]uint64, min(maxBuckets-1, len(keys)/minBucketRanks)*samplesPerBucket)
	for index := range sample {
		sample[index] = keys[index*len(keys)/len(sample)]
	}
	slices.Sort(sample)
	for bucket := 1; bucket < maxBuckets; bucket++ {
		limits[bucket] = math.MaxUint64
		if index := bucket * samplesPerBucket; index < len(sample) {
			limits[bucket] = sample[index]
			// A key that fills a whole bucket does not share it with lower keys.
			if bucket > 1 && limits[bucket] == limits[bucket-1] && limits[bucket-1] > limits[bucket-2]+1 {
				limits[bucket-1]--
			}
		}
	}
	return limits
}

func (l *bucketLimits) findBucket(key uint64) (bucket uint8) {
	for half := uint8(maxBuckets / 2); half > 0; half /= 2 {
		_, isBelow := bits.Sub64(l[bucket+half-1], key, 0)
		bucket += half & -uint8(isBelow)
	}
	return bucket
}

func buildRangeIndex(keys []uint64, pacer *Pacer) RangeIndex {
	limits := chooseBucketLimits(keys)
	assigned := offheap.NewBuffer[uint8](len(keys))
	defer assigned.Free()
	var counts [maxBuckets]int
	for rank, key := range keys {
		assigned.Items[rank] = limits.findBucket(key)
		counts[assigned.Items[rank]]++
		pacer.Advance(1)
	}
	index := RangeIndex{ranks: offheap.NewBuffer[uint32](len(keys))}
	var positions [maxBuckets]int
	unused := index.ranks.Items
	for number, count := range counts {
		if count > 0 {
			positions[number] = len(index.buckets)
			index.buckets = append(index.buckets, Bucket{Minimum: math.MaxUint64, Head: math.MaxUint32, Ranks: unused[:0:count]})
			unused = unused[count:]
		}
	}
	for rank, key := range keys {
		bucket := &index.buckets[positions[assigned.Items[rank]]]
		bucket.Minimum, bucket.Maximum = min(bucket.Minimum, key), max(bucket.Maximum, key)
		bucket.Head = min(bucket.Head, uint32(rank))
		bucket.Ranks = append(bucket.Ranks, uint32(rank))
		pacer.Advance(1)
	}
	return index
}
