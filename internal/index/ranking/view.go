package ranking

import (
	"math/bits"
	"sync/atomic"

	"github.com/feeddb/feeddb/internal/index/entity"
	"github.com/feeddb/feeddb/internal/index/offheap"
	"github.com/feeddb/feeddb/internal/index/segment"
	"golang.org/x/sys/cpu"
)

// Generation numbers the memtables of a ranking from 1.
type Generation uint64

// View is an immutable set of segments and memtables that held a current entry for every entity
// when it was published. It is valid within the epoch in which it was obtained.
type View struct {
	Segments  []*Segment
	Memtables []*Memtable // In ascending generation order. Only the last one receives entries.
	heads     headCache
}

// Generation returns the generation of the newest memtable.
func (v *View) Generation() Generation { return v.openMemtable().generation }

func (v *View) openMemtable() *Memtable { return v.Memtables[len(v.Memtables)-1] }

// Signature is a Bloom filter of term keys.
type Signature [2]uint64

// Add inserts a term key.
func (s *Signature) Add(key uint64) {
	s[0] |= 1 << (key >> 58)
	s[1] |= 1 << (key >> 52 % 64)
}

// MayContain reports whether every key of other may have been inserted.
func (s *Signature) MayContain(other Signature) bool { return other[0]&^s[0]|other[1]&^s[1] == 0 }

// memtableWeight is the weight at which a memtable is sealed. Every search scans the memtables.
const memtableWeight = 512

// computeWeight returns the cost of indexing an entity, in units of a typical one.
func computeWeight(recordSize int) int { return 1 + recordSize/256 }

// Memtable is an append-only list of the entries that are in no segment yet.
type Memtable struct {
	generation Generation
	weight     int // Guarded by Ranking.mutex.
	length     atomic.Int32
	// The arrays below describe each entity as it was when its entry was appended.
	bounds     [memtableWeight]float64
	slots      [memtableWeight]uint32 // With risingFlag.
	Signatures [memtableWeight]Signature
}

// Bounds returns for each entry so far an upper bound of the base score, which holds while it is current.
func (m *Memtable) Bounds() []float64 { return m.bounds[:m.length.Load()] }

// Slot returns the slot of the entry at index.
func (m *Memtable) Slot(index int) entity.Slot { return m.slots[index] &^ risingFlag }

// risingFlag marks the slot of an entry whose entity has recently outgrown a bound.
const risingFlag = 1 << 31

// Segment is an inverted index whose ranks are in descending order of score, then ascending order
// of id, as of the time when it was built.
type Segment struct {
	segment.Segment
	Columns // Empty unless RankOffset is 0.
	// RankOffset is the number of better entries that the same build put in other segments.
	RankOffset uint32
	// An entry is current while its slot's generation does not exceed Generation.
	Generation Generation

	slots offheap.Buffer[uint32] // By rank, with risingFlag.
	// By step: the descending upper bounds of the base scores of current entries, and the highest
	// score from that step on of an entry that was not sorted at the bound.
	bounds, untiedBounds []float64
	weight               int

	_      cpu.CacheLinePad // Searches read the fields above and write those below.
	isBusy bool             // A build uses it. Guarded by Ranking.mutex.
	// Nanoseconds that searches have spent on opening the segment, and on its outdated entries.
	visitCost, outdatedCost atomic.Int64
}

// Slot returns the slot of the entry at rank.
func (s *Segment) Slot(rank uint32) entity.Slot { return s.slots.Items[rank] &^ risingFlag }

// Bound returns an upper bound of the base scores of the current entries from rank on.
func (s *Segment) Bound(rank uint32) float64 { return s.bounds[findStep(rank)] }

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
