package segment

import (
	"math"
	"math/bits"
	"slices"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/offheap"
)

const (
	maxBuckets       = 256
	minBucketRanks   = 32
	samplesPerBucket = 4
	outerRankDivisor = 16
)

// RangeIndex partitions the ranks into buckets of about equal size by the key of one column.
type RangeIndex struct {
	// At most one rank in outerRankDivisor has a key below innerMinimum, and as many one above innerMaximum.
	innerMinimum, innerMaximum uint64
	buckets                    []Bucket
	postings                   offheap.Buffer[uint32]
	fractions                  offheap.Buffer[uint8]
}

// Bucket lists the ranks whose keys are from Minimum to Maximum.
// Key 0, which stands for an absent value, has a bucket of its own.
type Bucket struct {
	Minimum, Maximum uint64
	Head             uint32
	Postings         []uint32 // With all bits of the signature set.
	fractions        []uint8  // For each of Postings, where its key lies between Minimum and Maximum.
}

func (b *Bucket) findFraction(key uint64) uint8 {
	return uint8((key - b.Minimum) >> max(0, bits.Len64(b.Maximum-b.Minimum)-8))
}

// AppendPostings appends the postings whose keys are from minimum to maximum, and a few whose keys are close.
func (b *Bucket) AppendPostings(postings []uint32, minimum, maximum uint64) []uint32 {
	minimum, maximum = max(minimum, b.Minimum), min(maximum, b.Maximum)
	if minimum > maximum {
		return postings
	}
	lowest := b.findFraction(minimum)
	width := b.findFraction(maximum) - lowest
	for index, fraction := range b.fractions {
		if fraction-lowest <= width {
			postings = append(postings, b.Postings[index])
		}
	}
	return postings
}

// List returns the bucket as a posting list.
func (b *Bucket) List() List {
	return List{Postings: b.Postings, Head: b.Head, Count: uint32(len(b.Postings))}
}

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

func buildRangeIndex(keys []uint64, yielder *concurrency.Yielder) RangeIndex {
	limits := chooseBucketLimits(keys)
	assigned := offheap.NewBuffer[uint8](len(keys))
	defer assigned.Free()
	var counts [maxBuckets]int
	var invertedMinimums, maximums [maxBuckets]uint64
	for rank, key := range keys {
		number := limits.findBucket(key)
		assigned.Items[rank], counts[number] = number, counts[number]+1
		invertedMinimums[number], maximums[number] = max(invertedMinimums[number], ^key), max(maximums[number], key)
		yielder.Advance(1)
	}
	index := RangeIndex{postings: offheap.NewBuffer[uint32](len(keys)), fractions: offheap.NewBuffer[uint8](len(keys))}
	var positions [maxBuckets]int
	start := 0
	for number, count := range counts {
		if count > 0 {
			positions[number] = len(index.buckets)
			index.buckets = append(index.buckets, Bucket{
				Minimum: ^invertedMinimums[number], Maximum: maximums[number], Head: math.MaxUint32,
				Postings: index.postings.Items[start:start], fractions: index.fractions.Items[start:start],
			})
			start += count
		}
	}
	for rank, key := range keys {
		bucket := &index.buckets[positions[assigned.Items[rank]]]
		bucket.fractions = append(bucket.fractions, bucket.findFraction(key))
		bucket.Head = min(bucket.Head, uint32(rank))
		bucket.Postings = append(bucket.Postings, uint32(rank)|^uint32(RankMask))
		yielder.Advance(1)
	}
	index.findInnerKeys(len(keys))
	return index
}

func (r *RangeIndex) findInnerKeys(rankCount int) {
	outerCount, lowerCount := rankCount/outerRankDivisor, 0
	for index := range r.buckets {
		bucket := &r.buckets[index]
		if lowerCount <= outerCount {
			r.innerMinimum = bucket.Minimum
		}
		if lowerCount < rankCount-outerCount {
			r.innerMaximum = bucket.Maximum
		}
		lowerCount += len(bucket.Postings)
	}
}
