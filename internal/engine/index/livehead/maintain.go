package livehead

import (
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/head"
	"github.com/feeddb/feeddb/internal/engine/index/search"
	"github.com/feeddb/feeddb/internal/model/query"
)

const (
	// A head has minLength entities at first. It doubles while over one search in overflowRatio needs more, and at least minOverflows do between two calls of Maintain.
	minLength     = 2048
	maxLength     = 64 << 10
	overflowRatio = 128
	minOverflows  = 3
	// A definition gets a head after minSearches between two calls of Maintain. It loses that after maxIdleCount calls in a row before which it has proven under a quarter as many.
	minSearches  = 16
	maxIdleCount = 20
	// maxDemandedDefinitions bounds the definitions without a head whose searches are counted.
	maxDemandedDefinitions = 256
	// typicalEntityBytes is reserved for each entity of a definition's first head.
	typicalEntityBytes = 600
)

// Budget bounds the memory of the heads of any number of sets. A head that is being rebuilt exists twice, and
// one that writes have enlarged exceeds its share until the next call of Maintain.
type Budget struct {
	limitBytes int64
	usedBytes  atomic.Int64
}

// NewBudget returns a budget of which nothing is used.
func NewBudget(limitBytes int) *Budget { return &Budget{limitBytes: int64(limitBytes)} }

// UsedBytes returns the memory of the heads at their last maintenance.
func (b *Budget) UsedBytes() int { return int(b.usedBytes.Load()) }

func (b *Budget) hasRoom(sizeBytes int) bool {
	return b.usedBytes.Load()+int64(sizeBytes) <= b.limitBytes
}

// placement is a definition's position in a Set. Its fields are guarded by Set.mutex.
type placement struct {
	key        string
	index      int // In Set.placements.
	definition head.Definition
	head       *liveHead // Nil until the first build has finished.
	// While isBuilding is set, missedSlots collects the changes that the build may not see.
	isBuilding   bool
	missedSlots  []entity.Slot
	chargedBytes int // Of the Budget.
	idleCount    int
}

// demand counts the searches that found no head.
type demand struct {
	mutex sync.Mutex
	byKey map[string]*demandedDefinition
}

type demandedDefinition struct {
	definition  head.Definition
	searchCount int
}

func (d *demand) recordSearch(key []byte, definition *head.Definition) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.byKey == nil {
		d.byKey = map[string]*demandedDefinition{}
	}
	if known := d.byKey[string(key)]; known != nil {
		known.searchCount++
	} else if len(d.byKey) < maxDemandedDefinitions {
		d.byKey[string(key)] = &demandedDefinition{definition.Clone(), 1}
	}
}

func (d *demand) takeDefinitions() (taken map[string]*demandedDefinition) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	taken, d.byKey = d.byKey, nil
	return taken
}

// build is a head to be built.
type build struct {
	placement *placement
	layout    *entity.Layout
	length    int
	termCount int // An estimate.
}

// Maintain adds, resizes and removes heads by the searches since its last call. The owner calls it a few times a second.
func (s *Set) Maintain() {
	if s == nil {
		return
	}
	if builds := s.planBuilds(); len(builds) > 0 {
		s.ranking.RunInBackground(func() { s.runBuilds(builds) })
	}
}

func (s *Set) planBuilds() (builds []build) {
	demanded := s.demand.takeDefinitions()
	defer s.store.Epochs.Exit(s.store.Epochs.Enter())
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.applyChangesLocked()
	for _, placed := range s.placements {
		if placed == nil || placed.isBuilding {
			continue
		}
		if length := s.reviewHeadLocked(placed); length > 0 {
			builds = append(builds, build{placed, s.reader.layout, length, placed.head.terms.termCount * length / max(placed.head.countMembers(), placed.head.targetLength)})
		}
	}
	byDescendingCount := func(a, b string) int { return demanded[b].searchCount - demanded[a].searchCount }
	for _, key := range slices.SortedFunc(maps.Keys(demanded), byDescendingCount) {
		if demanded[key].searchCount >= minSearches && s.placeByKey[key] == nil && s.hasRoomLocked() {
			builds = append(builds, build{s.addPlacementLocked(key, demanded[key].definition), s.reader.layout, minLength, 0})
		}
	}
	for _, next := range builds {
		next.placement.isBuilding = true
	}
	return builds
}

