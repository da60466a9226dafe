package crdt

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/model/schema"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

const seedCount = 300

func applyEntries(t testing.TB, state *State, entries ...stream.Entry) *State {
	t.Helper()
	for _, entry := range entries {
		if err := state.Apply(entry); err != nil {
			t.Fatal(err)
		}
	}
	return state
}

func readFields(state *State, collection schema.CollectionID, id []byte, asOf time.Time) crdttest.Fields {
	entity := state.Entity(collection, id)
	if !entity.IsVisible() {
		return nil
	}
	fields := crdttest.Fields{}
	for index, definition := range crdttest.Catalog.Collections[collection].Fields {
		switch field := entity.Field(schema.FieldID(index)); {
		case definition.IsDecayed():
			fields[definition.Name] = decay.NewFactor(asOf.UnixMilli(), definition.HalfLife).ToValue(decay.Amount(field.Total()))
		case definition.Type == schema.TypeCounter:
			fields[definition.Name] = field.Total()
		case definition.Type == schema.TypeSet:
			elements := []string{}
			for cursor := state.Set(collection, id, field.ID).NewCursor(); cursor.Next(); {
				if cursor.IsPresent(definition.TTL, asOf.UnixMilli(), &Interval{}) {
					elements = append(elements, string(cursor.Value))
				}
			}
			slices.Sort(elements)
			fields[definition.Name] = elements
		case !field.Value.IsAbsent():
			fields[definition.Name] = json.RawMessage(field.Value.AppendJSON(nil))
		}
	}
	return fields
}

func TestEveryDeliveryOrderMatchesModel(t *testing.T) {
	for seed := range uint64(seedCount) {
		generator := crdttest.NewGenerator(seed, 1, 3)
		entries := generator.DrawEntries(1 + generator.Random.IntN(200))
		asOf := generator.Now.Add(crdttest.SeenTTL - 2*time.Second)
		var model crdttest.Model
		model.AddEntries(entries...)
		inOrder := applyEntries(t, NewState(), entries...)
		// Every entry is delivered twice.
		reordered := applyEntries(t, NewState(), append(generator.Interleave(entries), generator.Interleave(entries)...)...)
		for number := range 2 * generator.EntityCount {
			collection, id := schema.CollectionID(number%2), crdttest.FormatID(number/2)
			if actual, expected := readFields(reordered, collection, id, asOf), model.Evaluate(collection, id, asOf); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("seed %d: entity %s = %v, expected %v", seed, id, actual, expected)
			}
			if actual, expected := reordered.Entity(collection, id), inOrder.Entity(collection, id); !bytes.Equal(actual.AppendTo(nil), expected.AppendTo(nil)) {
				t.Fatalf("seed %d: state of entity %s = %+v, expected %+v", seed, id, actual, expected)
			}
		}
		if actual, expected := reordered.Digest(crdttest.Catalog, asOf), inOrder.Digest(crdttest.Catalog, asOf); actual != expected {
			t.Fatalf("seed %d: digest = %x, expected %x", seed, actual, expected)
		}
	}
}

// drawOperands returns the encoded entities and sets of three disjoint groups of ops.
func drawOperands(t testing.TB, seed uint64, withIncrements bool) (entities, sets [3][]byte) {
	generator := crdttest.NewGenerator(seed, 1, 2)
	var states [3]Entity
	var elements [3][]Element
	for _, entry := range generator.DrawEntries(40) {
		var op operation.Op
		if err := op.Decode(entry.Payload); err != nil {
			t.Fatal(err)
		}
		if !withIncrements {
			removeIncrements(&op)
		}
		group := generator.Random.IntN(3)
		stamp := StampOf(&op, entry.Timestamp, entry.Origin).LowerBound()
		assertNoError(states[group].Apply(&op, stamp, nil))
		for _, change := range op.Changes {
			if IsSetChange(&change) {
				elements[group] = append(elements[group], ElementOf(&change, stamp))
			}
		}
	}
	for group := range states {
		entities[group], sets[group] = states[group].AppendTo(nil), BuildSet(nil, elements[group])
	}
	return entities, sets
}

func mergeEncodedSets(a, b Set) (Set, error) {
	elements, err := a.AppendElements(nil)
	if err != nil {
		return nil, err
	}
	return b.MergeElements(nil, elements)
}

