package crdt

import (
	"encoding/binary"
	"time"

	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
)

// A counter's set and a clearing op both subtract the increments that their origin has applied. So a counter records
// what its last clearing subtracted, and a set records which clearings it has seen. If the winning set has not
// seen that clearing, a read adds the amount back, whichever of the two arrived first.

// setBasis is the Value of a counter whose initial value comes from a set.
type setBasis struct {
	clearingSeen hlc.Timestamp // The origin had applied every clearing op of the counter up to this entry timestamp.
	excess       Int128        // The part of the initial value that Field.Initial cannot hold.
}

const timestampSize, int128Size = 8, 16

func (b setBasis) encode() schema.Value {
	excess := b.excess.Bytes()
	return append(binary.LittleEndian.AppendUint64([]byte{byte(schema.TypeCounter)}, uint64(b.clearingSeen)), excess[:]...)
}

func isSetBasis(value schema.Value) bool {
	return len(value) == schema.SetBasisSize && value.Type() == schema.TypeCounter
}

func (f *Field) getSetBasis() setBasis {
	return setBasis{hlc.Timestamp(f.Value.Int64()), DecodeInt128(f.Value[1+timestampSize:])}
}

// ClearingRecord describes the last clearing op that has subtracted a counter's increments.
type ClearingRecord struct {
	timestamp  hlc.Timestamp // Of its entry.
	sum        Int128
	decayedSum decay.Sum
}

func (r *ClearingRecord) appendTo(buffer []byte) []byte {
	sum := r.sum.Bytes()
	return r.decayedSum.AppendTo(append(binary.LittleEndian.AppendUint64(buffer, uint64(r.timestamp)), sum[:]...))
}

// decodeClearingRecord returns nil unless data has operation.ClearingRecordSize bytes.
func decodeClearingRecord(data []byte) *ClearingRecord {
	if len(data) != operation.ClearingRecordSize {
		return nil
	}
	return &ClearingRecord{hlc.Timestamp(binary.LittleEndian.Uint64(data)), DecodeInt128(data[timestampSize:]), decay.DecodeSum(data[timestampSize+int128Size:])}
}

func (r *ClearingRecord) getTimestamp() hlc.Timestamp {
	if r == nil {
		return 0
	}
	return r.timestamp
}

func (f *Field) mergeClearing(record *ClearingRecord) {
	if record != nil && record.timestamp > f.Clearing.getTimestamp() {
		f.Clearing = record
	}
}

// isSubtractedTwice reports whether both Initial and the sums lack the increments in Clearing.
func (f *Field) isSubtractedTwice() bool {
	return f.Clearing != nil && isSetBasis(f.Value) && f.getSetBasis().clearingSeen < f.Clearing.timestamp
}

// Counters is what an origin knows of an entity's increments at one instant.
type Counters struct {
	Fields  map[schema.FieldID]Field // They have only sums and Clearing.
	horizon time.Time
}

// CollectCounters returns the entity's Counters on a replica with the given horizon.
func (e *Entity) CollectCounters(horizon time.Time) Counters {
	counters := Counters{map[schema.FieldID]Field{}, horizon}
	for index := range e.Fields {
		counter := e.Fields[index].ExtractIncrements()
		counter.Clearing = e.Fields[index].Clearing
		counters.Fields[counter.ID] = counter
	}
	return counters
}

// ResolveSet replaces the total in change, a KindSetCounter, with the initial value that gives it.
func (c *Counters) ResolveSet(change *operation.Change) {
	counter, total := c.Fields[change.Field], change.Integer
	change.Integer = counter.ComputeInitial(total)
	// A replica drops a ClearingRecord only once its horizon has passed it.
	basis := setBasis{clearingSeen: max(counter.Clearing.getTimestamp()+1, hlc.FromTime(c.horizon)) - 1}
	if counter.DecayedSum == nil {
		basis.excess = Widen(total).Subtract(counter.Sum).Subtract(Widen(change.Integer))
	}
	change.Bytes = basis.encode()
}
