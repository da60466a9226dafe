package segment

import (
	"math/bits"
	"slices"

	"github.com/feeddb/feeddb/internal/index/offheap"
	"github.com/feeddb/feeddb/internal/prefetch"
)

// keysPerBatch is the number of term keys whose cache misses are overlapped.
const keysPerBatch = 256

// Builder builds a Segment from entities that are added in rank order.
type Builder struct {
	pacer    Pacer
	isSparse bool
	// terms is a linear-probing table that is indexed by the top bits of a key.
	terms     offheap.Buffer[termCounter]
	shift     uint
	termCount uint32
	// occurrences holds the ordinals of the terms of all ranks, and termCounts their number by rank.
	occurrences, termCounts offheap.Buffer[uint32]
	pendingKeys             []uint64 // The terms that are not in occurrences yet.
	columns                 []offheap.Buffer[uint64]
	rankCount               int
}

type termCounter struct {
	key            uint64
	ordinal, count uint32
}

// NewBuilder returns a builder for rankCount entities with columnCount range columns.
func NewBuilder(rankCount, columnCount int) *Builder {
	return newBuilder(rankCount, columnCount, 16*rankCount)
}

// NewSparseBuilder returns a builder for rankCount entities with keyCount term keys in all. Its segment
// has no bitmaps, and is on the Go heap, so it needs no Free.
func NewSparseBuilder(rankCount, keyCount int) *Builder {
	builder := newBuilder(rankCount, 0, keyCount)
	builder.isSparse = true
	return builder
}

// TermCount returns the number of distinct terms of the finished segment.
func (b *Builder) TermCount() int { return int(b.termCount) }

func newBuilder(rankCount, columnCount, keyCount int) *Builder {
	builder := &Builder{columns: make([]offheap.Buffer[uint64], columnCount), termCounts: offheap.NewBuffer[uint32](rankCount)}
	for index := range builder.columns {
		builder.columns[index] = offheap.NewBuffer[uint64](rankCount)
	}
	builder.occurrences.Reserve(keyCount)
	builder.resizeTerms(bits.Len(uint(max(rankCount-1, min(keyCount/4, 1<<15), 1))))
	return builder
}

func (b *Builder) findCounter(key uint64) *termCounter {
	terms := b.terms.Items
	for position := key >> (b.shift % 64); ; position++ {
		if counter := &terms[position&uint64(len(terms)-1)]; counter.key == key || counter.key == 0 {
			return counter
		}
	}
}

func (b *Builder) resizeTerms(sizeBits int) {
	previous := b.terms
	b.terms, b.shift = offheap.NewBuffer[termCounter](1<<sizeBits), uint(64-sizeBits)
	for _, counter := range previous.Items {
		if counter.key != 0 {
			*b.findCounter(counter.key) = counter
		}
		b.pacer.Advance(1)
	}
	previous.Free()
}

// Add adds the next rank, with its nonzero term keys, which may repeat, and its key in each range column.
func (b *Builder) Add(termKeys, columnKeys []uint64) {
	b.pendingKeys = append(b.pendingKeys, termKeys...)
	b.termCounts.Items[b.rankCount] = uint32(len(termKeys))
	for column, key := range columnKeys {
		b.columns[column].Items[b.rankCount] = key
	}
	if b.rankCount++; len(b.pendingKeys) >= keysPerBatch {
		b.countPendingKeys()
	}
}

func (b *Builder) countPendingKeys() {
	for keys := range slices.Chunk(b.pendingKeys, 2*keysPerBatch) {
		for (int(b.termCount)+len(keys))*3 > len(b.terms.Items)*2 {
			b.resizeTerms(65 - int(b.shift))
		}
		terms, shift := b.terms.Items, b.shift%64
		for _, key := range keys {
			prefetch.Line(&terms[key>>shift])
		}
		b.occurrences.Reserve(len(keys))
		occurrences := b.occurrences.Items
		for _, key := range keys {
			counter := b.findCounter(key)
			if counter.key == 0 {
				counter.key, counter.ordinal = key, b.termCount
				b.termCount++
			}
			counter.count++
			occurrences = append(occurrences, counter.ordinal)
		}
		b.occurrences.Items = occurrences
		b.pacer.Advance(8 * len(keys))
	}
	b.pendingKeys = b.pendingKeys[:0]
}