func TestMergeLaws(t *testing.T) {
	mergeEntities := func(a, b []byte) []byte {
		var left, right Entity
		assertNoError(left.Decode(a))
		assertNoError(right.Decode(b))
		left.Merge(&right)
		return left.AppendTo(nil)
	}
	mergeSets := func(a, b []byte) []byte {
		merged, err := mergeEncodedSets(a, b)
		assertNoError(err)
		return merged
	}
	for seed := range uint64(seedCount) {
		counters, _ := drawOperands(t, seed, true)
		registers, sets := drawOperands(t, seed, false)
		for _, testCase := range []struct {
			name         string
			merge        func(a, b []byte) []byte
			operands     [3][]byte
			isIdempotent bool
		}{{"counters", mergeEntities, counters, false}, {"registers", mergeEntities, registers, true}, {"sets", mergeSets, sets, true}} {
			merge, a, b, c := testCase.merge, testCase.operands[0], testCase.operands[1], testCase.operands[2]
			if !bytes.Equal(merge(a, b), merge(b, a)) {
				t.Fatalf("seed %d: the merge of %s is not commutative", seed, testCase.name)
			}
			if !bytes.Equal(merge(merge(a, b), c), merge(a, merge(b, c))) {
				t.Fatalf("seed %d: the merge of %s is not associative", seed, testCase.name)
			}
			if testCase.isIdempotent && !bytes.Equal(merge(merge(a, b), b), merge(a, b)) {
				t.Fatalf("seed %d: the merge of %s is not idempotent", seed, testCase.name)
			}
		}
	}
}

// Pebble merges a set's operands in any grouping, so a duplicate may meet the copy that it replaces in any merge.
func TestCopiesInSetOperandsMergeToTheEarliestInAnyGrouping(t *testing.T) {
	for seed := range uint64(10 * seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		var operands []Set
		var expected Element
		for opIndex := range stream.Origin(1 + random.IntN(6)) {
			isRemove, earliest, highestFloor := random.IntN(2) == 0, hlc.Timestamp(math.MaxUint64), hlc.Timestamp(0)
			for copyIndex := range 1 + random.IntN(3) {
				timestamp := hlc.FromTime(time.UnixMilli(100 + random.Int64N(20)))
				written := version{Stamp{timestamp, opIndex, timestamp.SubtractMillis(1 + random.Uint32N(30))}, versionFlags(selectFlag(isRemove, uint64(versionRemoved))), []byte("e")}
				earliest, highestFloor = min(earliest, timestamp), max(highestFloor, written.stamp.Floor)
				if copyIndex > 0 {
					written.flags |= versionDuplicate
					operands = append(operands, BuildSet(nil, []Element{NewElement(written.encodeHidden(nil).Value, written.stamp, true)}))
					written.stamp = written.stamp.LowerBound()
				}
				operands = append(operands, BuildSet(nil, []Element{NewElement(written.content, written.stamp, isRemove)}))
			}
			if stamp := (Stamp{Timestamp: max(earliest, highestFloor), Origin: opIndex}); stamp.After(expected.Stamp) {
				expected = Element{Stamp: stamp, Removed: isRemove}
			}
		}
		for len(operands) > 1 {
			random.Shuffle(len(operands), reflect.Swapper(operands))
			merged, err := mergeEncodedSets(operands[0], operands[1])
			if seed%2 == 1 {
				merged, err = MergeSets(operands[:2], func() {})
			}
			assertNoError(errors.Join(err, merged.Validate()))
			operands = append(operands[2-random.IntN(4)/3:], merged) // An operand that stays is merged twice.
		}
		winner := operands[0].NewCursor()
		if !winner.Next() || winner.IsHidden() || winner.Stamp.Timestamp != expected.Stamp.Timestamp || winner.Stamp.Origin != expected.Stamp.Origin || winner.Removed != expected.Removed {
			t.Fatalf("seed %d: winner = %+v, expected %+v", seed, winner.Element, expected)
		}
	}
}

