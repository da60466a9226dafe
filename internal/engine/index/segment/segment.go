// Package segment implements an immutable inverted index over a sequence of entities.
// An entity's position in the sequence is its rank, and every posting list holds ascending ranks.
package segment

import (
	"math/bits"
	"slices"

	"github.com/feeddb/feeddb/internal/base/offheap"
	"github.com/feeddb/feeddb/internal/base/prefetch"
)

// denseRatio selects the representation: a list with at least one in denseRatio of all ranks is a bitmap.
const denseRatio = 64

const (
	signedFlag        = 1 << 31
	shortenedFlag     = 1 << 30 // See Save.
	listFlags         = signedFlag | shortenedFlag
	bitmapHeaderWords = 4
)

// Segment is an immutable inverted index.
type Segment struct {
	length   int
	isSparse bool // No list is a bitmap.
	// dictionary is an ordered hash table: a key is at or after its home position, keys descend,
	// and an empty entry (key 0) ends every probe.
	dictionary offheap.Buffer[Term]
	homeCount  uint64
	// postings holds for each list its length. A bitmap's number, PostingBits and TextBits follow that.
	// Otherwise the postings do, and then their text signatures if the length has signedFlag.
	postings offheap.Buffer[uint32]
	bitmaps  offheap.Buffer[uint64]
	ranges   []RangeIndex
}

// Term is a dictionary entry.
type Term struct {
	key    uint64
	head   [1]uint32 // The first posting, so that a list out of reach costs no further cache miss.
	offset uint32    // In Segment.postings; 0 if head is the whole list.
}

// Head returns the first rank of the term's list.
func (t *Term) Head() uint32 { return t.head[0] & RankMask }

// List is a non-empty set of ranks. Exactly one of Postings and Bitmap is not nil.
type List struct {
	Postings []uint32
	Bitmap   []uint64
	Head     uint32
	Count    uint32 // At the build. A list of a loaded segment may have lost the ranks that were outdated.
	// PostingBits is part of the posting of each of the ranks in every term's list. TextBits is part of
	// their text signatures in every other list that is no longer than this one. Both may be 0.
	PostingBits, TextBits uint32
}

// NewList returns the list of the set bits of a bitmap over all ranks. Its postings admit every signature.
// If there is none, Count is 0 and the list is invalid.
func NewList(bitmap []uint64) (list List) {
	for word, ranks := range slices.Backward(bitmap) {
		if ranks != 0 {
			list.Head, list.Count = uint32(64*word+bits.TrailingZeros64(ranks)), list.Count+uint32(bits.OnesCount64(ranks))
		}
	}
	if int(list.Count)*denseRatio >= 64*len(bitmap) {
		list.Bitmap = bitmap
		return list
	}
	list.Postings = make([]uint32, 0, list.Count)
	for word, ranks := range bitmap {
		for ; ranks != 0; ranks &= ranks - 1 {
			list.Postings = append(list.Postings, uint32(64*word+bits.TrailingZeros64(ranks))|^uint32(RankMask))
		}
	}
	return list
}

// TextSignatures returns the signatures that are parallel to the whole of Postings, or nil if the list has none.
func (l *List) TextSignatures() []uint32 {
	if l.TextBits == 0 || l.Postings == nil {
		return nil
	}
	return l.Postings[l.Count : int(l.Count)+len(l.Postings)]
}

// Len returns the number of ranks.
func (s *Segment) Len() int { return s.length }

// WordCount returns the length of a bitmap over all ranks.
func (s *Segment) WordCount() int { return (s.length + 63) / 64 }

func (s *Segment) findHome(key uint64) uint64 {
	home, _ := bits.Mul64(^key, s.homeCount)
	return home
}

func (s *Segment) isDense(count uint32) bool { return !s.isSparse && int(count)*denseRatio >= s.length }

// PrefetchTerm loads the cache line at which FindTerm starts.
func (s *Segment) PrefetchTerm(key uint64) { prefetch.Line(&s.dictionary.Items[s.findHome(key)]) }

// PrefetchList loads the first cache line of a term's list.
func (s *Segment) PrefetchList(term *Term) { prefetch.Line(&s.postings.Items[term.offset]) }

