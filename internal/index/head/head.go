// Package head keeps packed copies of the best entries of a ranking that pass frequently used filters.
//
// A search reads a head as a few consecutive pages, and usually opens no segment and no record. A head
// holds bounds and the values that only a replacement changes. Counters, and so scores, come from the
// rows, which also tell whether a copy is still valid.
package head

import (
	"encoding/binary"
	"math"

	"github.com/feeddb/feeddb/internal/index/entity"
	"github.com/feeddb/feeddb/internal/index/ranking"
	"github.com/feeddb/feeddb/internal/prefetch"
	"github.com/feeddb/feeddb/internal/query"
	"github.com/feeddb/feeddb/internal/schema"
)

// Definition is what the searches that share a head have in common.
type Definition struct {
	Filters      []Filter
	SourceFields []schema.FieldID // Ascending. Each has terms.
	OutputFields []schema.FieldID
}

// Filter accepts the entities whose field has one of Keys.
type Filter struct {
	Field schema.FieldID
	Keys  query.KeyList
}

// Head is immutable. It belongs to the views that have the same segments.
//
// Invariant: an entry that passes the filters and is current is in Base or Delta, or it is in a memtable
// from EndSequence on, or its bound is at most ResumeBound.
type Head struct {
	Base, Delta Run // From the segments, and from the memtables.
	EndSequence ranking.Sequence
	ResumeBound float64
	// Lanes holds the field of each of an entry's term hashes. Its length is a multiple of LanesPerWord.
	Lanes           []schema.FieldID
	segmentsVersion uint64

	// ResumeRanks holds for each segment of the view the first rank that Base does not cover.
	ResumeRanks []uint32
	Origins     []Origin   // By index in Base.
	SampleRows  [][]uint64 // The words of a few entities, from which to estimate other filters.
	definition  *Definition
}

// Origin is an entry of a segment.
type Origin struct {
	SegmentIndex int32 // In View.Segments.
	Rank         uint32
}

// LanesPerWord is the number of 16-bit term hashes in a word of an entry.
const LanesPerWord = 4

// The words of an entry. The hashes follow them.
const (
	boundWord = iota
	idKeyWord
	locationWord // The offset of the entry's Copy, above its slot.
	headerWords
)

// Run is a list of entries in descending order of their bounds.
type Run struct {
	words         []uint64
	length        int
	stride        int
	copies        []byte
	meanCopyBytes uintptr
}

// Len returns the number of entries.
func (r *Run) Len() int { return r.length }

// Bound returns an upper bound of the base score of the entry at index, while that is current.
func (r *Run) Bound(index uint32) float64 {
	return math.Float64frombits(r.words[int(index)*r.stride+boundWord])
}

// IDKey returns the key of the id of the entry at index.
func (r *Run) IDKey(index uint32) uint64 { return r.words[int(index)*r.stride+idKeyWord] }

// Slot returns the slot of the entry at index.
func (r *Run) Slot(index uint32) entity.Slot {
	return entity.Slot(r.words[int(index)*r.stride+locationWord])
}

// Copy returns the values of the entry at index.
func (r *Run) Copy(index uint32) Copy {
	return r.copies[r.words[int(index)*r.stride+locationWord]>>32:]
}

// PrefetchEntries prefetches the entries, if any, from start to before end.
func (r *Run) PrefetchEntries(start, end int) {
	if end = min(end, r.length); start < end {
		prefetch.Slice(r.words[start*r.stride : end*r.stride])
	}
}

// PrefetchCopy prefetches the result of Copy.
func (r *Run) PrefetchCopy(index uint32) { prefetch.Range(&r.Copy(index)[0], r.meanCopyBytes) }

// LevelTables maps the hashes in one word of an entry to levels.
type LevelTables struct {
	Levels [LanesPerWord]*[1 << 16]uint8
	Masks  uint64 // For each lane, the 16 bits that select the index from the hash.
}

// RaiseLevels raises levels, which belong to the entries from start on, to the levels of the hashes in one word.
//
//go:noinline
func (r *Run) RaiseLevels(levels []uint8, start, word int, tables *LevelTables) {
	first, second, third, fourth := tables.Levels[0][:], tables.Levels[1][:], tables.Levels[2][:], tables.Levels[3][:]
	words, stride, masks, position := r.words, r.stride, tables.Masks, start*r.stride+headerWords+word
	for index, level := range levels {
		hashes := words[position] & masks
		levels[index] = uint8(max(uint32(level), uint32(first[uint16(hashes)]), uint32(second[uint16(hashes>>16)]),
			uint32(third[uint16(hashes>>32)]), uint32(fourth[hashes>>48])))
		position += stride
	}
}

// Copy starts with the values of an entity: its sequence, its record's reference, the query key of each
// lane, and its template. Bytes of other entities follow.
type Copy []byte

const copyHeaderBytes = 16

// Sequence returns the entity's sequence when it was copied.
func (c Copy) Sequence() ranking.Sequence { return ranking.Sequence(binary.LittleEndian.Uint64(c)) }

// Record returns the reference of the record that was copied. The keys and the template are valid for a
// row that has this reference and, after it was read, the same sequence. It is 0 if they are absent.
func (c Copy) Record() entity.Reference { return entity.Reference(binary.LittleEndian.Uint64(c[8:])) }

// Key returns the query key in a lane, or 0 if the lane is empty.
func (c Copy) Key(lane int) uint64 { return binary.LittleEndian.Uint64(c[copyHeaderBytes+8*lane:]) }

// Template returns the template of a copy in a head with laneCount lanes.
func (c Copy) Template(laneCount int) entity.Template {
	return entity.Template(c[copyHeaderBytes+8*laneCount:])
}