func TestVersionsBelowEveryFloorOrTheHorizonAreDropped(t *testing.T) {
	const windowMillis = 1000
	generator, state := crdttest.NewGenerator(1, 1, 1), NewState()
	for range 100 {
		generator.Now = generator.Now.Add(windowMillis / 10 * time.Millisecond)
		op := operation.Op{ID: []byte("a"), WindowMillis: windowMillis, Changes: []operation.Change{
			{Kind: operation.KindAdd, Field: crdttest.FieldFollows, Bytes: []byte("e")}, {Kind: operation.KindSet, Field: crdttest.FieldCreator},
		}}
		generator.AssignIdentity(&op)
		applyEntries(t, state, generator.LogOp(0, &op))
	}
	checkHiddenCount := func(minimum, maximum int) {
		for _, field := range []schema.FieldID{crdttest.FieldFollows, crdttest.FieldCreator} {
			elements, err := state.Set(0, []byte("a"), field).AppendElements(nil)
			hiddenCount := len(slices.DeleteFunc(elements, func(element Element) bool { return !element.IsHidden() }))
			if err != nil || hiddenCount < minimum || hiddenCount > maximum {
				t.Errorf("field %d has %d hidden versions with error %v, expected %d to %d", field, hiddenCount, err, minimum, maximum)
			}
		}
	}
	checkHiddenCount(10, 11)
	state.Reclaim(crdttest.Catalog, generator.Now)
	checkHiddenCount(0, 0)
}

func TestMergeOfUnequalSetsEqualsSetOfAllElements(t *testing.T) {
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		elements := make([]Element, 1+random.IntN(400))
		for index := range elements {
			stamp := Stamp{Timestamp: hlc.Timestamp(random.IntN(3)), Origin: stream.Origin(random.IntN(2))}
			elements[index] = NewElement(fmt.Append(nil, random.IntN(600)), stamp, stamp.Timestamp == 1)
		}
		split := random.IntN(1 + len(elements)>>random.IntN(6))
		merged, err := mergeEncodedSets(BuildSet(nil, elements[:split]), BuildSet(nil, elements[split:]))
		if expected := BuildSet(nil, elements); err != nil || !bytes.Equal(merged, expected) {
			t.Fatalf("seed %d: merge = %x with error %v, expected %x", seed, merged, err, expected)
		}
	}
}

func TestCounterIsClampedOnlyOnReading(t *testing.T) {
	var entity Entity
	for _, step := range []struct{ amount, expectedTotal int64 }{
		{math.MaxInt64, math.MaxInt64}, {10, math.MaxInt64}, {-5, math.MaxInt64}, {-6, math.MaxInt64 - 1},
		{math.MinInt64, -2}, {math.MinInt64, math.MinInt64}, {3, math.MinInt64 + 1},
	} {
		entity.MergeField(&Field{Sum: Widen(step.amount)})
		if total := entity.Total(0); total != step.expectedTotal {
			t.Fatalf("after adding %d: total = %d, expected %d", step.amount, total, step.expectedTotal)
		}
	}
}

func TestDigestDistinguishesStates(t *testing.T) {
	keyword := func(text string) []byte { return schema.StringValue(schema.TypeKeyword, text) }
	newOp := func(id string, changes ...operation.Change) operation.Op {
		return operation.Op{ID: []byte(id), Changes: changes}
	}
	view := operation.Change{Kind: operation.KindIncrement, Field: crdttest.FieldViews, Integer: 1}
	seen := map[[16]byte]int{}
	for index, op := range []operation.Op{
		newOp("a"), newOp("a", view), newOp("b", view), {Collection: 1, ID: []byte("a"), Changes: []operation.Change{view}},
		newOp("a", operation.Change{Kind: operation.KindIncrement, Field: crdttest.FieldViews, Integer: 2}),
		newOp("a", operation.Change{Kind: operation.KindIncrement, Field: crdttest.FieldLikes, Integer: 1}),
		newOp("a", view, operation.Change{Kind: operation.KindIncrement, Field: crdttest.FieldLikes, Integer: -1}),
		newOp("a", operation.Change{Field: crdttest.FieldCreator}),
		newOp("a", operation.Change{Field: crdttest.FieldCreator, Bytes: keyword("x")}),
		newOp("a", operation.Change{Field: crdttest.FieldCreator, Bytes: keyword("y")}),
		newOp("a", operation.Change{Kind: operation.KindAdd, Field: crdttest.FieldSeen, Bytes: []byte("x")}),
		newOp("a", operation.Change{Kind: operation.KindAdd, Field: crdttest.FieldSeen, Bytes: []byte("y")}),
		newOp("a", operation.Change{Kind: operation.KindAdd, Field: crdttest.FieldFollows, Bytes: []byte("x")}),
		{ID: []byte("a"), Lifecycle: operation.LifecycleDelete}, {ID: []byte("a"), Lifecycle: operation.LifecyclePurge},
	} {
		generator := crdttest.NewGenerator(0, 1, 1)
		digest := applyEntries(t, NewState(), generator.LogOp(0, &op)).Digest(crdttest.Catalog, generator.Now)
		if other, found := seen[digest]; found {
			t.Errorf("ops %d and %d both give digest %x", other, index, digest)
		}
		seen[digest] = index
	}
}

