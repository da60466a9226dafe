package query

import (
	"cmp"
	"math"
	"slices"

	"github.com/feeddb/feeddb/internal/model/schema"
)

// ValueCounts holds for each field an upper bound of the number of its values in one entity.
// 0 stands for 1, and math.MaxUint8 for any number.
type ValueCounts [schema.MaxFields]uint8

// BoostBounds bounds the boost of an entity by the source that it belongs to. It reuses its memory.
type BoostBounds struct {
	// Order holds the indexes of the plan's sources by descending boost. An entity belongs to the first that it matches.
	Order []int
	// BySource holds the highest boost of an entity that belongs to each source, or -Inf if none can.
	BySource []float64

	fields  []summedField
	addends []*Source // In the reverse of Order.
	keys    []uint64
}

// summedField counts the sources of one field among BoostBounds.addends.
type summedField struct {
	id schema.FieldID
	// all counts every source, and single those with one key. Lists of several keys may overlap
	// with those, which lets an entity match more sources, but no more of the single ones.
	all, single addendCount
}

// addendCount is a number of sources, and the most of them that one entity can match.
type addendCount struct{ count, maxCount int }

func (c *addendCount) isFull() bool { return c.count >= c.maxCount }

func hasSingleKey(scope *Scope, source *Source) bool {
	return scope.ResolveKeys(&source.Condition).Len() == 1
}

// Compute sets the bounds for entities that satisfy valueCounts.
func (b *BoostBounds) Compute(plan *Plan, scope *Scope, valueCounts *ValueCounts) {
	sources := plan.Sources
	b.Order, b.BySource, b.fields, b.addends = b.Order[:0], b.BySource[:0], b.fields[:0], b.addends[:0]
	for index := range sources {
		b.Order, b.BySource = append(b.Order, index), append(b.BySource, math.Inf(-1))
	}
	slices.SortStableFunc(b.Order, func(left, right int) int { return cmp.Compare(sources[right].Boost, sources[left].Boost) })
	catchAll := slices.IndexFunc(b.Order, func(index int) bool { return sources[index].Operator == OperatorAll })
	for position, index := range slices.Backward(b.Order) {
		source := &sources[index]
		if source.Operator == OperatorIn && len(scope.ResolveKeys(&source.Condition)) == 0 {
			continue
		}
		isAddend := plan.SumsBoosts && (source.Boost > 0 || source.Operator == OperatorAll)
		if isAddend && source.Operator == OperatorIn {
			b.limitAddends(scope, b.findField(plan, scope, source.Field, valueCounts[source.Field]), hasSingleKey(scope, source))
		}
		if (catchAll < 0 || position <= catchAll) && !b.isShadowed(plan, scope, position) {
			// Rounding is monotonic and an entity's boosts are added in the same order, so the bound needs no margin.
			b.BySource[index] = source.Boost
			for _, addend := range slices.Backward(b.addends) {
				b.BySource[index] += addend.Boost
			}
		}
		if isAddend {
			b.addends = append(b.addends, source)
		}
	}
}

const (
	// maxShadowingSources bounds the time of isShadowed.
	maxShadowingSources = 8
	// maxComparedViewerKeys bounds the keys of viewer's lists that are compared one by one, for all sources together.
	maxComparedViewerKeys = 1 << 16
)

// mayCompareKeys reports whether the list of source is short enough to compare its keys with those of others.
// Otherwise the bounds assume any overlap. The size of a request limits the lists that are not the viewer's.
func mayCompareKeys(plan *Plan, scope *Scope, source *Source) bool {
	return !source.FromViewer || scope.ViewerList(source.ViewerList).Len()*len(plan.Sources) <= maxComparedViewerKeys
}

// isShadowed reports whether an earlier source is known to list every key of the source at position, so that no entity belongs to that.
// Such a source gives a part of a capped source a boost of its own.
func (b *BoostBounds) isShadowed(plan *Plan, scope *Scope, position int) bool {
	source := &plan.Sources[b.Order[position]]
	if source.FromViewer && slices.ContainsFunc(b.Order[:position], func(index int) bool { return plan.Sources[index].SharesViewerList(&source.Condition) }) {
		return true
	}
	return source.Operator == OperatorIn && mayCompareKeys(plan, scope, source) && slices.ContainsFunc(b.Order[:min(position, maxShadowingSources)], func(index int) bool {
		earlier := &plan.Sources[index]
		isUnlisted := func(key EncodedKey) bool { return !scope.ResolveKeys(&earlier.Condition).Contains(key.Decode()) }
		return earlier.Operator == OperatorIn && earlier.Field == source.Field && !slices.ContainsFunc(scope.ResolveKeys(&source.Condition).Elements(), isUnlisted)
	})
}

