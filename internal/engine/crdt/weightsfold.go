package crdt

import (
	"cmp"
	"time"

	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/weights"
)

// ReclaimField is Reclaim for the record of any field. It also folds the writes of a weights field that precede expiredBy.
func (s Set) ReclaimField(buffer []byte, field *schema.Field, horizon, expiredBy int64) (remaining Set, droppedCount int, err error) {
	remaining, droppedCount, err = s.Reclaim(buffer, field.TTL, horizon, expiredBy)
	if err != nil || field.Type != schema.TypeWeights {
		return remaining, droppedCount, err
	}
	remaining, foldedCount, err := remaining.foldWeights(field.HalfLife, expiredBy)
	return remaining, droppedCount + foldedCount, err
}

// findSettledEnd returns the Unix millisecond before which the stamps of a weights field are final, and no copy of
// their ops can arrive. An op_id may be later than its op's stamp, and a copy may arrive until the horizon has passed that too.
func (s Set) findSettledEnd(horizon int64) (end int64, err error) {
	end = horizon
	err = s.visitWrites(func(write weights.Write, stamp Stamp) error {
		if write.GetOpIDTime() >= horizon {
			end = min(end, stamp.Timestamp.UnixMilli())
		}
		return nil
	})
	return end, err
}

// foldWeights replaces the settled writes with their base and one summary. It returns s if that would save nothing.
func (s Set) foldWeights(halfLife time.Duration, horizon int64) (folded Set, foldedCount int, err error) {
	reader := AcquireWeightsReader()
	defer reader.Release()
	end, err := s.findSettledEnd(horizon)
	if err = cmp.Or(err, reader.sumIncrements(s, halfLife, end)); err != nil {
		return s, 0, err
	}
	var writer setWriter
	cursor := s.NewCursor()
	for cursor.Next() {
		write := weights.Write(cursor.Value)
		switch {
		case cursor.Removed || cursor.Stamp.Timestamp.UnixMilli() >= end:
			writer.appendElement(&cursor.Element)
		case write.Kind() == weights.KindSummary:
		case !write.IsAdditive() && cursor.Stamp == reader.base.Stamp && write.HasKeys():
			writer.appendElement(&cursor.Element)
		default:
			foldedCount++
		}
		reader.yielder.Advance(16)
	}
	isSummaryCancelled := reader.latestTime < 0 && len(writer.set) < len(s)
	if foldedCount == 0 && !isSummaryCancelled || cursor.Err() != nil {
		return s, 0, cursor.Err()
	}
	if reader.latestTime < 0 {
		return writer.set, max(foldedCount, 1), nil
	}
	folded, err = writer.set.MergeElements(nil, []Element{NewElement(reader.encodeSummary(), reader.latestStamp, false)})
	return folded, foldedCount, err
}

// encodeSummary leaves out each key whose sum is the anchor. Every later anchor is at least as high, so such a key has no effect.
func (r *WeightsReader) encodeSummary() weights.Write {
	summary, anchor := weights.AppendHeader(nil, weights.KindSummary, r.latestTime), r.computeAnchor()
	for index, record := range r.sums.records {
		if record.sum.Merge(anchor); record.sum != anchor {
			summary = summary.AppendSum(r.entries[index].Key, record.sum)
		}
		r.yielder.Advance(4)
	}
	return summary
}
