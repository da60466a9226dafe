package ranking

import (
	"iter"
	"math"
	"math/bits"
	"sync/atomic"

	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
)

const (
	memtableCapacity = 4096
	// A block is 64 consecutive entries.
	blocksPerMemtable = memtableCapacity / 64
	signatureWords    = 4
	// The terms of an entity above maxAnalyzedWeight (about 1 KiB) are left to the flush, which skips outdated
	// entries. So the cost of a write does not grow with the entity.
	maxAnalyzedWeight = 5
	// maxKeptTerms bounds the terms that a memtable keeps of one entry. Normalization can give a text 4 terms a byte.
	maxKeptTerms = 1024
)

// Generation numbers the memtables of a ranking from 1.
type Generation uint64

// Sequence identifies a memtable entry: its generation times memtableCapacity, plus its index.
// The entries of the initial build have the sequence 0.
type Sequence uint64

// Generation returns the generation of the entry's memtable.
func (s Sequence) Generation() Generation { return Generation(s / memtableCapacity) }

// Index returns the index of the entry in its memtable.
func (s Sequence) Index() int { return int(s % memtableCapacity) }

// Signature is a Bloom filter of term keys.
type Signature [signatureWords]uint64

// NewSignature returns the signature of term keys.
func NewSignature(keys []uint64) Signature {
	var first, second, third, fourth uint64 // The elements of an array would not stay in registers.
	for _, key := range keys {
		first |= 1 << (key >> 58)
		second |= 1 << (key >> 52 % 64)
		third |= 1 << (key >> 46 % 64)
		fourth |= 1 << (key >> 40 % 64)
	}
	return Signature{first, second, third, fourth}
}

func (s *Signature) contains(other *Signature) bool {
	return other[0]&^s[0]|other[1]&^s[1]|other[2]&^s[2]|other[3]&^s[3] == 0
}

