// Package ranking keeps the entities of a collection ordered by one rank profile while scores move.
//
// It is a log-structured index. Every entity has one current entry, in a memtable or in an immutable
// segment, with an upper bound of its score. A counter update that stays within the bound changes
// nothing here. One that exceeds it, and any replacement, appends a new entry to the open memtable,
// which makes the old entry outdated. Full memtables become segments, and compactions rebuild segments
// from the entities' present values.
package ranking

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/text"
	"github.com/feeddb/feeddb/internal/model/schema"
	"golang.org/x/sys/cpu"
)

// placement describes the current entry of a slot: its Sequence, above its sumLimit.
// At a million entries a second, sequences last for 200 days.
type placement uint64

const maxSequence = Sequence(math.MaxUint64 >> sumLimitBits)

func newPlacement(sequence Sequence, limit sumLimit) placement {
	return placement(sequence)<<sumLimitBits | placement(limit)
}

func (p placement) sequence() Sequence { return Sequence(p >> sumLimitBits) }

func (p placement) sumLimit() sumLimit { return sumLimit(p % sumLimitCount) }

// Ranking is the index of one rank profile. It is safe for concurrent use.
type Ranking struct {
	Scorer
	// BeforePublish, if set before the first write, is called within an epoch with each view that has new segments.
	// The view is valid, but no search uses it yet. Calls do not overlap.
	BeforePublish func(*View)

	store              *entity.Store
	placements         entity.Column
	largestIncrement   float64 // Of the weights, without those of a divisor.
	hasCounters        bool    // The score depends on a counter.
	group              *Group
	view               atomic.Pointer[View]
	searchedGeneration atomic.Uint64             // The open generation at the last search.
	memtableCost       atomic.Int64              // Nanoseconds that searches have lost to memtables since the last seal.
	postponedUntil     atomic.Pointer[time.Time] // No large compaction starts before it.
	isReady            atomic.Bool
	isClosed           atomic.Bool
	closed             chan struct{} // Closed once isClosed is set.
	builds             sync.WaitGroup
	wordState
	listed       listedFilters
	demand       *invertedFileDemand
	publishMutex sync.Mutex // Held while the segments change. It is acquired before mutex.

	_ cpu.CacheLinePad // Searches read the fields above, and every new entry writes those below.
	// mutex guards the fields below, appends to the open memtable, and stores to view and isClosed.
	// It is acquired after an entity's lock. Searches never acquire it.
	mutex             sync.Mutex
	sealed            []*Memtable // Full memtables that no flush has claimed yet.
	burstLength       int         // The number of sealed memtables at which the next flush is due.
	flushCount        int         // The number of running flushes.
	compactionWeights []int       // The input weights of the running compactions.
	maintenanceStart  Sequence    // The end of the entries at the previous call of Maintain.
}

// New returns a ranking without entries. Once all writers use it, Build or BuildInBackground adds
// the entities that already exist.
func New(store *entity.Store, profile schema.RankProfile, group *Group) *Ranking {
	ranking := &Ranking{Scorer: NewScorer(&profile, store.Layout().Fields), store: store, placements: store.AddColumn(), demand: new(invertedFileDemand)}
	ranking.largestIncrement, ranking.group, ranking.closed = ranking.weights.findLargestIncrement(), group, make(chan struct{})
	ranking.hasCounters = ranking.largestIncrement > 0 || ranking.divisorWeights.findLargestIncrement() > 0
	group.rankingCount.Add(1)
	ranking.view.Store(&View{Memtables: []*Memtable{{generation: 1}}, Generation: 1})
	return ranking
}

// IsReady reports whether the initial build has finished.
func (r *Ranking) IsReady() bool { return r.isReady.Load() }

// EstimateSize returns about the bytes of memory that the ranking has once its memtables are flushed.
func (r *Ranking) EstimateSize() int {
	const bytesPerEntry, bytesPerTerm = 32, 4
	r.mutex.Lock() // No segment of the current view is freed meanwhile.
	defer r.mutex.Unlock()
	view, sizeBytes := r.View(), 8*int(r.store.SlotCount())+r.View().Vocabulary.SizeBytes()
	for _, memtable := range view.Memtables {
		sizeBytes += bytesPerEntry*int(memtable.length.Load()) + bytesPerTerm*len(memtable.terms)
	}
	for _, segment := range view.Segments {
		sizeBytes += segment.SizeBytes() + 4*segment.Len() + 8*len(segment.IDKeys.Items) + segment.measureInvertedFiles()
		for id := range segment.Terms {
			sizeBytes += 2 * len(segment.Terms[id].Hashes.Items)
		}
	}
	return sizeBytes
}

// HasConstantScores reports whether a score changes only when its entity is replaced.
func (r *Ranking) HasConstantScores() bool { return !r.hasCounters }

// BeginSearch returns the current view, and records that the ranking is in use.
func (r *Ranking) BeginSearch() *View {
	view := r.View()
	if previous := r.searchedGeneration.Load(); previous < uint64(view.Generation) &&
		r.searchedGeneration.CompareAndSwap(previous, uint64(view.Generation)) && len(view.Memtables) > 1 {
		go r.Flush()
	}
	return view
}

// View returns the current view. The caller is within an epoch of the store.
func (r *Ranking) View() *View { return r.view.Load() }

