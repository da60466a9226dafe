package segment

import (
	"math/bits"
	"slices"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/offheap"
	"github.com/feeddb/feeddb/internal/base/prefetch"
)

const (
	// keysPerBatch is the number of term keys whose cache misses are overlapped.
	keysPerBatch = 256
	// endOfRank follows the ordinals of a rank. Among the pending keys, one follows its words, and another its keywords.
	endOfRank = 0
	// maxChunkLength occurrences fill a huge page.
	maxChunkLength = 1 << 19
	// MaxPostingCount bounds the distinct terms of all ranks, so that every offset in Segment.postings is below denseFlag.
	MaxPostingCount = 1 << 30
	// BuildBytesPerTerm is what a distinct term takes at most in a builder, beside its entry in the dictionary.
	BuildBytesPerTerm = 64
)

// Builder builds a Segment from entities that are added in rank order.
type Builder struct {
	// UnsignedKeys holds keyword keys that get no bit in the signatures of postings, because so many entities have them that they would fill those.
	UnsignedKeys map[uint64]struct{}

	yielder  concurrency.Yielder
	isSparse bool
	// terms is a linear-probing table that is indexed by the top bits of a key.
	terms     offheap.Buffer[builderTerm]
	shift     uint
	termCount uint32
	isWord    []bool // By ordinal.
	// areWordsStored is set while the next pending key is a keyword of its rank, or the end of those.
	areWordsStored bool
	// chunks holds the ordinals of the distinct terms of each rank. No rank spans two chunks.
	chunks      []offheap.Buffer[uint32]
	chunkLength int
	pendingKeys []uint64 // The terms that are not in chunks yet.
	columns     []offheap.Buffer[uint64]
	// The numbers of ranks that have been added, and that are in chunks.
	rankCount, storedCount uint32
	postingCount           int // The ordinals in chunks.
}

type builderTerm struct {
	key     uint64
	ordinal uint32 // From 1.
	// position is one more than the term's last rank so far. Finish replaces it with Term.offset.
	position uint32
}

// SetThrottle makes later calls pause by throttle. With nil they only yield.
func (b *Builder) SetThrottle(throttle *concurrency.Throttle) { b.yielder.Throttle = throttle }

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
	builder := &Builder{columns: make([]offheap.Buffer[uint64], columnCount), chunkLength: min(keyCount+2*rankCount, maxChunkLength), isWord: []bool{endOfRank: false}}
	for index := range builder.columns {
		builder.columns[index] = offheap.NewBuffer[uint64](rankCount)
	}
	builder.resizeTerms(bits.Len(uint(max(rankCount/4, min(keyCount/4, 1<<15), 1))))
	return builder
}

func findTerm(terms []builderTerm, shift uint, key uint64) *builderTerm {
	for position := key >> (shift % 64); ; position++ {
		if term := &terms[position&uint64(len(terms)-1)]; min(term.key, term.key^key) == 0 {
			return term
		}
	}
}

func (b *Builder) resizeTerms(sizeBits int) {
	previous := b.terms
	b.terms, b.shift = offheap.NewBuffer[builderTerm](1<<sizeBits), uint(64-sizeBits)
	for _, term := range previous.Items {
		if term.key != 0 {
			*findTerm(b.terms.Items, b.shift, term.key) = term
		}
		b.yielder.Advance(1)
	}
	previous.Free()
}

// Add adds the next rank, with its key in each range column. Its term keys are nonzero, and may repeat.
func (b *Builder) Add(wordKeys, keywordKeys, columnKeys []uint64) {
	b.pendingKeys = append(append(b.pendingKeys, wordKeys...), endOfRank)
	b.pendingKeys = append(append(b.pendingKeys, keywordKeys...), endOfRank)
	for column, key := range columnKeys {
		b.columns[column].Items[b.rankCount] = key
	}
	b.rankCount++
	if len(b.pendingKeys) >= keysPerBatch {
		b.storePendingKeys()
	}
}

// AddWords adds some of the wordKeys of the next rank, ahead of its Add.
func (b *Builder) AddWords(wordKeys []uint64) {
	for keys := range slices.Chunk(wordKeys, 2*keysPerBatch) {
		b.pendingKeys = append(b.pendingKeys, keys...)
		b.storePendingKeys()
	}
}

