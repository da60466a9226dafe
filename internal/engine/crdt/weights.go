package crdt

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/weights"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// A set of a weights field must cancel the increments of any number of keys, and free them. Subtracting them, as a
// counter's set does, would read the map at the origin and keep each key twice. So the field's record is a Set
// whose elements are its weights.Write values. The copies of an op are one element, which counts once and has the
// op's stamp. The map is derived from the elements:
//
//   - The latest set or initial value is the base. The increments that are not earlier than the latest set add to it.
//   - Each key is a decay.Sum with the precision of an increment of 1 at the time of the latest such increment. That drops
//     the keys that have decayed below its lowest digit, and depends on no clock.
//
// Behind the horizon no write can arrive or move, so foldWeights replaces the increments there with their sums.
// Invariant: folding never changes the map, whatever is merged later. journal/weights.md has the alternatives.

// WeightsEntry is one key of a weights field.
type WeightsEntry = weights.Entry[decay.Amount]

// WeightsReader derives the maps of weights fields in reused memory.
type WeightsReader struct {
	halfLife time.Duration
	// base is the latest set or initial value, and resetStamp that of the latest set.
	base       Element
	resetStamp Stamp
	// Of the increments that count. latestTime is -1 if there is none.
	latestTime  int64
	latestStamp Stamp
	// finalOps holds the Origin of each increment with a final stamp. Only a duplicate of it may have been applied so far.
	finalOps []stream.Origin

	sums    sumTable
	entries []WeightsEntry // By index in sums. The keys alias the Set.
	yielder concurrency.Yielder
}

var weightsReaderPool = sync.Pool{New: func() any { return new(WeightsReader) }}

// AcquireWeightsReader returns a reader, on which the caller calls Release.
func AcquireWeightsReader() *WeightsReader { return weightsReaderPool.Get().(*WeightsReader) }

// Release ends the use of the reader and of its results.
func (r *WeightsReader) Release() {
	const maxPooledKeys = 4096
	if cap(r.entries) <= maxPooledKeys {
		r.reset(0)
		weightsReaderPool.Put(r)
	}
}

func (r *WeightsReader) reset(halfLife time.Duration) {
	r.sums.reset()
	clear(r.entries)
	*r = WeightsReader{halfLife: halfLife, latestTime: -1, entries: r.entries[:0], sums: r.sums}
}

// ReadMap returns the keys of a weights field that are not 0, in no particular order.
// They alias set, and are valid until the reader's next use.
func (r *WeightsReader) ReadMap(set Set, halfLife time.Duration) ([]WeightsEntry, error) {
	err := r.sumIncrements(set, halfLife, math.MaxInt64)
	if err == nil && r.base.Value != nil {
		err = r.addNumbers(r.base.Value, r.base.Stamp)
	}
	anchor, nonzero := r.computeAnchor(), r.entries[:0]
	for index, entry := range r.entries {
		sum := &r.sums.records[index].sum
		sum.Merge(anchor)
		if entry.Value = sum.Round(); entry.Value != 0 {
			nonzero = append(nonzero, entry)
		}
		r.yielder.Advance(4)
	}
	return nonzero, err
}

// sumIncrements finds the base, and adds the increments that count, among the writes stamped before the Unix millisecond end.
func (r *WeightsReader) sumIncrements(set Set, halfLife time.Duration, end int64) error {
	r.reset(halfLife)
	err := set.visitWrites(func(write weights.Write, stamp Stamp) error {
		if write.IsAdditive() || stamp.Timestamp.UnixMilli() >= end {
			return nil
		}
		if stamp.isLaterOp(r.base.Stamp) {
			r.base = Element{Value: write, Stamp: stamp}
		}
		if write.Kind() == weights.KindSet && stamp.isLaterOp(r.resetStamp) {
			r.resetStamp = stamp
		}
		return nil
	})
	if err != nil {
		return err
	}
	return set.visitWrites(func(write weights.Write, stamp Stamp) error {
		if write.Kind() == weights.KindIncrement && !stamp.isProvisional() {
			r.finalOps = append(r.finalOps, stamp.Origin)
		}
		if !write.IsAdditive() || stamp.Timestamp.UnixMilli() >= end || r.resetStamp.isLaterOp(stamp) {
			return nil
		}
		r.latestTime = max(r.latestTime, write.GetTime(0))
		if stamp.After(r.latestStamp) {
			r.latestStamp = stamp
		}
		if write.Kind() == weights.KindSummary {
			r.reserveKeys(write)
			return write.VisitSums(func(key []byte, sum decay.Sum) { r.fetchSum(key).Merge(sum) })
		}
		return r.addNumbers(write, stamp)
	})
}

