package operation

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/feeddb/feeddb/internal/model/schema"
)

func newIdentifiedOp(modify func(*Op)) Op {
	op := Op{CatalogVersion: 3, Collection: 1, ID: []byte("v1"), Changes: []Change{
		{Kind: KindIncrement, Field: 2, Integer: -5},
		{Kind: KindAdd, Field: 1, Bytes: []byte("b")},
		{Kind: KindSet, Field: 0, Bytes: schema.NumberValue(2)},
	}}
	modify(&op)
	op.Canonicalize()
	op.SetIdentity([16]byte{4: 1, 5: 2, 6: 0x70})
	return op
}

func TestIdentityDependsOnContentOnly(t *testing.T) {
	original := newIdentifiedOp(func(*Op) {}).Identity
	if original.UnixMilli() != 258 {
		t.Errorf("UnixMilli = %d, expected 258", original.UnixMilli())
	}
	for name, testCase := range map[string]struct {
		modify       func(*Op)
		expectedSame bool
	}{
		"order":           {func(op *Op) { slices.Reverse(op.Changes) }, true},
		"catalog version": {func(op *Op) { op.CatalogVersion++ }, true},
		"entity":          {func(op *Op) { op.ID = []byte("v2") }, false},
		"collection":      {func(op *Op) { op.Collection++ }, false},
		"amount":          {func(op *Op) { op.Changes[0].Integer++ }, false},
		"lifecycle":       {func(op *Op) { op.Lifecycle = LifecycleDelete }, false},
	} {
		if same := newIdentifiedOp(testCase.modify).Identity == original; same != testCase.expectedSame {
			t.Errorf("other %s: same identity = %v, expected %v", name, same, testCase.expectedSame)
		}
	}
}

func checkRoundTrip(t testing.TB, op Op) {
	var decoded Op
	if err := decoded.Decode(op.AppendTo(nil)); err != nil || !reflect.DeepEqual(decoded, op) {
		t.Errorf("decoded %+v with error %v, expected %+v", decoded, err, op)
	}
}

func FuzzDecode(f *testing.F) {
	seed := newIdentifiedOp(func(*Op) {})
	checkRoundTrip(f, seed)
	f.Add(seed.AppendTo(nil))
	for index := range 200 {
		seed.Changes = append(seed.Changes, Change{Kind: KindAdd + Kind(index/30%2), Field: schema.FieldID(100 + index/70), Bytes: make([]byte, index%50*index%131)})
	}
	f.Add(seed.AppendTo(nil))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var op, abridged Op
		isValid := op.Decode(payload) == nil
		if err := abridged.abridgePayload(payload); isValid != (err == nil) || isValid && !bytes.Equal(abridged.AppendTo(nil), op.AppendTo(nil)) {
			t.Fatalf("the abridged op is %+v with error %v, expected the encoding of %+v", abridged, err, op)
		}
		if isValid {
			checkRoundTrip(t, op)
		}
	})
}

func TestSetsCounter(t *testing.T) {
	increment, set := Change{Kind: KindIncrement, Integer: 1}, Change{Kind: KindSetCounter, Field: 1}
	for _, op := range []Op{
		{Changes: []Change{set}}, {Changes: []Change{increment}, Identity: Identity{High: 1}},
		{Changes: []Change{increment, set}, Identity: Identity{High: 1}, WindowMillis: 1}, {Changes: []Change{{Kind: KindAdd, Bytes: []byte{5}}}},
	} {
		payload := op.AppendTo(nil)
		if actual := SetsCounter(payload); actual != op.HasChange(KindSetCounter) {
			t.Errorf("SetsCounter(%+v) = %t", op, actual)
		}
		for size := range payload {
			if SetsCounter(payload[:size]) {
				t.Errorf("SetsCounter is true for the first %d bytes of %+v", size, op)
			}
		}
	}
}
