package crdt

import (
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/operation"
)

// DecayedCounter returns the state of a decayed counter.
func (f *Field) DecayedCounter() decay.Counter {
	counter := decay.Counter{Initial: decay.Amount(f.Initial)}
	if f.DecayedSum != nil {
		counter.Increments = *f.DecayedSum
	}
	if f.isSubtractedTwice() {
		counter.Increments.Merge(f.Clearing.decayedSum)
	}
	return counter
}

func (f *Field) addDecayedSum(added decay.Sum) {
	if f.DecayedSum != nil {
		added.Merge(*f.DecayedSum)
	}
	if added != (decay.Sum{}) {
		f.DecayedSum = &added
	}
}

// AddIncrement adds an increment of either kind.
func (f *Field) AddIncrement(change *operation.Change) {
	if change.Kind == operation.KindIncrement {
		f.Sum = f.Sum.Add(Widen(change.Integer))
		return
	}
	var added decay.Sum
	added.Add(decay.Amount(change.Integer))
	f.addDecayedSum(added)
}

func (f *Field) computeWideTotal() Int128 {
	total := f.Sum.Add(Widen(f.Initial))
	if isSetBasis(f.Value) {
		total = total.Add(f.getSetBasis().excess)
	}
	if f.isSubtractedTwice() {
		total = total.Add(f.Clearing.sum)
	}
	return total
}

// Total returns a counter's value, clamped to the range of int64. That of a decayed counter is a decay.Amount.
func (f *Field) Total() int64 {
	if f.DecayedSum != nil {
		return int64(f.DecayedCounter().Total())
	}
	return f.computeWideTotal().Clamp()
}

// ExtractIncrements returns the counter without its initial value.
func (f *Field) ExtractIncrements() Field {
	return Field{ID: f.ID, Sum: f.Sum, DecayedSum: f.DecayedSum}
}

// ComputeEffectiveInitial returns the part of Total that ExtractIncrements omits.
func (f *Field) ComputeEffectiveInitial() int64 {
	switch {
	case f.DecayedSum == nil:
		return f.computeWideTotal().Subtract(f.Sum).Clamp()
	case f.isSubtractedTwice():
		return int64(decay.Amount(f.Initial).Add(f.Clearing.decayedSum.Round()))
	}
	return f.Initial
}

// ComputeInitial returns the initial value with which the counter has the given Total.
func (f *Field) ComputeInitial(total int64) int64 {
	if f.DecayedSum != nil {
		return int64(decay.Amount(total).Add(-f.DecayedSum.Round()))
	}
	return Widen(total).Subtract(f.Sum).Clamp()
}

// AddIncrementsOf adds the increments of other.
func (f *Field) AddIncrementsOf(other *Field) {
	f.Sum = f.Sum.Add(other.Sum)
	if other.DecayedSum != nil {
		f.addDecayedSum(*other.DecayedSum)
	}
}
