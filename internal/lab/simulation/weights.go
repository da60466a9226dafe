package simulation

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/model/weights"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// weightsHalfLife is long enough for every increment of a run to show beside one whose op_id is far ahead.
const weightsHalfLife = time.Minute

// weightsChange is what an op does to a weights field. The zero value is nothing.
type weightsChange struct {
	kind   weights.Kind
	key    string
	number float64
}

func (w *world) drawWeightsChange() weightsChange {
	if !w.hasWeights {
		return weightsChange{}
	}
	kind := weights.KindIncrement
	if w.drawBool(0.1) {
		kind = drawFrom(w, weights.KindSet, weights.KindInitial)
	}
	return weightsChange{kind, fmt.Sprint("k", w.random.IntN(4)), 2*w.random.Float64() - 1}
}

// encode tells the op by number, because its real identity has the marker, which must be in an entry only once.
func (c weightsChange) encode(field schema.FieldID, opIDTime int64, number uint64) operation.Change {
	write := weights.AppendHeader(nil, c.kind, weights.Undated).AppendNumber([]byte(c.key), c.number)
	write.SetIdentity(uint64(opIDTime)<<16, number)
	return operation.Change{Kind: operation.KindAdd, Field: field, Bytes: write}
}

// changesWeights is false for an op that must commute, and for an increment without an op_id.
func (o *op) changesWeights() bool {
	isRepeatable := o.kind != opWithoutID || o.weights.kind != weights.KindIncrement
	return o.weights.kind != 0 && o.kind != opIncrement && isRepeatable
}

func (o *op) encodeWeights() operation.Change {
	if o.kind == opWithoutID {
		return o.weights.encode(weightsField, 0, uint64(o.index))
	}
	return o.weights.encode(weightsField, o.getIdentityTime(), uint64(o.index))
}

// expectedWeights executes changes in the order of their stamps, and never folds any.
type expectedWeights struct {
	increments map[string]decay.Sum
	latestTime int64
	base       weightsChange
	baseTime   int64
}

func (e *expectedWeights) execute(change weightsChange, opIDTime, stampTime int64) {
	if change.kind == weights.KindSet || e.increments == nil {
		e.increments, e.latestTime = map[string]decay.Sum{}, 0
	}
	if change.kind != weights.KindIncrement {
		e.base, e.baseTime = change, stampTime
		return
	}
	e.addNumber(change, opIDTime)
	e.latestTime = max(e.latestTime, opIDTime)
}

func (e *expectedWeights) addNumber(change weightsChange, unixMillis int64) {
	sum := e.increments[change.key]
	sum.Add(decay.NewFactor(unixMillis, weightsHalfLife).ToAmount(change.number))
	e.increments[change.key] = sum
}

// compareWeights ends the use of expected.
func (p *process) compareWeights(id []byte, set crdt.Set, expected *expectedWeights) {
	if expected.base.kind != 0 {
		expected.addNumber(expected.base, expected.baseTime)
	}
	expectedAmounts, actualAmounts := map[string]decay.Amount{}, map[string]decay.Amount{}
	for key, sum := range expected.increments {
		sum.Merge(decay.NewFactor(expected.latestTime, weightsHalfLife).ComputeAnchor())
		expectedAmounts[key] = sum.Round()
	}
	reader := crdt.AcquireWeightsReader()
	defer reader.Release()
	entries, err := reader.ReadMap(set, weightsHalfLife)
	for _, entry := range entries {
		actualAmounts[string(entry.Key)] = entry.Value
	}
	if err != nil || !maps.Equal(actualAmounts, expectedAmounts) {
		p.world.failf("weights", "%s has %v (error %v) for entity %s, expected %v", p.ID, actualAmounts, err, id, expectedAmounts)
	}
	for cursor := set.NewCursor(); cursor.Next(); {
		if !cursor.Removed && weights.Write(cursor.Value).Kind() == weights.KindSummary {
			p.world.record("folded weights checked")
		}
	}
}

// checkWeights expects the bits that the ops in vector give, wherever their copies were logged and whatever the replica has folded.
func (p *process) checkWeights(target *entity, set crdt.Set, vector stream.Vector) {
	ops := slices.DeleteFunc(slices.Clone(target.ops), func(candidate *op) bool { return !candidate.changesWeights() || !candidate.isIn(vector) })
	slices.SortFunc(ops, func(a, b *op) int {
		return cmp.Or(cmp.Compare(a.computeStamp(vector), b.computeStamp(vector)), cmp.Compare(encodeMarker(a.index), encodeMarker(b.index)))
	})
	var expected expectedWeights
	for _, next := range ops {
		expected.execute(next.weights, next.getIdentityTime(), next.computeStamp(vector).UnixMilli())
	}
	p.compareWeights(target.id, set, &expected)
}

// checkExpiringWeights expects the increments that follow the last clearing of the field. The process has every entry.
func (p *process) checkExpiringWeights(id []byte, state *crdt.State) {
	entries := slices.DeleteFunc(slices.Clone(p.world.retention.entries), func(entry expiringEntry) bool {
		return string(entry.op.ID) != string(id) || !entry.isIn(state.Applied())
	})
	var clearedThrough hlc.Timestamp
	for _, entry := range entries {
		if entry.op.HasChange(operation.KindRemove) {
			clearedThrough = max(clearedThrough, entry.op.ClearedThrough)
			p.world.record("cleared weights checked")
		}
	}
	var expected expectedWeights
	isDone := map[operation.Identity]bool{}
	for _, entry := range entries {
		if entry.op.HasChange(operation.KindAdd) && entry.Timestamp > clearedThrough && !isDone[entry.op.Identity] {
			isDone[entry.op.Identity] = true
			expected.execute(expiringIncrement, entry.op.Identity.UnixMilli(), 0)
		}
	}
	p.compareWeights(id, state.Set(expiringCollection.ID, id, interestsField), &expected)
}

var expiringIncrement = weightsChange{weights.KindIncrement, "k", 1}
