// Package ranking keeps the entities of a collection ordered by one rank profile while scores move.
//
// It is a log-structured index. Every entity has one current entry, in a memtable or in an immutable
// segment, with an upper bound of its score. A counter update that stays within the bound changes
// nothing here. One that exceeds it, and any replacement, appends a new entry to the open memtable,
// which makes the old entry outdated. Full memtables become segments, and merges rebuild segments
// from the entities' present values.
package ranking

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/feeddb/feeddb/internal/index/entity"
	"github.com/feeddb/feeddb/internal/schema"
	"github.com/feeddb/feeddb/internal/text"
)

// placement describes the current entry of a slot: the generation of the memtable that received it
// (0 for the initial build), above a weighted sum up to which its bound certainly holds.
type placement uint64

const (
	sumLimitBits        = 24
	droppedMantissaBits = 31 - sumLimitBits
)

// newPlacement rounds sumLimit down to an unsigned 24-bit floating-point number.
func newPlacement(generation Generation, sumLimit float64) placement {
	limitBits := uint32(0)
	if sumLimit >= math.SmallestNonzeroFloat32 {
		limitBits = math.Float32bits(float32(min(sumLimit, math.MaxFloat32))) - 1
	}
	return placement(generation)<<sumLimitBits | placement(limitBits>>droppedMantissaBits)
}

func (p placement) generation() Generation { return Generation(p >> sumLimitBits) }

func (p placement) sumLimit() float64 {
	return float64(math.Float32frombits(uint32(p) % (1 << sumLimitBits) << droppedMantissaBits))
}

// Ranking is the index of one rank profile. It is safe for concurrent use.
type Ranking struct {
	Scorer
	store              *entity.Store
	placements         entity.Column
	largestIncrement   float64
	maxSegmentWeight   int
	view               atomic.Pointer[View]
	searchedGeneration atomic.Uint64 // The open generation at the last search.
	isReady            atomic.Bool
	isClosed           atomic.Bool
	builds             sync.WaitGroup

	// mutex guards the fields below, appends to the open memtable, and stores to view and isClosed.
	// It is acquired after an entity's lock. Searches never acquire it.
	mutex            sync.Mutex
	sealed           []*Memtable // Full memtables that no flush has claimed yet.
	sealedWeight     int
	flushCount       int        // The number of running flushes.
	mergeWeights     []int      // The input weights of the running merges.
	maintenanceStart Generation // The open generation at the previous call of Maintain.
}

// New returns a ranking without entries. Once all writers use it, Build or BuildInBackground adds
// the entities that already exist.
func New(store *entity.Store, profile schema.RankProfile, maxSegmentWeight int) *Ranking {
	ranking := &Ranking{Scorer: Scorer{Profile: &profile, Fields: store.Layout().Fields}, store: store, placements: store.AddColumn()}
	ranking.largestIncrement, ranking.maxSegmentWeight = ranking.findLargestIncrement(), maxSegmentWeight
	ranking.view.Store(&View{Memtables: []*Memtable{{generation: 1}}})
	return ranking
}

// IsReady reports whether the initial build has finished.
func (r *Ranking) IsReady() bool { return r.isReady.Load() }

// HasConstantScores reports whether a score changes only when its entity is replaced.
func (r *Ranking) HasConstantScores() bool { return r.largestIncrement == 0 }

// BeginSearch returns the current view, and records that the ranking is in use.
func (r *Ranking) BeginSearch() *View {
	view := r.View()
	if previous := r.searchedGeneration.Load(); previous < uint64(view.Generation()) &&
		r.searchedGeneration.CompareAndSwap(previous, uint64(view.Generation())) && len(view.Memtables) > 1 {
		go r.Flush()
	}
	return view
}

// View returns the current view. The caller is within an epoch of the store.
func (r *Ranking) View() *View { return r.view.Load() }

func (r *Ranking) loadPlacement(slot entity.Slot) placement {
	return placement(atomic.LoadUint64(r.placements.Word(slot)))
}

// PrefetchPlacement prefetches, together with Layout.PrefetchRow, what LoadGeneration and Update read.
func (r *Ranking) PrefetchPlacement(slot entity.Slot) { r.placements.PrefetchBesideRow(slot) }

// LoadGeneration returns the generation of the current entry of slot. A replacement raises it before
// it changes the row, so a row that was read earlier has the terms of any entry that is still current.
func (r *Ranking) LoadGeneration(slot entity.Slot) Generation {
	return r.loadPlacement(slot).generation()
}

// Change is the new state of a locked entity. Its buffers are reused from one change to the next.
type Change struct {
	Layout *entity.Layout
	Slot   entity.Slot
	Words  []uint64
	Record entity.Record

	analyzer text.Analyzer
	terms    []uint64
}

// Insert gives an entity a new entry before its row is replaced.
// If the result is true, the caller calls Flush after it has unlocked the entity.
func (r *Ranking) Insert(change *Change) (needsFlush bool) {
	return r.appendEntry(change, r.Sum(change.Words), 0)
}

// Update restores the bound of an entity after the counters of its row have changed from
// previousWords. The result is that of Insert.
func (r *Ranking) Update(change *Change, previousWords []uint64) (needsFlush bool) {
	sum := r.Sum(change.Words)
	if sum <= r.loadPlacement(change.Slot).sumLimit() || sum <= r.Sum(previousWords) {
		return false
	}
	return r.appendEntry(change, r.addHeadroom(sum), risingFlag)
}

// addHeadroom returns the weighted sum at which an entity that is rising is indexed.
// The number of its entries then grows with the logarithm of its counters.
func (r *Ranking) addHeadroom(sum float64) float64 { return 1.5*sum + r.largestIncrement }

func (r *Ranking) appendEntry(change *Change, sumLimit float64, flags uint32) (needsFlush bool) {
	bound, signature := r.Score(sumLimit, change.Words), Signature{}
	change.terms = change.Layout.AppendTerms(change.terms[:0], &change.analyzer, change.Words, change.Record)
	for _, term := range change.terms {
		signature.Add(term)
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	view := r.View()
	memtable := view.openMemtable()
	index := memtable.length.Load()
	memtable.bounds[index], memtable.slots[index], memtable.Signatures[index] = bound, change.Slot|flags, signature
	memtable.length.Add(1) // Before the placement, so that a search that skips the old entry finds this one.
	atomic.StoreUint64(r.placements.Word(change.Slot), uint64(newPlacement(memtable.generation, sumLimit)))
	if memtable.weight += computeWeight(len(change.Record)); memtable.weight < memtableWeight {
		return false
	}
	r.sealed, r.sealedWeight = append(r.sealed, memtable), r.sealedWeight+memtable.weight
	r.view.Store(&View{Segments: view.Segments, Memtables: append(slices.Clone(view.Memtables), &Memtable{generation: memtable.generation + 1})})
	return true
}

// Close stops the builds, and frees the memory once the current readers have exited.
// No Insert or Update may be running or follow.
func (r *Ranking) Close() {
	r.mutex.Lock()
	r.isClosed.Store(true)
	r.mutex.Unlock()
	r.builds.Wait()
	for _, segment := range r.View().Segments {
		r.store.Epochs.Defer(segment.free)
	}
	r.store.RemoveColumn(r.placements)
}
