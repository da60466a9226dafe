// Package head keeps small inverted indexes of the best entries of a ranking that pass frequently used filters.
//
// A search that uses a head usually opens no segment and reads no record. A head
// holds bounds and the values that only a replacement changes. Counters, and so scores, come from the
// rows, which also tell whether a copy is still valid.
package head

import (
	"unsafe"

	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/ivf"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/engine/index/segment"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// Head is immutable. It belongs to the views that have the same segments.
//
// Invariant: an entry that passes the filters and is current is in Base or Delta, or it is in a memtable
// from EndSequence on, or its bound is at most ResumeBound.
type Head struct {
	Base, Delta     Run // From the segments, and from the memtables.
	EndSequence     ranking.Sequence
	ResumeBound     float64
	segmentsVersion uint64
	Shards          shard.Set // Contains the shards of all entries.

	// ResumeRanks holds for each segment of the view the first rank that Base does not cover.
	ResumeRanks []uint32
	Origins     []Origin   // By index in Base.
	SampleRows  [][]uint64 // The words of a few entities, from which to estimate other filters.
	definition  *Definition
	deltaTerms  termLists
}

// Origin is an entry of a segment.
type Origin struct {
	SegmentIndex int32 // In View.Segments.
	Rank         uint32
}

// Entry is an entity in a run.
type Entry struct {
	Bound      float64 // Of the base score, while the entry is current.
	Slot       entity.Slot
	copyOffset uint32
}

// StepLength is the number of entries for which Run.Bound has one value.
const StepLength = 8

// Run is a list of fewer than 65,536 entries in descending order of their bounds.
type Run struct {
	Entries   []Entry
	IDKeys    []uint64   // Of Entries. A search reads the others only for the ids that it does not exclude.
	ValueKeys []uint64   // Of Definition.ValueField in Entries, if there is one. 0 stands for an absent or unknown value.
	Vectors   ivf.Matrix // Of Definition.VectorField in Entries, if there is one.
	// Slacks holds for each entry of a Base with Vectors how far its base score was below Run.Bound when it was copied.
	Slacks        []float32
	Terms         segment.Segment // The indexes in Entries of each term of the source fields.
	filter        termFilter
	stepBounds    []float64
	copies        []byte
	meanCopyBytes uintptr
}

// Bound returns an upper bound of the base scores of the current entries from index on.
func (r *Run) Bound(index int) float64 { return r.stepBounds[uint(index)/StepLength] }

// ListBounds returns the Bound of each step from that of index on.
func (r *Run) ListBounds(index int) []float64 { return r.stepBounds[index/StepLength:] }

// LimitDepth lowers depth for as long as the entries from there on, with boost, do not exceed cutoff.
func (r *Run) LimitDepth(depth int, boost, cutoff float64) int {
	bounds := r.stepBounds[:(depth+StepLength-1)/StepLength]
	if len(bounds) == 0 || bounds[0]+boost <= cutoff {
		return 0
	}
	const stride = 32
	for len(bounds) > stride && bounds[len(bounds)-stride]+boost <= cutoff {
		bounds = bounds[:len(bounds)-stride]
	}
	for bounds[len(bounds)-1]+boost <= cutoff {
		bounds = bounds[:len(bounds)-1]
	}
	return min(depth, len(bounds)*StepLength)
}

// Copy returns the values of an entry of the run.
func (r *Run) Copy(entry *Entry) *Copy { return (*Copy)(unsafe.Pointer(&r.copies[entry.copyOffset])) }

// PrefetchCopy prefetches the result of Copy.
func (r *Run) PrefetchCopy(entry *Entry) { prefetch.Range(r.Copy(entry), r.meanCopyBytes) }

// Copy holds the values of an entity. Its template follows it in memory.
// It is valid for a row that has Record and, after it was read, Sequence.
type Copy struct {
	Sequence ranking.Sequence
	Record   entity.Reference // 0 if the values are absent.
}

const copyHeaderBytes = int(unsafe.Sizeof(Copy{}))

// Template returns the template of an entry whose Copy has a Record. Other memory may follow it.
func (r *Run) Template(entry *Entry) entity.Template {
	template := r.copies[int(entry.copyOffset)+copyHeaderBytes:]
	return template[:min(len(template), maxTemplateBytes)]
}