// isLaterOp is After, except that it is false for two stamps of one op.
func (s Stamp) isLaterOp(other Stamp) bool {
	return cmp.Or(cmp.Compare(s.Timestamp, other.Timestamp), cmp.Compare(s.Origin, other.Origin)) > 0
}

func (r *WeightsReader) addNumbers(write weights.Write, stamp Stamp) error {
	r.reserveKeys(write)
	factor := decay.NewFactor(write.GetTime(stamp.Timestamp.UnixMilli()), r.halfLife)
	return write.VisitNumbers(func(key []byte, number float64) { r.fetchSum(key).Add(factor.ToAmount(number)) })
}

// fetchSum returns the sum of key, which it adds if it is new.
func (r *WeightsReader) fetchSum(key []byte) *decay.Sum {
	r.yielder.Advance(8)
	sum, isNew := r.sums.fetchSum(key, func(index int) bool { return bytes.Equal(r.entries[index].Key, key) })
	if isNew {
		r.entries = append(r.entries, WeightsEntry{Key: key})
	}
	return sum
}

// reserveKeys makes room for the keys of a long write at once, and for a few more.
func (r *WeightsReader) reserveKeys(write weights.Write) {
	const minCountedBytes = 512
	if len(write) >= minCountedBytes {
		addedCount := max(write.CountKeys()*17/16-len(r.entries)/2, 0) // Many may be present.
		r.sums.reserve(addedCount)
		r.entries = slices.Grow(r.entries, addedCount)
	}
}

func (r *WeightsReader) computeAnchor() decay.Sum {
	if r.latestTime < 0 {
		return decay.Sum{}
	}
	return decay.NewFactor(r.latestTime, r.halfLife).ComputeAnchor()
}

// visitWrites calls visit for each write in the record of a weights field, until that fails.
func (s Set) visitWrites(visit func(write weights.Write, stamp Stamp) error) error {
	var stamp Stamp
	for len(s) > 0 {
		header, start, end := stamp.decodeElement(s)
		if end == 0 {
			return newTruncatedError(s)
		}
		write, isRemoved := weights.Write(s[start:end]), header&1 != 0
		s = s[end:]
		if isRemoved {
			continue
		}
		if !write.HasHeader() {
			return fmt.Errorf("%w: a weights field has the element %.32x", codec.ErrMalformed, write)
		}
		if err := visit(write, stamp); err != nil {
			return err
		}
	}
	return nil
}

// countCancelledBytes returns about the size of the writes in the record of a weights field that precede its latest set.
func (s Set) countCancelledBytes() (sizeBytes int) {
	var resetStamp Stamp
	_ = s.visitWrites(func(write weights.Write, stamp Stamp) error { // It fails at the first element of any other set.
		if write.Kind() == weights.KindSet && stamp.isLaterOp(resetStamp) {
			resetStamp = stamp
		}
		return nil
	})
	for stamp := (Stamp{}); len(s) > 0 && resetStamp != (Stamp{}); {
		_, start, end := stamp.decodeElement(s)
		if end == 0 {
			break
		}
		if weights.IsWrite(s[start:end]) && resetStamp.isLaterOp(stamp) {
			sizeBytes += end
		}
		s = s[end:]
	}
	return sizeBytes
}

// addWeights adds one term for each key of a weights field.
func (d *SetDigester) addWeights(entity KeyHash, field schema.FieldID, set Set, halfLife time.Duration) error {
	reader := AcquireWeightsReader()
	defer reader.Release()
	entries, err := reader.ReadMap(set, halfLife)
	for _, entry := range entries {
		d.content = append(codec.AppendUint64(d.content[:0], uint64(entry.Value)), entry.Key...)
		d.Sum = d.Sum.Add(entity.hashContent(field, d.content))
	}
	return err
}
