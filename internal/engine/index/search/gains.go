package search

import (
	"math"

	"github.com/feeddb/feeddb/internal/engine/index/ranking"
)

const (
	// Gains beyond the highest become e times rarer every tailDeviations standard deviations of the weighted cosines.
	// That holds for normally distributed cosines at 3 standard deviations, and overestimates the higher ones.
	tailDeviations = 0.3
	// unseenCount is the number of entities read so far that are assumed to have such a gain, although none has.
	unseenCount = 0.3
	// unseenSteps is the number of those steps that an estimate covers.
	unseenSteps = 8
)

// gainSample estimates how many hits the entities that a search has not read would add.
//
// An entity's gain is its score minus its base score. Every entity read so far whose gain would lift an unread one into the
// result is itself a hit, because its base score is higher. So the hits are an unbiased sample of the gains that matter, whatever the
// filters, and each stands for the unread ranks that its gain would lift, divided by the ranks read. Gains beyond the
// highest so far matter where very many ranks are unread.
type gainSample struct {
	gains     []float64 // Of the hits.
	minScore  float64   // Of a hit.
	maxGain   float64   // No entity has more.
	deviation float64   // Of the weighted cosines.
}

// estimateLoss returns the expected number of hits among the entities with base scores up to unreadBound. It may stop counting
// above limit. countRanks returns the number of those from a base score on, as a multiple of the ranks read.
func (g *gainSample) estimateLoss(unreadBound, limit float64, countRanks func(minBase float64) float64) (loss float64) {
	highestGain := math.Inf(-1)
	for _, gain := range g.gains {
		if highestGain = max(highestGain, gain); unreadBound+gain >= g.minScore && loss <= limit {
			loss += countRanks(g.minScore - gain)
		}
	}
	step := tailDeviations * g.deviation
	gain, share := highestGain+step/2, unseenCount*(1-1/math.E)
	for range unseenSteps {
		if minBase := g.minScore - min(gain, g.maxGain); minBase <= unreadBound && loss <= limit {
			loss += share * countRanks(minBase)
		}
		gain, share = gain+step, share/math.E
	}
	return loss
}

// extrapolateRanks returns the countRanks of the entities that a top tier lacks, whose base scores are at most tailBound.
// Their number grows below that as the tier's own does just above it. Many may tie with the tier's last ones.
func extrapolateRanks(view *ranking.View, tailBound float64, readCount int) func(minBase float64) float64 {
	const measuredRange, tiedRange, tiedFactor, minGrowth = 2, 0.1, 1000, 1.5
	heldCount := float64(view.CountScoresFrom(tailBound))
	heldShare := heldCount / float64(max(readCount, 1))
	if hasTies := float64(view.CountScoresFrom(tailBound+tiedRange)) < heldCount*3/4; hasTies || readCount < minReadCount/2 {
		return func(float64) float64 { return tiedFactor * max(heldShare, 1) }
	}
	growth := max(math.Pow(heldCount/float64(max(view.CountScoresFrom(tailBound+measuredRange), 1)), 1.0/measuredRange), minGrowth)
	return func(minBase float64) float64 { return heldShare * (math.Pow(growth, tailBound-minBase) - 1) }
}

// rankCounts caches View.CountScoresFrom for scores that are rounded to a sixteenth. The checks of one search ask for the same ones.
type rankCounts struct {
	knownMask      uint64
	scores, counts [64]float64
}

func (c *rankCounts) countFrom(view *ranking.View, minScore float64) float64 {
	sixteenths := math.Floor(16 * minScore)
	index := uint64(int64(sixteenths)) % uint64(len(c.scores))
	if c.knownMask>>index&1 == 0 || c.scores[index] != sixteenths {
		c.knownMask, c.scores[index], c.counts[index] = c.knownMask|1<<index, sixteenths, float64(view.CountScoresFrom(sixteenths/16))
	}
	return c.counts[index]
}
