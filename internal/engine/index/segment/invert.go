package segment

import (
	"math"
	"math/bits"
	"slices"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/base/offheap"
	"github.com/feeddb/feeddb/internal/base/prefetch"
)

// A term's cursor tells where its next posting goes. It is an index in Segment.postings, or denseFlag and
// the number of a bitmap. For a term with one rank it is 0 at first, and then that rank's posting.
const denseFlag = 1 << 31

// inverter writes the occurrences of terms into the lists of a segment.
type inverter struct {
	*Segment
	yielder *concurrency.Yielder
	cursors []uint32 // By ordinal.
	// signedTerms is indexed by ordinal, and empty if the segment has no text signatures.
	signedTerms offheap.Buffer[signedTerm]
	// By the number of a bitmap: its term, and its word for the current 64 ranks.
	denseTerms []denseTerm
	openWords  []uint64
	// The ordinals of the sparse terms of one rank, and the numbers of its bitmaps.
	sparse, dense []uint32
	delayedStores
}

// delayedStores writes to random positions of postings, each after a prefetch that has had time to complete.
// A processor commits stores in order, so their cache misses would hardly overlap.
type delayedStores struct {
	pending    [64]struct{ position, value uint32 } // Position 0 is unused, and takes the initial ones.
	storeCount uint
}

func (d *delayedStores) store(postings []uint32, position, value uint32) {
	oldest := &d.pending[d.storeCount%uint(len(d.pending))]
	postings[oldest.position] = oldest.value
	oldest.position, oldest.value, d.storeCount = position, value, d.storeCount+1
	prefetch.Line(&postings[position])
}

func (d *delayedStores) flush(postings []uint32) {
	for range d.pending {
		d.store(postings, 0, 0)
	}
}

// signedTerm is the length of a list with text signatures, above its TextBits. It is 0 for any other list.
type signedTerm uint64

func (t signedTerm) count() uint32 { return uint32(t >> 32) }

// invertOccurrences fills the dictionary and the lists, and frees chunks. terms is in descending key order.
func (s *Segment) invertOccurrences(terms []builderTerm, isWord []bool, unsignedKeys map[uint64]struct{}, chunks []offheap.Buffer[uint32], yielder *concurrency.Yielder) {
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
	if v.suitsTextSignatures(isWord) {
		v.signedTerms = offheap.NewBuffer[signedTerm](len(isWord))
		defer v.signedTerms.Free()
	} else {
		clear(isWord)
	}
	v.allocateLists(terms, isWord, unsignedKeys)
	v.assignCursors(terms)
	rank := uint32(0)
	for index := range chunks {
		for unread := chunks[index].Items; len(unread) > 0; rank++ {
			end := slices.Index(unread, endOfRank)
			v.prefetchTerms(unread[min(prefetchDistance, len(unread)):min(prefetchDistance+end+1, len(unread))])
			v.addRank(rank, unread[:end])
			unread = unread[end+1:]
		}
		chunks[index].Free()
	}
	v.flush(v.postings.Items)
	v.fillDictionary(terms)
}

const (
	// prefetchDistance is the number of ordinals by which prefetchTerms precedes addRank.
	prefetchDistance = 48
	// minRareOrdinal is the first ordinal whose cursor is probably not cached. Frequent terms occur early.
	minRareOrdinal = 1 << 14
)

func (v *inverter) prefetchTerms(ordinals []uint32) {
	if len(v.cursors) < 4*minRareOrdinal {
		return
	}
	for _, ordinal := range ordinals {
		if ordinal >= minRareOrdinal {
			prefetch.Line(&v.cursors[ordinal])
		}
		if ordinal >= minRareOrdinal && len(v.signedTerms.Items) > 0 {
			prefetch.Line(&v.signedTerms.Items[ordinal])
		}
	}
}

// suitsTextSignatures reports whether the ranks have words, and few enough. cursors holds the number of ranks of each term.
func (v *inverter) suitsTextSignatures(isWord []bool) bool {
	wordCount := 0
	for ordinal, count := range v.cursors {
		if isWord[ordinal] {
			wordCount += int(count)
		}
		v.yielder.Advance(1)
	}
	return wordCount > 0 && wordCount <= maxSignedWords*v.length
}

