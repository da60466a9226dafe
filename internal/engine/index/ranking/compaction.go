package ranking

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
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
	// maxCompactionOutputs bounds the memory that a compaction needs beside its inputs.
	maxCompactionOutputs = 4
	// maxUnpostponedWeight is the largest compaction that PostponeCompactions allows.
	maxUnpostponedWeight = 1 << 17
	// maxWaitingSegments is the number of compactable segments at which flushes, and so writers, wait for a compaction.
	maxWaitingSegments = 64
	// A segment is rebuilt if more than maxOutdatedSamples of sampleCount random entries are outdated.
	sampleCount        = 128
	maxOutdatedSamples = 48
)

// Maintain starts the compactions that no flush triggers. The owner calls it a few times a second.
func (r *Ranking) Maintain() {
	epoch := r.store.Epochs.Enter()
	if segments := r.View().Segments; len(segments) > 0 {
		r.sampleOutdatedEntries(segments[rand.IntN(len(segments))])
	}
	r.store.Epochs.Exit(epoch)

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
			r.runCompaction(inputs, weight)
			return
		}
		go func() {
			r.runCompaction(inputs, weight)
			r.startCompactions(busyCompactionRatio)
		}()
	}
}

func (r *Ranking) runCompaction(inputs []*Segment, weight int) {
	defer r.builds.Done()
	r.compactSegments(inputs, weight)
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
	var compactable, rebuildCandidates []*Segment
	for _, segment := range r.View().Segments {
		// The later segments of a build are full and hold low scores, so compacting them gains nothing.
		if !segment.isBusy && segment.isFirst() {
			compactable = append(compactable, segment)
		}
		if !segment.isBusy && segment.needsRebuild() {
			rebuildCandidates = append(rebuildCandidates, segment)
		}
	}
	slices.SortFunc(compactable, func(a, b *Segment) int { return cmp.Compare(a.weight, b.weight) })

	// Concurrent compactions differ in size, so there are few of them, and none delays a much smaller one.
	weightLimit := maxCompactionOutputs * r.group.maxSegmentWeight
	if len(r.compactionWeights) > 0 {
		weightLimit = slices.Min(r.compactionWeights) / 4
	}
	if until := r.postponedUntil.Load(); until != nil && time.Now().Before(*until) {
		weightLimit = min(weightLimit, maxUnpostponedWeight)
	}
	inputs = r.chooseCompaction(compactable, ratio, weightLimit)
	if inputs == nil && len(compactable) > maxWaitingSegments {
		inputs, isBehind = r.chooseCompaction(compactable, ratio, maxWaitingSegments*compactable[maxWaitingSegments/2].weight), true
	}
	if inputs == nil && len(rebuildCandidates) > 0 && rebuildCandidates[0].weight <= weightLimit {
		inputs, isBehind = rebuildCandidates[:1], false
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
func (r *Ranking) chooseCompaction(segments []*Segment, ratio float64, weightLimit int) (inputs []*Segment) {
	weight, searchCost := 0, int64(0)
	for index, largest := range segments {
		weight += largest.weight
		if weight > weightLimit {
			break
		}
		searchCost += largest.outdatedCost.Load()
		isLargeEnough := float64(weight) >= min(ratio*float64(largest.weight), float64((maxCompactionOutputs-1)*r.group.maxSegmentWeight))
		if index > 0 && (isLargeEnough || searchCost >= int64(weight)*buildNanoseconds) {
			inputs = segments[:index+1]
		}
		searchCost += largest.visitCost.Load() // The visits of the largest input remain after a compaction.
	}
	return inputs
}
