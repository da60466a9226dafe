package ranking

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/index/entity"
	"github.com/feeddb/feeddb/internal/engine/index/segment"
)

const (
	maxListedFilters = 8
	// A filter is dropped after maxIdleCount calls of Maintain without a search.
	maxIdleCount = 600
	// Another filter may replace it after minUnlistedIdleCount, or after minListedIdleCount if it has lists.
	minUnlistedIdleCount, minListedIdleCount = 3, 60
	// listedRankNanoseconds is the time that searches must lose for each rank of a segment before it gets a list. It is half of the cost.
	listedRankNanoseconds = 20
	// refreshCostFactor makes the replacement of a list rarer than its first build.
	refreshCostFactor = 16
)

// ListedFilter is a set of filters that segments have no posting lists for, and that searches repeat: ranges of counters, exists and any.
// Such filters are tested row by row, which is slow where the best entities fail them. Once searches have lost enough
// time to that, the rows of a segment are tested once in the background, and those that pass become one more list.
//
// Invariant: a list has every current entry of its segment whose entity passes the filters. Other fields change only by a
// replacement, which appends an entry. A counter does not, so Update also appends one if a counter enters one of ranges.
// An entity that stops passing stays in the list, and searches still test each row.
type ListedFilter struct {
	Key    string // The searcher's encoding of the filters.
	ranges []CounterRange

	lists                      atomic.Pointer[map[*Segment]filterList] // Nil until writers watch ranges.
	lostNanoseconds, idleCount atomic.Int64
}

type filterList struct {
	segment.List // Count is 0 if no rank passes.
	buildNumber  int
}

// CounterRange holds the values from Minimum to Maximum of the counter at Position of a row.
type CounterRange struct {
	Position         int
	Minimum, Maximum int64
}

func (c *CounterRange) contains(words []uint64) bool {
	value := int64(words[c.Position])
	return c.Minimum <= value && value <= c.Maximum
}

// listedFilters is the part of a Ranking that holds its ListedFilters.
type listedFilters struct {
	filters       [maxListedFilters]atomic.Pointer[ListedFilter]
	watchedRanges atomic.Pointer[[]CounterRange] // Of all filters that have lists, or are about to.
	isBuilding    atomic.Bool
	mutex         sync.Mutex // Guards buildCount, and stores to filters, watchedRanges and ListedFilter.lists.
	buildCount    int
}

func (l *listedFilters) entersWatchedRange(previousWords, words []uint64) bool {
	ranges := l.watchedRanges.Load()
	return ranges != nil && slices.ContainsFunc(*ranges, func(watched CounterRange) bool {
		hasField := watched.Position < len(words) // The writer may have started before the field was added.
		return hasField && watched.contains(words) && !watched.contains(previousWords)
	})
}

// FindListedFilter returns the filter with key, or nil.
func (r *Ranking) FindListedFilter(key []byte) *ListedFilter {
	for index := range r.listed.filters {
		if filter := r.listed.filters[index].Load(); filter != nil && filter.Key == string(key) {
			if filter.idleCount.Load() != 0 {
				filter.idleCount.Store(0)
			}
			return filter
		}
	}
	return nil
}

// AddListedFilter starts to account for a filter, if there is room. ranges has all of its conditions on counters.
func (r *Ranking) AddListedFilter(key []byte, ranges []CounterRange) {
	l := &r.listed
	if !l.mutex.TryLock() { // The caller is a search.
		return
	}
	defer l.mutex.Unlock()
	if position := l.findVacancy(); position != nil && r.FindListedFilter(key) == nil {
		position.Store(&ListedFilter{Key: string(key), ranges: ranges})
		l.updateWatchedRanges()
	}
}

// findVacancy returns a free element of filters, or else one whose filter is idle, or nil.
func (l *listedFilters) findVacancy() (idle *atomic.Pointer[ListedFilter]) {
	for index := range l.filters {
		switch filter := l.filters[index].Load(); {
		case filter == nil:
			return &l.filters[index]
		case filter.lists.Load() == nil && filter.idleCount.Load() >= minUnlistedIdleCount:
			idle = &l.filters[index]
		case idle == nil && filter.idleCount.Load() >= minListedIdleCount:
			idle = &l.filters[index]
		}
	}
	return idle
}

// FindList returns a list that has all current entries of target that pass, if there is one. It may be empty.
func (f *ListedFilter) FindList(target *Segment) (_ segment.List, isFound bool) {
	var found filterList
	if lists := f.lists.Load(); lists != nil {
		found, isFound = (*lists)[target]
	}
	return found.List, isFound
}

