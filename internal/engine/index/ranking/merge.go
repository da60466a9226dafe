package ranking

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// The smallest segments are merged once they weigh a multiple of the largest among them.
	// The multiple is high while entries arrive, which bounds how often an entity is indexed again.
	busyMergeRatio = 16.0
	idleMergeRatio = 1.5
	// maxIdleEntries is the number of new entries between two calls of Maintain from which a ranking is busy.
	maxIdleEntries = 8
	// buildNanoseconds is the cost of indexing one unit of weight. Segments are also merged once
	// searches have lost as much time to them as the merge takes.
	buildNanoseconds = 1500
	// maxMergeOutputs bounds the memory that a merge needs beside its inputs.
	maxMergeOutputs = 4
	// maxUnpostponedWeight is the largest merge that PostponeMerges allows.
	maxUnpostponedWeight = 1 << 17
	// maxWaitingSegments is the number of mergeable segments at which flushes, and so writers, wait for a merge.
	maxWaitingSegments = 64
	// A segment is rebuilt if more than maxOutdatedSamples of sampleCount random entries are outdated.
	sampleCount        = 128
	maxOutdatedSamples = 48
)

// Maintain starts the merges that no flush triggers. The owner calls it a few times a second.
func (r *Ranking) Maintain() {
	epoch := r.store.Epochs.Enter()
	if segments := r.View().Segments; len(segments) > 0 {
		r.sampleOutdatedEntries(segments[rand.IntN(len(segments))])
	}
	r.store.Epochs.Exit(epoch)

	if r.maintainMemtables() {
		r.startMerges(idleMergeRatio)
	} else {
		r.startMerges(busyMergeRatio)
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

// PostponeMerges holds back large merges until the given time, unless too many segments wait.
func (r *Ranking) PostponeMerges(until time.Time) { r.postponedUntil.Store(&until) }

// startMerges starts the merges that are due. If merges have fallen behind, it runs one itself.
func (r *Ranking) startMerges(ratio float64) {
	for {
		inputs, weight, isBehind := r.claimMerge(ratio)
		if inputs == nil {
			return
		}
		if isBehind {
			r.runMerge(inputs, weight)
			return
		}
		go func() {
			r.runMerge(inputs, weight)
			r.startMerges(busyMergeRatio)
		}()
	}
}

func (r *Ranking) runMerge(inputs []*Segment, weight int) {
	defer r.builds.Done()
	r.mergeSegments(inputs, weight)
	r.store.Epochs.Collect()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	index := slices.Index(r.mergeWeights, weight)
	r.mergeWeights = slices.Delete(r.mergeWeights, index, index+1)
}

// claimMerge reserves the inputs of the next merge, which the caller passes to runMerge.
func (r *Ranking) claimMerge(ratio float64) (inputs []*Segment, weight int, isBehind bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed.Load() {
		return nil, 0, false
	}
	var mergeable, rebuildCandidates []*Segment
	for _, segment := range r.View().Segments {
		// The later segments of a build are full and hold low scores, so merging them gains nothing.
		if !segment.isBusy && segment.isFirst() {
			mergeable = append(mergeable, segment)
		}
		if !segment.isBusy && segment.needsRebuild() {
			rebuildCandidates = append(rebuildCandidates, segment)
		}
	}
	slices.SortFunc(mergeable, func(a, b *Segment) int { return cmp.Compare(a.weight, b.weight) })

	// Concurrent merges differ in size, so there are few of them, and none delays a much smaller one.
	weightLimit := maxMergeOutputs * r.group.maxSegmentWeight
	if len(r.mergeWeights) > 0 {
		weightLimit = slices.Min(r.mergeWeights) / 4
	}
	if until := r.postponedUntil.Load(); until != nil && time.Now().Before(*until) {
		weightLimit = min(weightLimit, maxUnpostponedWeight)
	}
	inputs = r.chooseMerge(mergeable, ratio, weightLimit)
	if inputs == nil && len(mergeable) > maxWaitingSegments {
		inputs, isBehind = r.chooseMerge(mergeable, ratio, maxWaitingSegments*mergeable[maxWaitingSegments/2].weight), true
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
	r.mergeWeights = append(r.mergeWeights, weight)
	r.builds.Add(1)
	return inputs, weight, isBehind
}

// chooseMerge returns the longest prefix of segments, which ascend in weight, that is worth merging, or nil.
func (r *Ranking) chooseMerge(segments []*Segment, ratio float64, weightLimit int) (inputs []*Segment) {
	weight, searchCost := 0, int64(0)
	for index, largest := range segments {
		weight += largest.weight
		if weight > weightLimit {
			break
		}
		searchCost += largest.outdatedCost.Load()
		isLargeEnough := float64(weight) >= min(ratio*float64(largest.weight), float64((maxMergeOutputs-1)*r.group.maxSegmentWeight))
		if index > 0 && (isLargeEnough || searchCost >= int64(weight)*buildNanoseconds) {
			inputs = segments[:index+1]
		}
		searchCost += largest.visitCost.Load() // The visits of the largest input remain after a merge.
	}
	return inputs
}