func (r *Ranking) loadPlacement(slot entity.Slot) placement {
	return placement(atomic.LoadUint64(r.placements.Word(slot)))
}

// PrefetchPlacement prefetches, together with Layout.PrefetchRow, what LoadSequence and Update read.
func (r *Ranking) PrefetchPlacement(slot entity.Slot) { r.placements.PrefetchBesideRow(slot) }

// LoadSequence returns the sequence of the current entry of slot. A replacement raises it before
// it changes the row, so a row that was read earlier has the terms of any entry that is still current.
func (r *Ranking) LoadSequence(slot entity.Slot) Sequence {
	return r.loadPlacement(slot).sequence()
}

// IsReplacedBefore reports whether slot has a current entry that follows sequence and precedes end.
func (r *Ranking) IsReplacedBefore(slot entity.Slot, sequence, end Sequence) bool {
	current := r.LoadSequence(slot)
	return sequence < current && current < end
}

// LoadGeneration returns the generation of the result of LoadSequence.
func (r *Ranking) LoadGeneration(slot entity.Slot) Generation {
	return r.LoadSequence(slot).Generation()
}

// Change is the new state of a locked entity. Its buffers are reused from one change to the next.
type Change struct {
	Layout *entity.Layout
	Slot   entity.Slot
	entity.Row

	Terms       entity.Terms
	signature   Signature
	hasTerms    bool // Terms and signature are those of Row. All rankings share them.
	sketches    []text.Sketch
	hasSketches bool // Likewise.
}

// Reset starts the change of another entity.
func (c *Change) Reset(layout *entity.Layout, slot entity.Slot) {
	c.Layout, c.Slot, c.hasTerms, c.hasSketches = layout, slot, false, false
}

func (c *Change) extractTerms(store *entity.Store) {
	if !c.hasTerms {
		c.Layout.ExtractTerms(&c.Terms, c.Words, store.Record(c.Record))
		c.signature, c.hasTerms = NewSignature(c.Terms.Keys), true
	}
}

// Insert gives an entity a new entry before its row is replaced.
// If the result is true, the caller calls Flush after it has unlocked the entity.
func (r *Ranking) Insert(change *Change) (needsFlush bool) {
	return r.appendEntry(change, r.Sum(change.Words), 0)
}

// Update restores the bound of an entity, and the invariant of each ListedFilter, after the counters of its row have changed from
// previousWords. The result is that of Insert.
func (r *Ranking) Update(change *Change, previousWords []uint64) (needsFlush bool) {
	sum := r.Sum(change.Words)
	switch {
	case r.exceedsSumLimit(r.loadPlacement(change.Slot).sumLimit(), sum, previousWords):
		return r.appendEntry(change, r.addHeadroom(sum, change.Words), risingFlag)
	case r.listed.entersWatchedRange(previousWords, change.Words):
		return r.appendEntry(change, sum, 0)
	default:
		return false
	}
}

// addHeadroom returns the sum at which an entity that is rising is indexed, if words give sum.
// The number of its entries then grows with the logarithm of its counters.
func (r *Ranking) addHeadroom(sum float64, words []uint64) float64 {
	const growthFactor = 1.5
	switch {
	case !r.isLogarithmic:
		return growthFactor*sum + r.largestIncrement
	case r.Profile.IsDecayed:
		return sum + math.Log2(growthFactor)
	default:
		// A rate does not grow with its counters. It fluctuates by about the square root of the number of increments.
		step := min(r.largestIncrement/(1+r.weights.computeSum(words)), 1)
		return sum + math.Log2(1+math.Sqrt(step))
	}
}

func (r *Ranking) appendEntry(change *Change, maxSum float64, flags uint32) (needsFlush bool) {
	entry := MemtableEntry{Bound: r.Score(maxSum, &change.Row), IDKey: change.IDKey, Record: change.Record, taggedSlot: change.Slot | flags}
	weight, analyzedWeight := computeWeight(change.Layout, change.Record), 1
	if weight <= maxAnalyzedWeight {
		analyzedWeight = weight
		change.extractTerms(r.store)
	}
	if change.hasTerms && len(r.group.GetFuzzyFields()) > 0 {
		change.extractSketches(r.store)
	}

	r.mutex.Lock()
	defer r.mutex.Unlock()
	memtable := r.View().openMemtable()
	if change.hasSketches {
		memtable.storeSketches(change)
	}
	sequence := memtable.appendEntry(entry, change) // Before the placement, so that a search that skips the old entry finds this one.
	atomic.StoreUint64(r.placements.Word(change.Slot), uint64(newPlacement(sequence, r.encodeSumLimit(maxSum))))
	memtable.weight += weight
	memtable.analyzedWeight += analyzedWeight
	if memtable.analyzedWeight < r.getFullMemtableWeight() {
		return false
	}
	r.sealMemtable()
	return true
}

// Close stops the builds, and frees the memory once the current readers have exited.
// No Insert or Update may be running or follow.
func (r *Ranking) Close() {
	r.mutex.Lock()
	r.isClosed.Store(true)
	r.mutex.Unlock()
	close(r.closed)
	r.group.rankingCount.Add(-1)
	r.builds.Wait()
	for _, segment := range r.View().Segments {
		r.store.Epochs.Defer(segment.free)
	}
	r.store.RemoveColumn(r.placements)
}
