package ranking

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/base/concurrency"
)

const (
	// The smallest segments are compacted once they weigh a multiple of the largest among them.
	// The multiple is high while entries arrive, which bounds how often an entity is indexed again.
	busyCompactionRatio = 16.0
	idleCompactionRatio = 1.5
	// maxIdleEntries is the number of new entries between two calls of Maintain from which a ranking is busy.
	maxIdleEntries = 8
	// buildNanoseconds is the cost of indexing one unit of weight. Segments are also compacted once
	// searches have lost as much time to them as the compaction takes.
	buildNanoseconds = 1500
	// maxUnpostponedWeight is the largest compaction that PostponeCompactions allows.
	maxUnpostponedWeight = 1 << 17
	// maxWaitingSegments is the number of compactable segments at which flushes, and so writers, wait for a compaction.
	maxWaitingSegments = 64
	// A segment is rebuilt if more than maxOutdatedSamples of sampleCount random entries are outdated.
	sampleCount        = 128
	maxOutdatedSamples = 48
)

// compactionThrottle limits a compaction to about a quarter of a core, and to less while other work needs its processor.
// A router that needs over one of its two cores would otherwise fall behind. The nodes of a region see the same searches and
// equal shares of the writes, so their compactions fall due together, and would fill any core that several of them share.
var compactionThrottle = func() *concurrency.Throttle {
	throttle := concurrency.NewThrottle(300*time.Microsecond, time.Millisecond)
	throttle.ContendedPause = 3 * time.Millisecond
	return throttle
}()

// canPace reports whether compactionThrottle applies. An import has no searches to protect, and a large compaction would take hours.
func (r *Ranking) canPace(weight int) bool {
	isSearched := r.searchedGeneration.Load()+1 >= uint64(r.View().Generation)
	return isSearched && weight <= maxFirstWeight
}

// Maintain starts the compactions that no flush triggers. The owner calls it a few times a second.
func (r *Ranking) Maintain() {
	epoch := r.store.Epochs.Enter()
	if segments := r.View().Segments; len(segments) > 0 {
		r.sampleOutdatedEntries(segments[rand.IntN(len(segments))])
	}
	r.store.Epochs.Exit(epoch)
	r.maintainListedFilters()

	if r.maintainMemtables() {
		r.startCompactions(idleCompactionRatio)
	} else {
		r.startCompactions(busyCompactionRatio)
	}
}

// sampleOutdatedEntries makes a segment that wastes much memory due for a rebuild.
func (r *Ranking) sampleOutdatedEntries(segment *Segment) {
	layout, outdatedCount := r.store.Layout(), 0
	for range sampleCount {
		if slot := segment.Slot(rand.Uint32N(uint32(segment.Len()))); r.LoadGeneration(slot) > segment.Generation || layout.LoadReference(slot) == 0 {
			outdatedCount++
		}
	}
	if outdatedCount > maxOutdatedSamples {
		segment.AddOutdatedCost(segment.weight * buildNanoseconds)
	}
}

// PostponeCompactions holds back large compactions until the given time, unless too many segments wait.
func (r *Ranking) PostponeCompactions(until time.Time) { r.postponedUntil.Store(&until) }

// startCompactions starts the compactions that are due. If compactions have fallen behind, it runs one itself.
func (r *Ranking) startCompactions(ratio float64) {
	for {
		inputs, weight, isBehind := r.claimCompaction(ratio)
		if inputs == nil {
			return
		}
		if isBehind {
			r.runCompaction(inputs, weight, true)
			return
		}
		go func() {
			r.runCompaction(inputs, weight, false)
			r.startCompactions(busyCompactionRatio)
		}()
	}
}

func (r *Ranking) runCompaction(inputs []*Segment, weight int, isBehind bool) {
	defer r.builds.Done()
	r.compactSegments(inputs, weight, isBehind)
	r.store.Epochs.Collect()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := slices.Index(r.compactionWeights, weight)
	r.compactionWeights = slices.Delete(r.compactionWeights, index, index+1)
}

