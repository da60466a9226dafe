package workload

import (
	"math"
	"time"
)

// This file holds the writes that move items to the top of the feeds. Their increments are
// aggregated, with amounts that make the ranking change at the same speed at any op rate.

const (
	// TrendPeriod is the lifetime of one trend of DrawTrendOp.
	TrendPeriod = 3 * time.Second
	// ViralPeriod is the time in which DrawViralOp gives an upload about as many views as the most viewed item.
	ViralPeriod = 5 * time.Second
)

// getPeakViewCount returns the initial views of the most viewed item, up to a limit that keeps
// every counter within the checker's 32 bits.
func (w *Workload) getPeakViewCount() float64 { return float64(min(2*w.ItemCount, 20_000_000)) }

// DrawTrendOp returns the next of opRate ops a second. A quarter add views to the up to 2,000
// recent items of the current trend, by Zipf's law. A quarter add enough hides to those of the
// previous trend to outweigh their views. The rest are standard.
func (w *Workload) DrawTrendOp(random *Random, now time.Time, opRate float64) Op {
	period := uint64((now.UnixMilli()-w.epochMs)/TrendPeriod.Milliseconds()) + 1
	recentCount := uint32(w.ItemCount / dayCount)
	trendSize := min(2000, recentCount/4)
	meanViewCount := w.getPeakViewCount() / 20
	amount := meanViewCount * min(1, float64(trendSize)/(opRate/4*TrendPeriod.Seconds()))
	var kind OpKind
	switch random.Uint32N(4) {
	case 0:
		kind = OpView
	case 1:
		kind, period, amount = OpHideCount, period-1, 3*amount/-hideWeight
	default:
		return w.DrawOp(random, now)
	}
	member := w.deriveRandom(purposeTrendMember, period<<16|uint64(newZipf(trendSize).drawRank(random)))
	op := NewIncrementOp(random, kind, uint32(w.ItemCount)-1-member.Uint32N(recentCount), now)
	op.Amount = uint32(math.Ceil(amount))
	return op
}

// DrawViralOp returns the next of opRate ops a second. A tenth add views to item, whose total
// grows exponentially for ViralPeriod after uploadTime. The rest are standard.
func (w *Workload) DrawViralOp(random *Random, now time.Time, opRate float64, item uint32, uploadTime time.Time) Op {
	progress := now.Sub(uploadTime).Seconds() / ViralPeriod.Seconds()
	if progress > 1 || random.Uint32N(10) != 0 {
		return w.DrawOp(random, now)
	}
	peakViewCount := w.getPeakViewCount()
	viewRate := math.Pow(peakViewCount, progress) * math.Log(peakViewCount) / ViralPeriod.Seconds()
	op := NewIncrementOp(random, OpView, item, now)
	op.Amount = uint32(math.Ceil(viewRate / (opRate / 10)))
	return op
}
