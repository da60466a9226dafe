package livehead

import (
	"math/bits"
	"sync"
	"sync/atomic"

	"github.com/feeddb/feeddb/internal/base/prefetch"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/ranking"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// maxPendingChanges bounds the work that writers leave to the next search.
const maxPendingChanges = 128

// Set holds the live heads of one ranking. It is safe for concurrent use, and a nil Set has no heads.
//
// A write logs its slot once it has changed the row. Whoever next finds the log non-empty, which at the latest is the next
// search, reads the rows of those slots and updates the heads. So a search sees every write that returned before it began.
type Set struct {
	store     *entity.Store
	ranking   *ranking.Ranking
	budget    *Budget
	allShards shard.Set

	// isLogging is set while there is a head or a build. A write that finds it clear precedes the reads of the next build.
	isLogging atomic.Bool
	// hasChanges is set from a write's entry in log until the holder of mutex takes that.
	hasChanges atomic.Bool
	logMutex   sync.Mutex // Guards log. It follows mutex, and an entity's lock.
	log        []change

	// mutex guards the heads and the fields below. A search holds its read lock, for a bounded time.
	mutex         sync.RWMutex
	reader        rowReader // Its layout is that of all heads.
	placeByKey    map[string]*placement
	placements    [maxHeadCount]*placement
	usedMask      placementMask  // The elements of placements that are not nil.
	filterResults []filterResult // By slot.
	taken         []change       // The memory of an earlier log.
	isClosed      bool

	demand demand
}

// placementMask is a set of indexes in Set.placements.
type placementMask uint32

func (m placementMask) findFirst() int { return bits.TrailingZeros32(uint32(m)) }

const maxHeadCount = 32

// filterResult holds what is known about the filters of the placements for one entity.
type filterResult struct {
	tested, passed placementMask // Invariant: passed ⊆ tested.
	// record is the entity.Reference of the row that was tested. A row has another before its write is in the log.
	record entity.Reference
}

// change says that a slot was written.
type change struct {
	slot       entity.Slot
	isReplaced bool // More than counters may have changed.
}

// NewSet returns a set without heads, or nil if budget is nil.
func NewSet(store *entity.Store, order *ranking.Ranking, budget *Budget) *Set {
	if budget == nil {
		return nil
	}
	return &Set{
		store: store, ranking: order, budget: budget, allShards: shard.FullSet(store.ShardCount), placeByKey: map[string]*placement{},
		reader: rowReader{store: store, layout: store.Layout(), scorer: &order.Scorer},
	}
}

// RecordWrite follows each change of a row, under the entity's lock. That order keeps a head from mistaking a reused
// entity.Reference for the one that it has copied. If isDue is set, the caller calls ApplyChanges once it has released the lock.
func (s *Set) RecordWrite(slot entity.Slot, isReplaced bool) (isDue bool) {
	if s == nil || !s.isLogging.Load() {
		return false
	}
	s.logMutex.Lock()
	defer s.logMutex.Unlock()
	s.log = append(s.log, change{slot, isReplaced})
	if len(s.log) == 1 {
		s.hasChanges.Store(true)
	}
	return len(s.log) >= maxPendingChanges
}

// ApplyChanges brings the heads up to date.
func (s *Set) ApplyChanges() {
	defer s.store.Epochs.Exit(s.store.Epochs.Enter())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.applyChangesLocked()
}

// applyChangesLocked requires an epoch of the store.
func (s *Set) applyChangesLocked() {
	s.logMutex.Lock()
	s.log, s.taken = s.taken[:0], s.log
	s.hasChanges.Store(false)
	s.logMutex.Unlock()
	if s.reader.layout != s.store.Layout() {
		s.removePlacementsLocked()
		s.reader.layout = s.store.Layout()
	}
	if s.usedMask == 0 {
		return
	}
	if missingCount := int(s.store.SlotCount()) - len(s.filterResults); missingCount > 0 {
		s.filterResults = append(s.filterResults, make([]filterResult, missingCount)...)
	}
	s.prefetchChanges()
	for _, next := range s.taken {
		s.applyChange(next)
	}
}

// prefetchChanges makes one pass over the taken changes for each dependent cache miss.
func (s *Set) prefetchChanges() {
	for _, next := range s.taken {
		prefetch.Line(&s.filterResults[next.slot])
		s.reader.layout.PrefetchRow(next.slot)
	}
	for slot, h := range s.listMatchedHeads {
		prefetch.Line(&h.blockBySlot[slot])
	}
	for slot, h := range s.listMatchedHeads {
		h.blocks.prefetchBlock(h.blockBySlot[slot])
	}
}

// listMatchedHeads iterates over the slots of the taken changes, each with a head of which it may be a member.
func (s *Set) listMatchedHeads(yield func(entity.Slot, *liveHead) bool) {
	for _, next := range s.taken {
		if passed := s.filterResults[next.slot].passed & s.usedMask; passed != 0 {
			h := s.placements[passed.findFirst()].head
			if h != nil && int(next.slot) < len(h.blockBySlot) && !yield(next.slot, h) {
				return
			}
		}
	}
}

func (s *Set) applyChange(applied change) {
	s.reader.readSlot(applied.slot)
	result := &s.filterResults[applied.slot]
	if applied.isReplaced || result.record != s.reader.row.Record {
		*result = filterResult{record: s.reader.row.Record}
	}
	// An entity that failed a test with its present record was no member after that.
	for remaining := s.usedMask & (^result.tested | result.passed); remaining != 0; remaining &= remaining - 1 {
		placed, bit := s.placements[remaining.findFirst()], remaining&-remaining
		if result.tested&bit == 0 && s.reader.passesFilters(&placed.definition) {
			result.passed |= bit
		}
		result.tested |= bit
		if placed.isBuilding {
			placed.missedSlots = append(placed.missedSlots, applied.slot)
		}
		if placed.head != nil {
			placed.head.updateSlot(&s.reader, result.passed&bit != 0, applied.isReplaced)
		}
	}
}

// Close releases the heads. The ranking is closed, so no build is running.
func (s *Set) Close() {
	if s == nil {
		return
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isClosed = true
	s.removePlacementsLocked()
}