// countSpareEntries returns the empty entries of a dictionary. A small one is half empty, which shortens its probes, unless
// its ranks have many distinct terms: such entities fill the memory with many segments, each of which would pay for that.
func (s *Segment) countSpareEntries(termCount int) int {
	const minSparseTerms, maxSparseTerms, sparseTermsPerRank = 1 << 15, 1 << 17, 4
	return max(termCount/4, min(termCount, maxSparseTerms, max(sparseTermsPerRank*s.length, minSparseTerms)))
}

// allocateLists sizes the dictionary and the lists. cursors holds the number of ranks of each term.
func (v *inverter) allocateLists(terms []builderTerm, isWord []bool, unsignedKeys map[uint64]struct{}) {
	v.homeCount = uint64(1 + len(terms) + v.countSpareEntries(len(terms)))
	end, postingCount := uint64(0), 1
	for _, term := range terms {
		end = max(end, v.findHome(term.key)) + 1
		switch count := v.cursors[term.ordinal]; {
		case count == 1:
		case v.isDense(count):
			_, isUnsigned := unsignedKeys[term.key]
			postingCount += bitmapHeaderWords
			v.denseTerms = append(v.denseTerms, denseTerm{count: int(count), isWord: isWord[term.ordinal], isUnsigned: isUnsigned})
		case count >= minSignedPostings && isWord[term.ordinal]:
			postingCount += 1 + 2*int(count)
			v.signedTerms.Items[term.ordinal] = signedTerm(count)<<32 | signedTerm(computeSparseTextBits(term.key))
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
	v.bitmaps, v.openWords = offheap.NewBuffer[uint64](len(v.denseTerms)*v.WordCount()), make([]uint64, len(v.denseTerms))
	assignDenseBits(v.denseTerms, v.length)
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
			dense := &v.denseTerms[bitmapNumber]
			*(*[bitmapHeaderWords]uint32)(postings[offset:]) = [...]uint32{*cursor, bitmapNumber, dense.postingBits, dense.textBits}
			term.position, *cursor, offset, bitmapNumber = offset, denseFlag|bitmapNumber, offset+bitmapHeaderWords, bitmapNumber+1
		case len(v.signedTerms.Items) > 0 && v.signedTerms.Items[term.ordinal] != 0:
			postings[offset] = *cursor | signedFlag
			term.position, *cursor, offset = offset, offset+1, offset+1+2**cursor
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
	posting, textBits, postings := rank, uint32(0), v.postings.Items
	for _, number := range dense[:denseCount] {
		v.openWords[number] |= 1 << (rank % 64)
		posting, textBits = posting|v.denseTerms[number].postingBits, textBits|v.denseTerms[number].textBits
	}
	if len(v.signedTerms.Items) > 0 {
		v.storeTextSignatures(sparse[:len(ordinals)-denseCount], textBits)
	}
	for _, ordinal := range sparse[:len(ordinals)-denseCount] {
		cursor := cursors[ordinal]
		next := cursor + 1
		if cursor == 0 {
			next = posting
		}
		cursors[ordinal] = next
		v.store(postings, cursor, posting)
	}
	if rank%64 == 63 || int(rank) == v.length-1 {
		for number, word := range v.openWords {
			v.findBitmap(uint32(number))[rank/64] = word
		}
		clear(v.openWords)
	}
	v.yielder.Advance(1 + len(ordinals))
}

// storeTextSignatures stores the signatures of the next postings of a rank's sparse terms. denseBits are those of its dense words.
func (v *inverter) storeTextSignatures(ordinals []uint32, denseBits uint32) {
	terms, cursors, postings := v.signedTerms.Items, v.cursors, v.postings.Items
	if len(ordinals) > maxSignedWords {
		for _, ordinal := range ordinals {
			if term := terms[ordinal]; term != 0 {
				v.store(postings, cursors[ordinal]+term.count(), math.MaxUint32)
			}
		}
		return
	}
	var (
		signed    [maxSignedWords]signedTerm
		positions [maxSignedWords]uint32
	)
	count := 0
	for _, ordinal := range ordinals { // Branches on the terms would be mispredicted.
		term := terms[ordinal]
		signed[count%maxSignedWords], positions[count%maxSignedWords] = term, cursors[ordinal]+term.count()
		count += int(-term >> 63)
	}
	for index, term := range signed[:count] {
		signature, shortest := denseBits, signedTerm(term.count())<<32
		signed[index] = 0
		for _, other := range signed[:count] {
			signature |= uint32(other) &^ uint32(int64(other-shortest)>>63)
		}
		signed[index] = term
		v.store(postings, positions[index], signature)
	}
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
