package ranking

import (
	"math/bits"
	"sync/atomic"
	"unsafe"

	"github.com/feeddb/feeddb/internal/base/offheap"
	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/segment"
	"github.com/feeddb/feeddb/internal/engine/index/vocabulary"
	"github.com/feeddb/feeddb/internal/model/schema"
	"golang.org/x/sys/cpu"
)

// View is an immutable set of segments and memtables that held a current entry for every entity
// when it was published. It is valid within the epoch in which it was obtained.
type View struct {
	Segments        []*Segment
	Memtables       []*Memtable           // In ascending generation order. Only the last one receives entries.
	Generation      Generation            // Of the last memtable.
	SegmentsVersion uint64                // Rises whenever Segments changes.
	Vocabulary      vocabulary.Vocabulary // Has every word of the FuzzyFields of Segments.
}

func (v *View) openMemtable() *Memtable { return v.Memtables[len(v.Memtables)-1] }

// PrefetchSegments prefetches the fields of the segments that searches read.
func (v *View) PrefetchSegments() {
	for _, segment := range v.Segments {
		prefetch.Range(segment, unsafe.Offsetof(segment.untiedBounds))
	}
}

// Segment is an inverted index whose ranks are in descending order of score, then ascending order
// of id, as of the time when it was built.
type Segment struct {
	segment.Segment
	Columns // Empty unless RankOffset is 0.
	// RankOffset is about the number of better entries that builds have put in other segments.
	RankOffset uint32
	// An entry is current while its slot's generation does not exceed Generation.
	Generation Generation

	slots offheap.Buffer[uint32] // By rank, with risingFlag.
	// By step: the descending upper bounds of the base scores of current entries, and the highest
	// score from that step on of an entry that was not sorted at the bound.
	bounds, untiedBounds []float64
	scores               []float64 // By step: the score of its first entry when the segment was built. A loaded segment has none.
	weight               int
	LacksWords           bool             // It has no list of a word. See words.go.
	FuzzyFields          schema.FieldList // Those of the collection when the segment was built.
	invertedFiles

	_      cpu.CacheLinePad // Searches read the fields above and write those below.
	isBusy bool             // A build uses it. Guarded by Ranking.mutex.
	// Nanoseconds that searches have spent on opening the segment, and on its outdated entries.
	visitCost, outdatedCost atomic.Int64
}

// LastSequence returns the highest sequence of a slot whose entry is current.
func (s *Segment) LastSequence() Sequence { return Sequence(s.Generation+1)*memtableCapacity - 1 }

// Slot returns the slot of the entry at rank.
func (s *Segment) Slot(rank uint32) entity.Slot { return s.slots.Items[rank] &^ risingFlag }

// Bound returns an upper bound of the base scores of the current entries from rank on.
func (s *Segment) Bound(rank uint32) float64 { return s.bounds[findStep(rank)] }

// PrefetchBound prefetches the result of Bound.
func (s *Segment) PrefetchBound(rank uint32) { prefetch.Line(&s.bounds[findStep(rank)]) }

// PrefetchEntry prefetches the slot of rank, and its id key if needsIDKey is set.
func (s *Segment) PrefetchEntry(rank uint32, needsIDKey bool) {
	prefetch.Line(&s.slots.Items[rank])
	if needsIDKey && s.IDKeys.Items != nil {
		prefetch.Line(&s.IDKeys.Items[rank])
	}
}

// OrdersTiesByID reports whether, among the current entries from rank on, one that scores
// Bound(rank)+boost with boost has a higher id than all before it. Only rounding prevents that.
func (s *Segment) OrdersTiesByID(rank uint32, boost float64) bool {
	step := findStep(rank)
	return s.untiedBounds[step]+boost < s.bounds[step]+boost
}

// HasHeadroom reports whether the entry at rank was sorted above its score, because it was rising.
func (s *Segment) HasHeadroom(rank uint32) bool { return s.slots.Items[rank]&risingFlag != 0 }

// HasFallen reports whether baseScore belongs at a much worse rank than rank.
func (s *Segment) HasFallen(rank uint32, baseScore float64) bool {
	worseRank := 8*rank + 4<<maxStepBits
	return int(worseRank) < s.Len() && baseScore < s.Bound(worseRank)
}

// AddVisitCost records time that searches have spent on opening the segment.
func (s *Segment) AddVisitCost(nanoseconds int) { s.visitCost.Add(int64(nanoseconds)) }

// AddOutdatedCost records time that searches have lost to outdated entries and loose bounds.
func (s *Segment) AddOutdatedCost(nanoseconds int) { s.outdatedCost.Add(int64(nanoseconds)) }

// needsRebuild reports whether that time has reached the cost of a rebuild.
func (s *Segment) needsRebuild() bool {
	return s.outdatedCost.Load() >= int64(s.weight)*buildNanoseconds
}

func (s *Segment) isFirst() bool { return s.RankOffset == 0 }

func (s *Segment) free() {
	s.Segment.Free()
	s.slots.Free()
	s.Columns.free()
	s.freeInvertedFiles()
}

// A step is a range of ranks that share a bound. There are stepsPerDoubling steps for each doubling of the rank,
// and none is wider than 1<<maxStepBits.
const (
	stepsPerDoubling = 32
	maxStepBits      = 8
)

func findStep(rank uint32) int {
	widthBits := min(bits.Len32(rank/(2*stepsPerDoubling)), maxStepBits)
	return stepsPerDoubling*widthBits + int(rank>>(widthBits&31))
}

func findStepStart(step int) int {
	widthBits := min(max(step/stepsPerDoubling-1, 0), maxStepBits)
	return (step - stepsPerDoubling*widthBits) << widthBits
}