// Finish returns the segment and frees the builder.
func (b *Builder) Finish() Segment {
	b.countPendingKeys()
	segment := Segment{length: b.rankCount, isSparse: b.isSparse}
	for index := range b.columns {
		segment.ranges = append(segment.ranges, buildRangeIndex(b.columns[index].Items[:b.rankCount], &b.pacer))
		b.columns[index].Free()
	}
	counters := b.sortCounters()
	defer b.terms.Free()
	signatures := segment.assignSignatures(counters)
	defer signatures.Free()
	postings, ends := b.invertOccurrences(counters, signatures.Items)
	defer postings.Free()
	defer ends.Free()
	b.occurrences.Free()
	b.termCounts.Free()

	segment.allocate(counters)
	position := uint64(0)
	for _, counter := range counters {
		end := ends.Items[counter.ordinal]
		list := slices.Compact(postings.Items[end-counter.count : end])
		offset := segment.appendList(list, uint32(signatures.Items[counter.ordinal])<<rankBits)
		position = max(position, segment.findHome(counter.key))
		segment.dictionary.Items[position] = Term{key: counter.key, head: [1]uint32{list[0]}, offset: offset}
		position++
		b.pacer.Advance(4 + len(list)/4)
	}
	return segment
}

// sortCounters destroys the hash table and returns its entries in descending key order.
// The table is sorted except within clusters, so an insertion sort takes linear time.
func (b *Builder) sortCounters() []termCounter {
	counters := b.terms.Items[:0]
	var wrapped []termCounter // Entries whose probes ran past the end of the table.
	insert := func(counter termCounter) {
		position := len(counters)
		for counters = counters[:position+1]; position > 0 && counters[position-1].key > counter.key; position-- {
			counters[position] = counters[position-1]
		}
		counters[position] = counter
	}
	for position, counter := range b.terms.Items {
		if counter.key>>b.shift > uint64(position) {
			wrapped = append(wrapped, counter)
		} else if counter.key != 0 {
			insert(counter)
		}
		b.pacer.Advance(1)
	}
	for _, counter := range wrapped {
		insert(counter)
	}
	slices.Reverse(counters)
	return counters
}

// invertOccurrences returns the postings grouped by term, and the end of each group by the term's ordinal.
func (b *Builder) invertOccurrences(counters []termCounter, signatures []uint16) (postings, ends offheap.Buffer[uint32]) {
	postings, ends = offheap.NewBuffer[uint32](len(b.occurrences.Items)), offheap.NewBuffer[uint32](len(counters))
	start := uint32(0)
	for _, counter := range counters {
		ends.Items[counter.ordinal] = start
		start += counter.count
	}
	remaining := b.occurrences.Items
	for rank := range uint32(b.rankCount) {
		termCount := b.termCounts.Items[rank]
		posting := rank
		for _, ordinal := range remaining[:termCount] {
			posting |= uint32(signatures[ordinal]) << rankBits
		}
		for _, ordinal := range remaining[:termCount] {
			postings.Items[ends.Items[ordinal]] = posting
			ends.Items[ordinal]++
		}
		remaining = remaining[termCount:]
		b.pacer.Advance(1 + int(termCount))
	}
	return postings, ends
}

// maxSparseTerms is the term count up to which a dictionary is half empty, which shortens its probes.
const maxSparseTerms = 1 << 17

// allocate sizes the dictionary and the lists for counters, which are in descending key order.
func (s *Segment) allocate(counters []termCounter) {
	s.homeCount = uint64(1 + len(counters) + max(len(counters)/4, min(len(counters), maxSparseTerms)))
	end, postingCount, bitmapCount := uint64(0), 1, 0
	for _, counter := range counters {
		end = max(end, s.findHome(counter.key)) + 1
		switch {
		case counter.count == 1:
		case s.isDense(counter.count):
			postingCount += 3
			bitmapCount++
		default:
			postingCount += 1 + int(counter.count)
		}
	}
	dictionaryLength := int(max(end, s.homeCount)) + 1
	if s.isSparse {
		s.dictionary.Items, s.postings.Items = make([]Term, dictionaryLength), make([]uint32, 1, postingCount)
		return
	}
	s.dictionary = offheap.NewBuffer[Term](dictionaryLength)
	// The counts include repeats, so a list that seems dense here can turn out to be sparse.
	s.postings = offheap.NewBuffer[uint32](postingCount + bitmapCount*(s.length/denseRatio))
	s.bitmaps = offheap.NewBuffer[uint64](bitmapCount * s.WordCount())
	s.postings.Items, s.bitmaps.Items = s.postings.Items[:1], s.bitmaps.Items[:0]
}

// appendList stores list within the allocated capacity and returns the value for Term.offset.
func (s *Segment) appendList(list []uint32, signature uint32) (offset uint32) {
	if len(list) == 1 {
		return 0
	}
	offset = uint32(len(s.postings.Items))
	s.postings.Items = append(s.postings.Items, uint32(len(list)))
	if !s.isDense(uint32(len(list))) {
		s.postings.Items = append(s.postings.Items, list...)
		return offset
	}
	number := uint32(len(s.bitmaps.Items) / s.WordCount())
	s.postings.Items = append(s.postings.Items, number, signature)
	s.bitmaps.Items = s.bitmaps.Items[:len(s.bitmaps.Items)+s.WordCount()]
	bitmap := s.findBitmap(number)
	for _, posting := range list {
		bitmap[posting&RankMask/64] |= 1 << (posting % 64)
	}
	return offset
}
