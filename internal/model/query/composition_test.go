package query

import (
	"bytes"
	"math"
	"slices"
	"testing"
)

func newTopicSource(boost float64, keys ...uint64) Source {
	return Source{Condition: Condition{Operator: OperatorIn, Field: 1, Keys: NewKeyList(keys...)}, Boost: boost}
}

func TestBoostBoundsAreTight(t *testing.T) {
	none := math.Inf(-1)
	for name, testCase := range map[string]struct {
		sources    []Source
		valueCount uint8
		expected   []float64
	}{
		"one value":        {[]Source{newTopicSource(1, 1), newTopicSource(4, 2), newTopicSource(2, 3)}, 0, []float64{1, 4, 2}},
		"two values":       {[]Source{newTopicSource(1, 1), newTopicSource(4, 2), newTopicSource(2, 3)}, 2, []float64{1, 6, 3}},
		"shared key":       {[]Source{newTopicSource(4, 1, 2), newTopicSource(2, 2, 3), newTopicSource(1, 4)}, 1, []float64{6, 3, 1}},
		"negative boost":   {[]Source{newTopicSource(4, 1), newTopicSource(-1, 2), {Boost: -2}, newTopicSource(-3, 3)}, 9, []float64{2, -3, -2, none}},
		"overlapping list": {[]Source{newTopicSource(5, 1, 2, 3), newTopicSource(4, 1), newTopicSource(2, 2), newTopicSource(1, 3)}, 2, []float64{11, none, none, none}},
		"repeated key":     {[]Source{newTopicSource(5, 1, 2), newTopicSource(4, 1), newTopicSource(2, 1), newTopicSource(1, 2)}, 1, []float64{11, none, none, none}},
		"shadowed":         {[]Source{newTopicSource(4, 1, 2), newTopicSource(1, 2), newTopicSource(3)}, 1, []float64{5, none, none}},
	} {
		var bounds BoostBounds
		bounds.Compute(&Plan{Sources: testCase.sources, SumsBoosts: true}, &Scope{}, &ValueCounts{1: testCase.valueCount})
		if !slices.Equal(bounds.BySource, testCase.expected) {
			t.Errorf("%s: the bounds are %v, expected %v", name, bounds.BySource, testCase.expected)
		}
	}
}

var composedPlans = []Plan{
	{Sources: []Source{{}}, SumsBoosts: true},
	{Sources: []Source{{Name: []byte("all")}}},
	{Sources: []Source{{Group: 1}}, Caps: Caps{GroupHits: []int{20, 5}}},
	{Sources: []Source{{}}, Caps: Caps{GroupHits: []int{20}, ValueField: 1, ValueHits: 2}},
	{Sources: []Source{{Condition: Condition{Operator: OperatorText}, Text: []byte("cat")}}},
}

// The decoder of 0.1.0 refuses a plan that has bytes after its fields.
func TestCompositionFollowsThePlainPlan(t *testing.T) {
	for _, plan := range composedPlans {
		plain := (&Plan{Sources: []Source{{}}}).AppendTo(nil)
		if encoded := plan.AppendTo(nil); len(encoded) <= len(plain) || encoded[len(plain)] != extensionComposition {
			t.Errorf("plan %+v is encoded as %x, expected an extension at offset %d", plan, encoded, len(plain))
		}
	}
}

func FuzzDecodeComposedPlan(f *testing.F) {
	alternatives := [][]Condition{{{Operator: OperatorNotExists, Field: 1}}, {{Operator: OperatorRange, Maximum: 5}, {Operator: OperatorExists}}}
	f.Add((&Plan{Filters: []Condition{{Operator: OperatorAny, Alternatives: alternatives}}}).AppendTo(nil))
	for _, plan := range composedPlans {
		f.Add(plan.AppendTo(nil))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var plan, second Plan
		if plan.Decode(data) != nil {
			return
		}
		encoded := plan.AppendTo(nil)
		if err := second.Decode(encoded); err != nil || !bytes.Equal(second.AppendTo(nil), encoded) {
			t.Fatalf("plan %+v becomes %+v with error %v", plan, second, err)
		}
		new(BoostBounds).Compute(&plan, &Scope{}, &ValueCounts{})
		if tag, _, ok := plan.Caps.CutTag(data); ok {
			var counter PageCounter
			counter.Reset(&plan.Caps, plan.Caps.GetSufficientLimit())
			counter.AddHit(tag)
		}
	})
}
