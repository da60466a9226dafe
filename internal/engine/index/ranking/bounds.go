package ranking

import (
	"math"
	"sync/atomic"

	"github.com/feeddb/feeddb/internal/engine/index/entity"
)

// An entry's bound is the score of an entry of a better rank, so that most counter updates stay
// within it. Slack that is defined by rank costs a search the same share of extra candidates under
// any distribution of scores, and is zero within a large group of tied scores.
const (
	// The bound of rank r is the score at rank r*factor, where factor falls from topRankFactor at
	// the best rank, which most searches read, to bottomRankFactor at the worst.
	topRankFactor    = 0.97
	bottomRankFactor = 0.25
	// bottomRateFactor replaces bottomRankFactor for a rate. Rates span few score units, so boosts make searches
	// read far down the ranking, and increments of the divisor need no slack.
	bottomRateFactor = 0.75
	// maxSlack limits the slack in score, for filters that correlate with it, such as a time window.
	maxSlack = 2.0
)

// computeMargin returns a distance from bound that exceeds the rounding errors of a score.
// An entity that rises within its slack stays this far below the bound, so it never ties with it.
func computeMargin(bound float64) float64 { return 1e-6 + math.Abs(bound)*0x1p-48 }

// assignBounds sets the bounds of the segment that holds entries[start:end].
func (r *Ranking) assignBounds(output *Segment, entries []buildEntry, start, end int) {
	stepCount := findStep(uint32(end-start-1)) + 1
	output.bounds, output.untiedBounds = make([]float64, stepCount), make([]float64, stepCount)
	output.scores = make([]float64, stepCount)
	firstUntied, previousBound := start, math.Inf(1)
	bottomFactor := bottomRankFactor
	if r.Profile.HasDivisor() {
		bottomFactor = bottomRateFactor
	}
	for step := range stepCount {
		rank := start + findStepStart(step)
		bound := entries[rank].score()
		output.scores[step] = bound
		if r.largestIncrement > 0 {
			depth := float64(rank) / float64(len(entries))
			factor := 1 / (1/topRankFactor + (1/bottomFactor-1/topRankFactor)*depth*depth)
			bound = min(entries[int(float64(rank)*factor)].score(), bound+maxSlack, previousBound)
		}
		for firstUntied = max(firstUntied, rank); firstUntied < end && entries[firstUntied].score() == bound; {
			firstUntied++
		}
		output.bounds[step], output.untiedBounds[step], previousBound = bound, bound-computeMargin(bound), bound
		if firstUntied < end {
			output.untiedBounds[step] = max(output.untiedBounds[step], entries[firstUntied].score())
		}
	}
}

// computeMaxSum returns a sum up to which a row stays below bound.
func (r *Ranking) computeMaxSum(bound float64, row *entity.Row) float64 {
	logarithm := bound - 2*computeMargin(bound) - r.Score(0, row)
	if r.isLogarithmic {
		return logarithm
	}
	return math.Exp2(logarithm) - 1
}

// While a build replaces an entry, the slot's sum limit must hold for the old and the new bound.
// So limits that fall are stored before the new segment is published, and limits that rise after.

// exchangeSumLimit stores limit if the entry of slot in output is current, and the limit
// thereby moves in the given direction.
func (r *Ranking) exchangeSumLimit(output *Segment, slot entity.Slot, limit sumLimit, isRaise bool) bool {
	current := r.loadPlacement(slot)
	next := newPlacement(current.sequence(), limit)
	isChange := current.sequence().Generation() <= output.Generation && next != current
	return isChange && r.isHigherSumLimit(limit, current.sumLimit()) == isRaise &&
		atomic.CompareAndSwapUint64(r.placements.Word(slot), uint64(current), uint64(next))
}

// lowerSumLimits stores the limits that fall. A writer stores its counters and then loads the limit;
// this stores the limit and then loads the counters, so one of the two notices an exceeded bound.
func (r *Ranking) lowerSumLimits(part *buildPart) (needsFlush bool) {
	var row entity.Row
	r.forEachBatch(part.entries, &row, func(layout *entity.Layout, start int, batch []buildEntry) {
		for index, entry := range batch {
			limit := part.sumLimits.Items[start+index]
			if !r.exchangeSumLimit(part.output, entry.slot(), limit, false) || !layout.ReadRow(entry.slot(), &row) {
				continue
			}
			reference := part.output.Bound(uint32(start+index)) - r.Score(0, &row) // Only a logarithmic limit depends on it.
			if sum := r.Sum(row.Words); !r.isWithinSumLimit(limit, sum, reference) && r.Score(sum, &row) > entry.score() {
				needsFlush = r.reinsert(r.store.Record(row.Record).ID()) || needsFlush
			}
		}
	})
	return needsFlush
}

func (r *Ranking) raiseSumLimits(part *buildPart) {
	r.forEachBatch(part.entries, new(entity.Row), func(_ *entity.Layout, start int, batch []buildEntry) {
		for index := range batch {
			r.exchangeSumLimit(part.output, batch[index].slot(), part.sumLimits.Items[start+index], true)
		}
	})
}

// reinsert gives a new entry to an entity that outgrew its new bound during a build.
func (r *Ranking) reinsert(id []byte) (needsFlush bool) {
	handle := r.store.Lock(id)
	defer handle.Unlock()
	var row entity.Row
	layout := r.store.Layout()
	layout.ResizeRow(&row)
	if !handle.Exists || !layout.ReadRow(handle.Slot, &row) {
		return false
	}
	change := Change{Layout: layout, Slot: handle.Slot, Row: row}
	return r.appendEntry(&change, r.addHeadroom(r.Sum(row.Words), row.Words), risingFlag)
}