// listBits iterates over the positions of the set bits of words.
func listBits(words []uint64) iter.Seq[int] {
	return func(yield func(int) bool) {
		for offset, word := range words {
			for ; word != 0; word &= word - 1 {
				if !yield(64*offset + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

// computeWeight returns the cost of indexing an entity, in units of a typical one.
func computeWeight(layout *entity.Layout, record entity.Reference) int {
	return 1 + layout.MeasureIndexedBytes(record)/256
}

// risingFlag marks the slot of an entry whose entity has recently outgrown a bound.
const risingFlag = 1 << 31

// MemtableEntry describes an entity as of the write that appended it. It is appended before that
// write reaches the row.
type MemtableEntry struct {
	Bound      float64 // Of the base score, while the entry is current.
	IDKey      uint64
	Record     entity.Reference
	taggedSlot uint32 // With risingFlag.
}

// Slot returns the entity's slot.
func (e *MemtableEntry) Slot() entity.Slot { return e.taggedSlot &^ risingFlag }

// Memtable is an append-only list of the entries that are in no segment yet.
type Memtable struct {
	// Guarded by Ranking.mutex. In analyzedWeight an entry above maxAnalyzedWeight counts as 1.
	weight, analyzedWeight int

	terms       []uint64 // The Layout.AppendTerms of each entry up to maxAnalyzedWeight and maxKeptTerms. Only a flush reads it.
	termOffsets [memtableCapacity + 1]uint32
	generation  Generation
	sketches    atomic.Pointer[sketchTable] // Nil until an entry of a collection with a fuzzy field arrives.
	vectors     memtableVectors
	length      atomic.Int32
	entries     [memtableCapacity]MemtableEntry
	signatures  [memtableCapacity]Signature
	// planes is the transpose of the signatures of the full blocks: one bitmap of entries for each
	// signature bit. A search reads 4 bits of an entry for each of its terms.
	planes [64 * signatureWords][blocksPerMemtable]uint64
}

func (m *Memtable) firstSequence() Sequence { return Sequence(m.generation) * memtableCapacity }

// appendEntry publishes an entry. The caller holds Ranking.mutex.
func (m *Memtable) appendEntry(entry MemtableEntry, change *Change) Sequence {
	index := int(m.length.Load())
	signature := Signature{math.MaxUint64, math.MaxUint64, math.MaxUint64, math.MaxUint64}
	if change.hasTerms {
		signature = change.signature
	}
	if change.hasTerms && len(change.Terms.Keys) <= maxKeptTerms {
		m.terms = change.Layout.AppendTerms(m.terms, &change.Terms)
	}
	m.entries[index], m.signatures[index], m.termOffsets[index+1] = entry, signature, uint32(len(m.terms))
	if index%64 == 63 {
		m.transposeBlock(index / 64)
	}
	m.length.Add(1)
	return m.firstSequence() + Sequence(index)
}

func (m *Memtable) getTerms(index int) []uint64 {
	return m.terms[m.termOffsets[index]:m.termOffsets[index+1]]
}

func (m *Memtable) transposeBlock(block int) {
	for part := range signatureWords {
		var matrix [64]uint64
		for offset := range matrix {
			matrix[offset] = m.signatures[64*block+offset][part]
		}
		transposeBits(&matrix)
		for bit, word := range &matrix {
			m.planes[64*part+bit][block] = word
		}
	}
}

// transposeBits exchanges bit j of word i with bit i of word j, by exchanging ever smaller quadrants.
func transposeBits(matrix *[64]uint64) {
	for width, mask := uint(32), uint64(1<<32-1); width > 0; width, mask = width/2, mask^mask<<(width/2) {
		for index := uint(0); index < 64; index = (index + width + 1) &^ width {
			difference := (matrix[index]>>(width%64) ^ matrix[(index+width)%64]) & mask
			matrix[index] ^= difference << (width % 64)
			matrix[(index+width)%64] ^= difference
		}
	}
}

// appendMatches appends the indexes, from start to before end, of the signatures that contain required.
func (m *Memtable) appendMatches(indexes []uint16, start, end int, required *Signature) []uint16 {
	if firstBlock, endBlock := (start+63)/64, end/64; firstBlock < endBlock {
		indexes = m.appendMatches(indexes, start, 64*firstBlock, required)
		var buffer [blocksPerMemtable]uint64
		matches := buffer[firstBlock:endBlock]
		for block := range matches {
			matches[block] = ^uint64(0)
		}
		for bit := range listBits(required[:]) {
			for block, word := range m.planes[bit][firstBlock:][:len(matches)] {
				matches[block] &= word
			}
		}
		for offset := range listBits(matches) {
			indexes = append(indexes, uint16(64*firstBlock+offset))
		}
		start = 64 * endBlock
	}
	for index := start; index < end; index++ {
		if m.signatures[index].contains(required) {
			indexes = append(indexes, uint16(index))
		}
	}
	return indexes
}

// EndSequence returns the sequence that follows the view's newest entry.
func (v *View) EndSequence() Sequence {
	return v.openMemtable().firstSequence() + Sequence(v.openMemtable().length.Load())
}

// FindEntries iterates over the memtable entries, from start to before end, that may have the terms of
// required. The newest come first, since those tend to score highest. buffer is reusable memory.
func (v *View) FindEntries(start, end Sequence, required *Signature, buffer *[]uint16) iter.Seq2[Sequence, *MemtableEntry] {
	return func(yield func(Sequence, *MemtableEntry) bool) {
		for position := len(v.Memtables) - 1; position >= 0; position-- {
			memtable := v.Memtables[position]
			first := memtable.firstSequence()
			indexes := memtable.appendMatches((*buffer)[:0], max(int(start-first), 0), min(int(end-first), int(memtable.length.Load())), required)
			for *buffer = indexes; len(indexes) > 0; indexes = indexes[:len(indexes)-1] {
				if index := indexes[len(indexes)-1]; !yield(first+Sequence(index), &memtable.entries[index]) {
					return
				}
			}
		}
	}
}

// PrefetchEntries prefetches what FindEntries reads of the open memtable.
func (v *View) PrefetchEntries(start Sequence, required *Signature) {
	memtable := v.openMemtable()
	length := int(memtable.length.Load())
	first := min(max(int(start-memtable.firstSequence()), 0), length)
	if length-first >= 64 {
		for bit := range listBits(required[:]) {
			prefetch.Slice(memtable.planes[bit][first/64 : length/64])
		}
		first = length &^ 63
	} else {
		prefetch.Slice(memtable.entries[first:length])
	}
	prefetch.Slice(memtable.signatures[first:length])
}
