// Package head keeps packed copies of the best entries of a ranking that pass frequently used filters.
//
// A search reads a head as a few consecutive pages, and usually opens no segment and no record. A head
// holds bounds and the values that only a replacement changes. Counters, and so scores, come from the
// rows, which also tell whether a copy is still valid.
package head

import (
	"math"
	"unsafe"

	"github.com/feeddb/feeddb/internal/index/entity"
	"github.com/feeddb/feeddb/internal/index/ranking"
	"github.com/feeddb/feeddb/internal/prefetch"
	"github.com/feeddb/feeddb/internal/query"
	"github.com/feeddb/feeddb/internal/schema"
	"github.com/feeddb/feeddb/internal/shard"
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
	Shards          shard.Set // Contains the shards of all entries.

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

// Entry is the start of an entry of a run. Its hashes follow.
type Entry struct {
	Bound      float64 // Of the base score, while the entry is current.
	IDKey      uint64
	Slot       entity.Slot
	copyOffset uint32
}

const headerWords = int(unsafe.Sizeof(Entry{}) / 8)

// Entry returns the entry at index.
func (r *Run) Entry(index int) *Entry { return (*Entry)(unsafe.Pointer(&r.words[index*r.stride])) }

// Copy returns the values of an entry of the run.
func (r *Run) Copy(entry *Entry) *Copy { return (*Copy)(unsafe.Pointer(&r.copies[entry.copyOffset])) }

// PrefetchEntries prefetches the entries, if any, from start to before end.
func (r *Run) PrefetchEntries(start, end int) {
	if end = min(end, r.length); start < end {
		prefetch.Slice(r.words[start*r.stride : end*r.stride])
	}
}

// PrefetchCopy prefetches the result of Copy.
func (r *Run) PrefetchCopy(entry *Entry) { prefetch.Range(r.Copy(entry), r.meanCopyBytes) }

// Match is the index of an entry, above a level of 8 bits.
type Match uint32

// Index returns the index of the entry in its run.
func (m Match) Index() int { return int(m >> 8) }

// Level returns the highest level among the entry's hashes.
func (m Match) Level() uint8 { return uint8(m) }

// LaneMapping turns a word of hashes into indexes of a table of levels: word&Masks | Offsets.
type LaneMapping struct{ Masks, Offsets uint64 }

// FindLevels stores in matches the entries from start on. mappings has an element for each word of hashes.
func (r *Run) FindLevels(matches []Match, start int, levels *[1 << 16]uint8, mappings []LaneMapping) {
	for offset := range matches {
		matches[offset] = Match(start+offset) << 8
	}
	for word, mapping := range mappings {
		raiseLevels(matches, r.words[start*r.stride+headerWords+word:], r.stride, levels, mapping)
	}
}

//go:noinline
func raiseLevels(matches []Match, words []uint64, stride int, levels *[1 << 16]uint8, mapping LaneMapping) {
	position := 0
	for index := range matches {
		indexes := words[position]&mapping.Masks | mapping.Offsets
		position += stride
		level := max(Match(levels[uint16(indexes)]), Match(levels[uint32(indexes)>>16]))
		level = max(level, max(Match(levels[uint16(indexes>>32)]), Match(levels[indexes>>48])))
		matches[index] = max(matches[index], matches[index]&^math.MaxUint8|level)
	}
}

// Copy holds the values of an entity. The query key of each lane and the template follow it in memory.
// It is valid for a row that has Record and, after it was read, Sequence.
type Copy struct {
	Sequence ranking.Sequence
	Record   entity.Reference // 0 if the values are absent.
	// BaseScore is the base score at the weighted sum Sum. It saves a logarithm while the row has that sum.
	Sum, BaseScore           float64
	laneCount, templateBytes uint32
}

const copyHeaderBytes = int(unsafe.Sizeof(Copy{}))

// Keys returns the query key in each lane, which is 0 if the lane is empty.
func (c *Copy) Keys() []uint64 {
	return unsafe.Slice((*uint64)(unsafe.Add(unsafe.Pointer(c), copyHeaderBytes)), c.laneCount)
}

// Template returns the template of the entity's hit.
func (c *Copy) Template() entity.Template {
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(c), copyHeaderBytes+8*int(c.laneCount))), c.templateBytes)
}