// reserveChunk returns the last chunk, with room for count ordinals.
func (b *Builder) reserveChunk(count int) *offheap.Buffer[uint32] {
	if last := len(b.chunks) - 1; last >= 0 && endsWithinRank(b.chunks[last].Items) {
		b.chunks[last].Reserve(count)
	} else if last < 0 || len(b.chunks[last].Items) >= maxChunkLength || len(b.chunks[last].Items)+count > cap(b.chunks[last].Items) {
		b.chunks = append(b.chunks, offheap.Buffer[uint32]{})
		b.chunks[last+1].Reserve(max(count, b.chunkLength))
	}
	return &b.chunks[len(b.chunks)-1]
}

func endsWithinRank(ordinals []uint32) bool {
	return len(ordinals) > 0 && ordinals[len(ordinals)-1] != endOfRank
}

func (b *Builder) storePendingKeys() {
	chunk := b.reserveChunk(len(b.pendingKeys))
	previousLength := len(chunk.Items)
	for keys := range slices.Chunk(b.pendingKeys, 2*keysPerBatch) {
		for (int(b.termCount)+len(keys))*3 > len(b.terms.Items)*2 {
			b.resizeTerms(65 - int(b.shift))
		}
		chunk.Items = b.appendOrdinals(chunk.Items, keys)
		b.yielder.Advance(4 * len(keys))
	}
	b.pendingKeys, b.postingCount = b.pendingKeys[:0], b.postingCount+len(chunk.Items)-previousLength
}

// appendOrdinals appends the ordinals of keys, without the repeats within a rank.
func (b *Builder) appendOrdinals(ordinals []uint32, keys []uint64) []uint32 {
	terms, shift := b.terms.Items, b.shift%64
	for _, key := range keys {
		prefetch.Line(&terms[key>>shift])
	}
	for _, key := range keys {
		if key == endOfRank {
			if b.areWordsStored {
				ordinals = append(ordinals, endOfRank)
				b.storedCount++
			}
			b.areWordsStored = !b.areWordsStored
			continue
		}
		term := findTerm(terms, shift, key)
		if term.key == 0 {
			b.termCount++
			term.key, term.ordinal, b.isWord = key, b.termCount, append(b.isWord, !b.areWordsStored)
		}
		if term.position <= b.storedCount {
			term.position, ordinals = b.storedCount+1, append(ordinals, term.ordinal)
		}
	}
	return ordinals
}

// CountPostings returns an upper bound of the postings of the ranks so far.
func (b *Builder) CountPostings() int { return b.postingCount + len(b.pendingKeys) }

// EstimateTemporaryBytes returns about the highest memory that the builder takes beside its segment, if no more ranks are added.
func (b *Builder) EstimateTemporaryBytes() int {
	return BuildBytesPerTerm*int(b.termCount) + 4*b.CountPostings() + 8*len(b.columns)*int(b.rankCount)
}

// Discard frees a builder that is not finished.
func (b *Builder) Discard() {
	b.terms.Free()
	for index := range b.chunks {
		b.chunks[index].Free()
	}
	for index := range b.columns {
		b.columns[index].Free()
	}
}

// Finish returns the segment and frees the builder, which has at most MaxPostingCount postings.
func (b *Builder) Finish() Segment {
	b.storePendingKeys()
	segment := Segment{length: int(b.rankCount), isSparse: b.isSparse}
	segment.invertOccurrences(b.sortTerms(), b.isWord, b.UnsignedKeys, b.chunks, &b.yielder)
	b.terms.Free()
	for index := range b.columns {
		segment.ranges = append(segment.ranges, buildRangeIndex(b.columns[index].Items[:b.rankCount], &b.yielder))
		b.columns[index].Free()
	}
	return segment
}

// sortTerms destroys the hash table and returns its entries in descending key order.
// The table is sorted except within clusters, so an insertion sort takes linear time.
func (b *Builder) sortTerms() []builderTerm {
	sorted := b.terms.Items[:0]
	var wrapped []builderTerm // Entries whose probes ran past the end of the table.
	insert := func(term builderTerm) {
		position := len(sorted)
		for sorted = sorted[:position+1]; position > 0 && sorted[position-1].key > term.key; position-- {
			sorted[position] = sorted[position-1]
		}
		sorted[position] = term
	}
	for position, term := range b.terms.Items {
		if term.key>>b.shift > uint64(position) {
			wrapped = append(wrapped, term)
		} else if term.key != 0 {
			insert(term)
		}
		b.yielder.Advance(1)
	}
	for _, term := range wrapped {
		insert(term)
	}
	slices.Reverse(sorted)
	return sorted
}