// limitAddends counts the next addend of field. If no entity can match them all, it removes the lowest that makes room.
func (b *BoostBounds) limitAddends(scope *Scope, field *summedField, isSingle bool) {
	if replacesSingle := isSingle && field.single.isFull(); replacesSingle || field.all.isFull() {
		lowest := slices.IndexFunc(b.addends, func(source *Source) bool {
			isOfField := source.Operator == OperatorIn && source.Field == field.id
			return isOfField && (!replacesSingle || hasSingleKey(scope, source))
		})
		field.countAddend(hasSingleKey(scope, b.addends[lowest]), -1)
		b.addends = slices.Delete(b.addends, lowest, lowest+1)
	}
	field.countAddend(isSingle, 1)
}

func (f *summedField) countAddend(isSingle bool, delta int) {
	f.all.count += delta
	if isSingle {
		f.single.count += delta
	}
}

func (b *BoostBounds) findField(plan *Plan, scope *Scope, id schema.FieldID, valueCount uint8) *summedField {
	for index := range b.fields {
		if b.fields[index].id == id {
			return &b.fields[index]
		}
	}
	field := summedField{id: id, all: addendCount{maxCount: len(plan.Sources)}, single: addendCount{maxCount: len(plan.Sources)}}
	if valueCount < math.MaxUint8 {
		field.all.maxCount = int(max(valueCount, 1)) * b.CountSourcesPerKey(plan, scope, id)
		field.single.maxCount = int(max(valueCount, 1)) * b.countSingleSourcesPerKey(plan, scope, id)
	}
	b.fields = append(b.fields, field)
	return &b.fields[len(b.fields)-1]
}

// countSingleSourcesPerKey is CountSourcesPerKey for the sources with one key.
func (b *BoostBounds) countSingleSourcesPerKey(plan *Plan, scope *Scope, field schema.FieldID) int {
	b.keys = b.keys[:0]
	for index := range plan.Sources {
		if source := &plan.Sources[index]; source.Operator == OperatorIn && source.Field == field && hasSingleKey(scope, source) {
			b.keys = append(b.keys, scope.ResolveKeys(&source.Condition).At(0))
		}
	}
	slices.Sort(b.keys)
	maxCount := 1
	for position := 1; position < len(b.keys); position++ {
		if position >= maxCount && b.keys[position-maxCount] == b.keys[position] {
			maxCount++
		}
	}
	return maxCount
}

// CountSourcesPerKey returns an upper bound of the number of sources that list one key of field, and at least 1.
func (b *BoostBounds) CountSourcesPerKey(plan *Plan, scope *Scope, field schema.FieldID) int {
	isOnField := func(source *Source) bool { return source.Operator == OperatorIn && source.Field == field }
	longest := &Condition{} // Such as a viewer's follows, which would take long to sort.
	for index := range plan.Sources {
		if source := &plan.Sources[index]; isOnField(source) && len(scope.ResolveKeys(&source.Condition)) > len(scope.ResolveKeys(longest)) {
			longest = &source.Condition
		}
	}
	longestCount, uncomparedCount := 0, 0
	b.keys = b.keys[:0]
	for index := range plan.Sources {
		switch source := &plan.Sources[index]; {
		case !isOnField(source):
		case &source.Condition == longest || source.SharesViewerList(longest):
			longestCount++
		case !mayCompareKeys(plan, scope, source):
			uncomparedCount++
		default:
			for _, key := range scope.ResolveKeys(&source.Condition).Elements() {
				b.keys = append(b.keys, key.Decode())
			}
		}
	}
	slices.Sort(b.keys)
	maxCount, count := max(longestCount, 1), 0
	for position, key := range b.keys {
		switch {
		case position > 0 && key == b.keys[position-1]:
			count++
		case scope.ResolveKeys(longest).Contains(key):
			count = longestCount + 1
		default:
			count = 1
		}
		maxCount = max(maxCount, count)
	}
	return maxCount + uncomparedCount
}