// AddTermPrefetch is PrefetchTerm by way of batch.
func (s *Segment) AddTermPrefetch(batch *prefetch.Batch, key uint64) {
	prefetch.AddLine(batch, &s.dictionary.Items[s.findHome(key)])
}

// AddListPrefetch is PrefetchList by way of batch.
func (s *Segment) AddListPrefetch(batch *prefetch.Batch, term *Term) {
	prefetch.AddLine(batch, &s.postings.Items[term.offset])
}

// PrefetchPostings loads the 64 bytes of the result of Postings that start just before position.
func (s *Segment) PrefetchPostings(term *Term, position int) {
	prefetch.Range(&s.postings.Items[int(term.offset)+position], 64)
}

// FindTerm returns the dictionary entry of a nonzero key, or nil.
func (s *Segment) FindTerm(key uint64) *Term {
	if term := s.ProbeTerm(key); term.HasKey(key) {
		return term
	}
	return nil
}

// ProbeTerm returns the only dictionary entry that can have a nonzero key. Its first two steps take no branch.
func (s *Segment) ProbeTerm(key uint64) *Term {
	dictionary, position := s.dictionary.Items, s.findHome(key)
	_, isAbove := bits.Sub64(key, dictionary[position].key, 0)
	position += isAbove
	_, isAbove = bits.Sub64(key, dictionary[position].key, 0)
	for position += isAbove; dictionary[position].key > key; {
		position++
	}
	return &dictionary[position]
}

// HasKey reports whether the entry belongs to key.
func (t *Term) HasKey(key uint64) bool { return t.key == key }

// CountRanks returns the length of the list of a term of this segment.
func (s *Segment) CountRanks(term *Term) int {
	return max(1, int(s.postings.Items[term.offset]&^listFlags))
}

// List returns the posting list of a term of this segment.
func (s *Segment) List(term *Term) List {
	if term.offset == 0 {
		return List{Postings: term.head[:], Head: term.Head(), Count: 1}
	}
	stored := s.postings.Items[term.offset:]
	list := List{Head: term.Head(), Count: stored[0] &^ listFlags}
	if s.isDense(list.Count) {
		list.Bitmap, list.PostingBits, list.TextBits = s.findBitmap(stored[1]), stored[2], stored[3]
		return list
	}
	list.Postings = stored[1:][:list.Count]
	if stored[0]&shortenedFlag != 0 {
		list.Postings = list.Postings[:stored[list.Count]]
	}
	if stored[0]&signedFlag != 0 {
		list.TextBits = computeSparseTextBits(term.key)
	}
	return list
}

// Postings returns the list of a term of this segment, which has no bitmaps and was not loaded.
func (s *Segment) Postings(term *Term) []uint32 {
	if term.offset == 0 {
		return term.head[:]
	}
	return s.postings.Items[term.offset+1:][:s.postings.Items[term.offset]&^signedFlag]
}

func (s *Segment) findBitmap(number uint32) []uint64 {
	return s.bitmaps.Items[int(number)*s.WordCount():][:s.WordCount()]
}

// Buckets returns the buckets of a range column, in ascending key order.
// A column that the segment was built without has none.
func (s *Segment) Buckets(column int) []Bucket {
	if column >= len(s.ranges) {
		return nil
	}
	return s.ranges[column].buckets
}

// HasMostKeysIn reports true only if nearly all ranks have a key from minimum to maximum in a range column. It reads no bucket.
func (s *Segment) HasMostKeysIn(column int, minimum, maximum uint64) bool {
	return column < len(s.ranges) && max(minimum, 1) <= s.ranges[column].innerMinimum && s.ranges[column].innerMaximum <= maximum
}

// SizeBytes returns the size of the segment's memory.
func (s *Segment) SizeBytes() int {
	sizeBytes := 16*len(s.dictionary.Items) + 4*len(s.postings.Items) + 8*len(s.bitmaps.Items)
	for index := range s.ranges {
		sizeBytes += 4*len(s.ranges[index].postings.Items) + len(s.ranges[index].fractions.Items)
	}
	return sizeBytes
}

// Free releases the segment's memory.
func (s *Segment) Free() {
	s.dictionary.Free()
	s.postings.Free()
	s.bitmaps.Free()
	for index := range s.ranges {
		s.ranges[index].postings.Free()
		s.ranges[index].fractions.Free()
	}
}
