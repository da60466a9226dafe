package workload

import "time"

// This file holds the data set of Config.HasRealViewers, and the writes of its scenario and of a lagging queue.

const (
	// There are fewer viewers than in the standard data set, so that both have about as many elements.
	itemsPerRealViewer = 250
	// These give a mean of 2,500.
	medianRealSeenCount, maxRealSeenCount = 1575, 15_000
	// MeanRealViewerElementCount is the mean size of a real viewer's three sets together, from 600,000 items on.
	MeanRealViewerElementCount = 2700
	// seenImportOpCount is the number of ops that load one seen set. Stored elements share a stamp with an
	// adjacent one of the same op, so a single op would give a third of the size that single views give.
	seenImportOpCount = 16

	viewPermille = 770
	// RealViewerOpsPerQuery counts the standard ops and one add for each view among them.
	RealViewerOpsPerQuery = OpsPerQuery * (1000 + viewPermille) / 1000.0

	// MaxQueueLag is the highest age of an op id of DrawLaggingOp.
	MaxQueueLag = 6 * time.Hour
)

// AppendLoadOps appends the ops that load what op writes.
func (w *Workload) AppendLoadOps(ops []Op, op Op) []Op {
	if op.Kind != OpCreateViewer || !w.HasRealViewers {
		return append(ops, op)
	}
	seen, random := op.Lists.Seen, w.deriveRandom(purposeSeenImport, uint64(op.Entity))
	op.Lists = &ViewerLists{Follows: op.Lists.Follows, Hidden: op.Lists.Hidden}
	ops = append(ops, op)
	for index := range seenImportOpCount {
		if part := seen[index*len(seen)/seenImportOpCount : (index+1)*len(seen)/seenImportOpCount]; len(part) > 0 {
			ops = append(ops, Op{Kind: OpImportSeen, Entity: op.Entity, ID: drawOpID(&random, w.Epoch), Lists: &ViewerLists{Seen: part}})
		}
	}
	return ops
}

// DrawRealViewerOp returns the next op of the standard mix extended by as many adds to seen as it has views.
// Those have op ids, as the Go and Python clients send them.
func (w *Workload) DrawRealViewerOp(random *Random, now time.Time) Op {
	if random.Uint32N(1000+viewPermille) >= viewPermille {
		return w.DrawOp(random, now)
	}
	return Op{Kind: OpAddSeen, Entity: w.DrawViewer(random, Partition{}), Element: w.DrawPopularItem(random, now), ID: drawOpID(random, now)}
}

// DrawLaggingOp is DrawOp with the times of op ids uniform over the last MaxQueueLag.
func (w *Workload) DrawLaggingOp(random *Random, now time.Time) Op {
	op := w.DrawOp(random, now)
	if op.HasID() {
		op.ID = drawOpID(random, now.Add(-time.Duration(random.Float64()*float64(MaxQueueLag))))
	}
	return op
}