func TestReclaimAndCopiesPreserveDigest(t *testing.T) {
	generator := crdttest.NewGenerator(1, 1, 40)
	complete, reclaimed := NewState(), NewState()
	for round := range 20 {
		entries := generator.DrawEntries(200)
		applyEntries(t, complete, entries...)
		applyEntries(t, reclaimed.Clone(), entries...) // Must not affect the original.
		applyEntries(t, reclaimed, generator.Interleave(entries)...).Reclaim(crdttest.Catalog, generator.Now.Add(-crdttest.MaxAge))
		var err error
		reclaimed, err = DecodeState(reclaimed.Clone().AppendTo(nil))
		if err != nil {
			t.Fatal(err)
		}
		if actual, expected := reclaimed.Digest(crdttest.Catalog, generator.Now), complete.Digest(crdttest.Catalog, generator.Now); actual != expected {
			t.Fatalf("round %d: digest = %x, expected %x", round, actual, expected)
		}
	}
	if size, completeSize := len(reclaimed.AppendTo(nil)), len(complete.AppendTo(nil)); size > completeSize/2 {
		t.Errorf("the reclaimed state has %d bytes, expected at most half of %d", size, completeSize)
	}
}

func TestApplyRefusesGap(t *testing.T) {
	if err := NewState().Apply(stream.Entry{Origin: 1, Sequence: 2}); err == nil {
		t.Error("entry 2 was applied before entry 1")
	}
}

func FuzzDecodeEntity(f *testing.F) {
	entities, _ := drawOperands(f, 1, true)
	f.Add(entities[0])
	f.Fuzz(func(t *testing.T, data []byte) {
		var first, second Entity
		if first.Decode(data) != nil {
			return
		}
		encoded := first.AppendTo(nil)
		if err := second.Decode(encoded); err != nil || !bytes.Equal(second.AppendTo(nil), encoded) {
			t.Fatalf("%+v became %+v, error %v", first, second, err)
		}
	})
}

func FuzzMergeSets(f *testing.F) {
	_, sets := drawOperands(f, 1, true)
	f.Add(sets[0], sets[1])
	f.Fuzz(func(t *testing.T, a, b []byte) {
		if merged, err := mergeEncodedSets(a, b); Set(a).Validate() == nil && Set(b).Validate() == nil && (err != nil || merged.Validate() != nil) {
			t.Fatalf("the merge of %x and %x is malformed: %v", a, b, merged.Validate())
		}
	})
}

func FuzzDecodeState(f *testing.F) {
	f.Add(applyEntries(f, NewState(), crdttest.NewGenerator(1, 1, 2).DrawEntries(10)...).AppendTo(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		if state, err := DecodeState(data); err == nil {
			if _, err := DecodeState(state.AppendTo(nil)); err != nil {
				t.Fatalf("decode the re-encoded state: %v", err)
			}
		}
	})
}

func TestSetDigestDependsOnlyOnPresentValues(t *testing.T) {
	computeDigest := func(elements []Element) Int128 {
		digester := NewSetDigester(0)
		assertNoError(digester.AddSet(KeyHash{}, 0, BuildSet(nil, elements), 0))
		return digester.Sum
	}
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		var elements, present []Element
		for index := range 50 {
			value := fmt.Appendf(nil, "%*d", random.IntN(1<<random.IntN(13)), index)
			elements = append(elements, NewElement(value, Stamp{Timestamp: hlc.Timestamp(random.IntN(8) / 7)}, random.IntN(5) == 0))
			if !elements[index].Removed {
				present = append(present, NewElement(value, Stamp{Timestamp: hlc.Timestamp(index + 1)}, false))
			}
		}
		if actual := computeDigest(elements); actual != computeDigest(present) || actual == computeDigest(present[1:]) {
			t.Fatalf("seed %d: digest = %v, expected %v, and another without one element", seed, actual, computeDigest(present))
		}
	}
}