// claimCompaction reserves the inputs of the next compaction, which the caller passes to runCompaction.
func (r *Ranking) claimCompaction(ratio float64) (inputs []*Segment, weight int, isBehind bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed.Load() {
		return nil, 0, false
	}
	var compactable, later, rebuildCandidates []*Segment
	for _, segment := range r.View().Segments {
		switch {
		case segment.isBusy:
			continue
		case segment.isFirst():
			compactable = append(compactable, segment)
		default:
			later = append(later, segment)
		}
		lacksTerms := r.group.hasOtherFuzzyFields(segment) || (segment.LacksWords && r.NeedsWords())
		if lacksTerms {
			rebuildCandidates = slices.Insert(rebuildCandidates, 0, segment)
		} else if segment.needsRebuild() {
			rebuildCandidates = append(rebuildCandidates, segment)
		}
	}
	compareWeights := func(a, b *Segment) int { return cmp.Compare(a.weight, b.weight) }
	slices.SortFunc(compactable, compareWeights)
	slices.SortFunc(later, compareWeights)

	// Concurrent compactions differ in size, so there are few of them, and none delays a much smaller one.
	weightLimit := r.group.maxCompactionWeight
	if len(r.compactionWeights) > 0 {
		weightLimit = slices.Min(r.compactionWeights) / 4
	}
	if until := r.postponedUntil.Load(); until != nil && time.Now().Before(*until) {
		weightLimit = min(weightLimit, maxUnpostponedWeight)
	}
	fullWeight := r.group.maxCompactionWeight * 3 / 4
	inputs = chooseCompaction(compactable, ratio, fullWeight, weightLimit)
	if inputs == nil && len(compactable) > maxWaitingSegments {
		inputs, isBehind = chooseCompaction(compactable, ratio, fullWeight, maxWaitingSegments*compactable[maxWaitingSegments/2].weight), true
	}
	// A segment that was saved under a higher memory limit can exceed maxCompactionWeight. Queries wait for its fuzzy fields, so it gets them anyway.
	isRequired := len(rebuildCandidates) > 0 && len(r.compactionWeights) == 0 && r.group.hasOtherFuzzyFields(rebuildCandidates[0])
	fitsWeightLimit := len(rebuildCandidates) > 0 && rebuildCandidates[0].weight <= weightLimit
	if inputs == nil && (fitsWeightLimit || isRequired) {
		inputs, isBehind = rebuildCandidates[:1], false
	}
	if inputs == nil {
		// The later segments of builds hold low scores. Only searches of rare terms open them, so only those pay for merging them.
		inputs, isBehind = chooseCompaction(later, math.Inf(1), math.MaxInt, min(weightLimit, r.group.maxSegmentWeight-1)), false
	}
	if inputs == nil {
		return nil, 0, false
	}
	for _, input := range inputs {
		input.isBusy = true
		weight += input.weight
	}
	r.compactionWeights = append(r.compactionWeights, weight)
	r.builds.Add(1)
	return inputs, weight, isBehind
}

// chooseCompaction returns the longest prefix of segments, which ascend in weight, that is worth compacting, or nil.
// One is if it weighs fullWeight or ratio times its largest segment, or if searches have lost as much time to it as it takes.
func chooseCompaction(segments []*Segment, ratio float64, fullWeight, weightLimit int) (inputs []*Segment) {
	weight, searchCost := 0, int64(0)
	for index, largest := range segments {
		weight += largest.weight
		if weight > weightLimit {
			break
		}
		searchCost += largest.outdatedCost.Load()
		isLargeEnough := float64(weight) >= min(ratio*float64(largest.weight), float64(fullWeight))
		if index > 0 && (isLargeEnough || searchCost >= int64(weight)*buildNanoseconds) {
			inputs = segments[:index+1]
		}
		searchCost += largest.visitCost.Load() // The visits of the largest input remain after a compaction.
	}
	return inputs
}