// chooseSegment returns the smallest segment of view without a list, or else the one with the oldest list, and the lost time that pays for its build.
func (f *ListedFilter) chooseSegment(view *View) (chosen *Segment, nanoseconds int64) {
	var lists map[*Segment]filterList
	if loaded := f.lists.Load(); loaded != nil {
		lists = *loaded
	}
	for _, target := range view.Segments {
		isSmaller := chosen != nil && lists[target].buildNumber == lists[chosen].buildNumber && target.Len() < chosen.Len()
		if chosen == nil || isSmaller || lists[target].buildNumber < lists[chosen].buildNumber {
			chosen = target
		}
	}
	switch {
	case chosen == nil:
		return nil, 0
	case lists[chosen].buildNumber > 0:
		return chosen, refreshCostFactor * listedRankNanoseconds * int64(chosen.Len())
	default:
		return chosen, listedRankNanoseconds * int64(chosen.Len())
	}
}

// SlotFilter sets the element of passes for each of slots, within an epoch.
type SlotFilter func(slots []entity.Slot, passes []bool)

// AddFilterCost records time that a search has lost to the rows that filter rejected, and starts a build once that pays for one.
func (r *Ranking) AddFilterCost(filter *ListedFilter, nanoseconds int, newSlotFilter func(key string) SlotFilter) {
	_, cost := filter.chooseSegment(r.View())
	if filter.lostNanoseconds.Add(int64(nanoseconds)) < cost || !r.listed.isBuilding.CompareAndSwap(false, true) {
		return
	}
	r.RunInBackground(func() {
		defer r.listed.isBuilding.Store(false)
		r.watchRanges(filter)
		for test := newSlotFilter(filter.Key); r.buildNextList(filter, test); {
		}
	})
}

// watchRanges returns once every write either has changed its row, or applies the ranges of filter.
func (r *Ranking) watchRanges(filter *ListedFilter) {
	if filter.lists.Load() != nil {
		return
	}
	r.listed.mutex.Lock()
	filter.lists.Store(&map[*Segment]filterList{})
	r.listed.updateWatchedRanges()
	r.listed.mutex.Unlock()
	r.store.WaitForWriters()
}

func (l *listedFilters) updateWatchedRanges() {
	var ranges []CounterRange
	for index := range l.filters {
		if filter := l.filters[index].Load(); filter != nil && filter.lists.Load() != nil {
			ranges = append(ranges, filter.ranges...)
		}
	}
	l.watchedRanges.Store(&ranges)
}

// buildNextList reports whether the lost time has paid for a list.
func (r *Ranking) buildNextList(filter *ListedFilter, test SlotFilter) bool {
	defer r.store.Epochs.Exit(r.store.Epochs.Enter())
	target, cost := filter.chooseSegment(r.View())
	if target == nil || filter.lostNanoseconds.Load() < cost {
		return false
	}
	bitmap := make([]uint64, target.WordCount())
	var slots [64]entity.Slot
	var passes [len(slots)]bool
	var yielder concurrency.Yielder
	for word := range bitmap {
		count := min(len(slots), target.Len()-64*word)
		for offset := range count {
			slots[offset] = target.Slot(uint32(64*word + offset))
		}
		test(slots[:count], passes[:count])
		for offset, isMatch := range passes[:count] {
			if isMatch {
				bitmap[word] |= 1 << offset
			}
		}
		if yielder.Advance(8 * count); r.isClosed.Load() {
			return false
		}
	}
	list := segment.NewList(bitmap)
	r.listed.mutex.Lock()
	defer r.listed.mutex.Unlock()
	lists := maps.Clone(*filter.lists.Load())
	r.listed.buildCount++
	lists[target] = filterList{list, r.listed.buildCount}
	filter.lists.Store(&lists)
	filter.lostNanoseconds.Add(-cost)
	return true
}

// maintainListedFilters drops the unused filters, and the lists of replaced segments.
func (r *Ranking) maintainListedFilters() {
	l := &r.listed
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for index := range l.filters {
		filter := l.filters[index].Load()
		if filter == nil {
			continue
		}
		if lists := filter.lists.Load(); filter.idleCount.Add(1) > maxIdleCount {
			l.filters[index].Store(nil)
			l.updateWatchedRanges()
		} else if lists != nil {
			current := maps.Clone(*lists)
			maps.DeleteFunc(current, func(target *Segment, _ filterList) bool { return !slices.Contains(r.View().Segments, target) })
			filter.lists.Store(&current)
		}
	}
}