// reviewHeadLocked removes a head that is not worth its memory. It returns the length with which to rebuild one, or 0.
func (s *Set) reviewHeadLocked(placed *placement) (length int) {
	h := placed.head
	provenCount, overflowCount, sizeBytes := h.provenCount.Swap(0), h.overflowCount.Swap(0), h.sizeBytes()
	s.chargeBudget(placed, sizeBytes)
	h.adjustTopTerms()
	if placed.idleCount++; provenCount >= minSearches/4 {
		placed.idleCount = 0
	}
	overflowsOften := overflowCount >= minOverflows && overflowCount*overflowRatio > provenCount
	hasGrown := sizeBytes > h.builtBytes
	lacksRoom := func() bool { return !s.budget.hasRoom(0) && !hasGrown }
	switch {
	case placed.idleCount > maxIdleCount || h.isBroken || lacksRoom():
		s.removePlacementLocked(placed)
	case sizeBytes > 2*h.builtBytes || !s.budget.hasRoom(0):
		return h.targetLength
	case overflowsOften && h.targetLength < maxLength && s.budget.hasRoom(2*sizeBytes):
		s.chargeBudget(placed, 2*sizeBytes)
		return 2 * h.targetLength
	case overflowsOften && 4*h.countMembers() < 3*h.builtLength: // Removals have shortened it.
		return h.targetLength
	}
	return 0
}

func (s *Set) chargeBudget(placed *placement, sizeBytes int) {
	s.budget.usedBytes.Add(int64(sizeBytes - placed.chargedBytes))
	placed.chargedBytes = sizeBytes
}

func (s *Set) hasRoomLocked() bool {
	return !s.isClosed && len(s.placeByKey) < maxHeadCount && s.budget.hasRoom(2*minLength*typicalEntityBytes)
}

func (s *Set) addPlacementLocked(key string, definition head.Definition) *placement {
	added := &placement{key: key, index: slices.Index(s.placements[:], nil), definition: definition}
	clear(s.filterResults)
	s.placeByKey[key], s.placements[added.index] = added, added
	s.usedMask |= 1 << added.index
	s.chargeBudget(added, minLength*typicalEntityBytes)
	s.isLogging.Store(true)
	return added
}

func (s *Set) removePlacementLocked(removed *placement) {
	delete(s.placeByKey, removed.key)
	s.placements[removed.index] = nil
	s.usedMask &^= 1 << removed.index
	s.chargeBudget(removed, 0)
	if s.usedMask == 0 {
		s.isLogging.Store(false)
		s.filterResults = nil
	}
}

func (s *Set) removePlacementsLocked() {
	for _, placed := range s.placeByKey {
		s.removePlacementLocked(placed)
	}
}

func (s *Set) runBuilds(builds []build) {
	for _, next := range builds {
		s.runBuild(next)
	}
}

func (s *Set) runBuild(planned build) {
	defer s.store.Epochs.Exit(s.store.Epochs.Enter())
	placed := planned.placement
	s.mutex.Lock()
	placed.missedSlots = nil // The build sees those.
	s.mutex.Unlock()
	built := s.buildHead(planned)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.applyChangesLocked()
	if s.placeByKey[placed.key] != placed {
		return
	}
	slices.Sort(placed.missedSlots)
	for _, slot := range slices.Compact(placed.missedSlots) {
		built.replaceSlot(&s.reader, slot)
	}
	built.builtLength, built.builtBytes = built.countMembers(), built.sizeBytes()
	placed.head, placed.isBuilding, placed.missedSlots = built, false, nil
	s.chargeBudget(placed, built.builtBytes)
}

// buildHead returns a head whose invariant holds for the slots that were not written meanwhile.
func (s *Set) buildHead(planned build) *liveHead {
	definition, plan := &planned.placement.definition, query.Plan{Profile: *s.ranking.Profile}
	for _, filter := range definition.Filters {
		plan.Filters = append(plan.Filters, query.Condition{Operator: query.OperatorIn, Field: filter.Field, Keys: filter.Keys})
	}
	slots, scores, floor := make([]entity.Slot, 0, planned.length), make([]float64, 0, planned.length), math.Inf(-1)
	scope := query.Scope{Shards: s.allShards, Limit: planned.length, Yield: concurrency.Yield}
	err := search.VisitBest(s.store, s.ranking, &plan, &scope, func(location entity.Location, score float64, _ entity.Record) bool {
		if slots, scores = append(slots, location.Slot), append(scores, score); len(slots) == planned.length {
			floor = score
		}
		return true
	})
	reader := rowReader{store: s.store, layout: planned.layout, scorer: &s.ranking.Scorer}
	built := newLiveHead(definition, &reader, scores, floor, planned.termCount)
	built.targetLength, built.isBroken = planned.length, err != nil
	var yielder concurrency.Yielder
	for _, slot := range slots {
		built.replaceSlot(&reader, slot)
		yielder.Advance(100)
	}
	built.adjustTopTerms()
	return built
}
