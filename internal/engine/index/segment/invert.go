package segment

import (
	"math/bits"
	"slices"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/offheap"
)

// A term's cursor tells where its next posting goes. It is an index in Segment.postings, or denseFlag and
// the number of a bitmap. For a term with one rank it is 0 at first, and then that rank's posting.
const denseFlag = 1 << 31

// inverter writes the occurrences of terms into the lists of a segment.
type inverter struct {
	*Segment
	yielder *concurrency.Yielder
	cursors []uint32 // By ordinal.
	// By the number of a bitmap: its signature, and its word for the current 64 ranks.
	signatures []uint32
	openWords  []uint64
	// The ordinals of the sparse terms of one rank, and the numbers of its bitmaps.
	sparse, dense []uint32
}

// invertOccurrences fills the dictionary and the lists, and frees chunks. terms is in descending key order.
func (s *Segment) invertOccurrences(terms []builderTerm, chunks []offheap.Buffer[uint32], yielder *concurrency.Yielder) {
	cursors := offheap.NewBuffer[uint32](1 + len(terms))
	defer cursors.Free()
	for _, chunk := range chunks {
		for ordinals := range slices.Chunk(chunk.Items, 8*keysPerBatch) {
			for _, ordinal := range ordinals {
				cursors.Items[ordinal]++
			}
			yielder.Advance(len(ordinals))
		}
	}
	v := inverter{Segment: s, yielder: yielder, cursors: cursors.Items}
	v.allocateLists(terms)
	v.assignCursors(terms)
	rank := uint32(0)
	for index := range chunks {
		for unread := chunks[index].Items; len(unread) > 0; rank++ {
			end := slices.Index(unread, endOfRank)
			v.addRank(rank, unread[:end])
			unread = unread[end+1:]
		}
		chunks[index].Free()
	}
	v.fillDictionary(terms)
}

// maxSparseTerms is the term count up to which a dictionary is half empty, which shortens its probes.
const maxSparseTerms = 1 << 17

// allocateLists sizes the dictionary and the lists. cursors holds the number of ranks of each term.
func (v *inverter) allocateLists(terms []builderTerm) {
	v.homeCount = uint64(1 + len(terms) + max(len(terms)/4, min(len(terms), maxSparseTerms)))
	end, postingCount := uint64(0), 1
	var denseCounts []int
	for _, term := range terms {
		end = max(end, v.findHome(term.key)) + 1
		switch count := v.cursors[term.ordinal]; {
		case count == 1:
		case v.isDense(count):
			postingCount, denseCounts = postingCount+3, append(denseCounts, int(count))
		default:
			postingCount += 1 + int(count)
		}
		v.yielder.Advance(1)
	}
	dictionaryLength := int(max(end, v.homeCount)) + 1
	if v.isSparse {
		v.dictionary.Items, v.postings.Items = make([]Term, dictionaryLength), make([]uint32, postingCount)
		return
	}
	v.dictionary, v.postings = offheap.NewBuffer[Term](dictionaryLength), offheap.NewBuffer[uint32](postingCount)
	v.bitmaps, v.signatures = offheap.NewBuffer[uint64](len(denseCounts)*v.WordCount()), assignSignatures(denseCounts, v.length)
	v.openWords = make([]uint64, len(denseCounts))
}

// assignCursors writes the header of each list, and replaces the counts in cursors.
func (v *inverter) assignCursors(terms []builderTerm) {
	postings, offset, bitmapNumber := v.postings.Items, uint32(1), uint32(0)
	for index := range terms {
		term := &terms[index]
		switch cursor := &v.cursors[term.ordinal]; {
		case *cursor == 1:
			term.position, *cursor = 0, 0
		case v.isDense(*cursor):
			postings[offset], postings[offset+1], postings[offset+2] = *cursor, bitmapNumber, v.signatures[bitmapNumber]
			term.position, *cursor, offset, bitmapNumber = offset, denseFlag|bitmapNumber, offset+3, bitmapNumber+1
		default:
			postings[offset] = *cursor
			term.position, *cursor, offset = offset, offset+1, offset+1+*cursor
		}
		v.yielder.Advance(2)
	}
}

// addRank adds rank to the lists of the terms with the distinct ordinals.
func (v *inverter) addRank(rank uint32, ordinals []uint32) {
	if len(v.sparse) < len(ordinals) {
		length := len(ordinals) + min(len(ordinals), maxChunkLength)
		v.sparse, v.dense = make([]uint32, length), make([]uint32, min(length, len(v.openWords)+1))
	}
	cursors, sparse, dense, denseCount := v.cursors, v.sparse, v.dense, 0
	for index, ordinal := range ordinals { // A branch on the kind of each term would be mispredicted.
		cursor := cursors[ordinal]
		sparse[index-denseCount], dense[denseCount] = ordinal, cursor&^denseFlag
		denseCount += int(cursor / denseFlag)
	}
	posting, postings := rank, v.postings.Items
	for _, number := range dense[:denseCount] {
		v.openWords[number] |= 1 << (rank % 64)
		posting |= v.signatures[number]
	}
	for _, ordinal := range sparse[:len(ordinals)-denseCount] {
		cursor := cursors[ordinal]
		next := cursor + 1
		if cursor == 0 {
			next = posting
		}
		postings[cursor], cursors[ordinal] = posting, next
	}
	if rank%64 == 63 || int(rank) == v.length-1 {
		for number, word := range v.openWords {
			v.findBitmap(uint32(number))[rank/64] = word
		}
		clear(v.openWords)
	}
	v.yielder.Advance(1 + len(ordinals))
}

func (v *inverter) fillDictionary(terms []builderTerm) {
	v.postings.Items[0] = 0 // The terms with one rank have written to it.
	position := uint64(0)
	for _, term := range terms {
		head := v.cursors[term.ordinal]
		switch {
		case term.position == 0:
		case head&denseFlag != 0:
			bitmap := v.findBitmap(head &^ denseFlag)
			index := slices.IndexFunc(bitmap, func(word uint64) bool { return word != 0 })
			head = uint32(64*index + bits.TrailingZeros64(bitmap[index]))
		default:
			head = v.postings.Items[term.position+1]
		}
		position = max(position, v.findHome(term.key))
		v.dictionary.Items[position] = Term{key: term.key, head: [1]uint32{head}, offset: term.position}
		position++
		v.yielder.Advance(2)
	}
}
