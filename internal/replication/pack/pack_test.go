package pack_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/crdt/crdttest"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/replication/pack"
	"github.com/feeddb/feeddb/internal/replication/pack/packtest"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

func collectEntries(source pack.Pack) (entries []stream.Entry, _ error) {
	for entry, err := range source.Entries() {
		if err != nil {
			return nil, err
		}
		entry.Payload = bytes.Clone(entry.Payload)
		entries = append(entries, entry)
	}
	return entries, nil
}

func TestCompactedPartsHoldTheOriginalEntries(t *testing.T) {
	for seed := range uint64(20) {
		generator := crdttest.NewGenerator(seed, 2, 5)
		for _, entries := range packtest.SplitStreams(generator.DrawEntries(500)) {
			whole := packtest.BuildPack(t, entries)
			var builder pack.Builder
			builder.Reset(whole.Shard, whole.Origin, whole.After)
			for part := whole; part.After < whole.Through; part.After = part.Through {
				part.Through = min(part.After+1+generator.Random.Uint64N(30), whole.Through)
				assertion.RequireNoError(t, builder.AddPack(part))
			}
			compacted, err := pack.Parse(builder.AppendTo(nil))
			assertion.RequireNoError(t, errors.Join(err, compacted.Validate()))
			if actual, err := collectEntries(compacted); err != nil || !reflect.DeepEqual(actual, entries) {
				t.Fatalf("seed %d: entries = %v, %v, expected %v", seed, actual, err, entries)
			}
		}
	}
}

func TestPackFindsItsCounterSets(t *testing.T) {
	counts := map[bool]int{}
	for seed := range uint64(50) {
		for _, entries := range packtest.SplitStreams(crdttest.NewGenerator(seed, 2, 5).DrawEntries(40)) {
			built := packtest.BuildPack(t, entries)
			expected := slices.ContainsFunc(entries, func(entry stream.Entry) bool {
				var op operation.Op
				return op.Decode(entry.Payload) == nil && op.HasChange(operation.KindSetCounter)
			})
			if counts[expected]++; built.HasCounterSet() != expected {
				t.Fatalf("seed %d: HasCounterSet = %t, expected %t", seed, !expected, expected)
			}
		}
	}
	if len(counts) != 2 {
		t.Errorf("pack counts = %v, expected packs with and without a set", counts)
	}
}

// describeState returns the whole encoding of state, except hidden versions: which of those
// that can no longer win are dropped depends on the order of the merge.
func describeState(t *testing.T, state *crdt.State) string {
	reader := codec.NewReader(state.AppendTo(nil))
	text := codec.AppendVarint(stream.ReadVector(reader).AppendTo(nil), reader.Varint())
	for range reader.Uvarint() { // The runs of identities.
		text = codec.AppendBytes(codec.AppendUvarint(text, reader.Uvarint()), reader.Bytes())
	}
	for reader.Len() > 0 {
		key, entity := reader.Bytes(), reader.Bytes()
		text = codec.AppendBytes(codec.AppendBytes(text, key), entity)
		for range reader.Uvarint() {
			field, cursor := reader.Byte(), crdt.Set(reader.Bytes()).NewCursor()
			for cursor.Next() {
				if !cursor.IsHidden() {
					text = fmt.Append(text, field, cursor.Element)
				}
			}
		}
	}
	assertion.RequireNoError(t, reader.Finish())
	return string(text)
}

// compareHiddenVersions lowers each op's stamp to its floor, newest first, which reveals the versions that can still win.
func compareHiddenVersions(t *testing.T, seed uint64, actual, expected *crdt.State, entries []stream.Entry) {
	earlier := stream.Entry{Origin: math.MaxUint64}
	for _, entry := range slices.Backward(entries) {
		var op operation.Op
		assertion.RequireNoError(t, op.Decode(entry.Payload))
		if op.WindowMillis == 0 {
			continue
		}
		earlier.Sequence, earlier.Timestamp, earlier.Payload = earlier.Sequence+1, entry.Timestamp.SubtractMillis(op.WindowMillis), entry.Payload
		assertion.RequireNoError(t, errors.Join(actual.Apply(earlier), expected.Apply(earlier)))
		if describeState(t, actual) != describeState(t, expected) {
			t.Fatalf("seed %d: the states differ after an earlier copy of entry %d of stream %x", seed, entry.Sequence, entry.Origin)
		}
	}
}

func TestOverlappingPacksGiveTheStateOfTheirEntries(t *testing.T) {
	for seed := range uint64(100) {
		generator, actual, expected := crdttest.NewGenerator(seed, 1, 1+int(seed%8)), crdt.NewState(), crdt.NewState()
		drawn := generator.DrawEntries(400)
		for _, entries := range packtest.SplitStreams(drawn) {
			for start, end := 0, 0; start < len(entries); start = end {
				end = min(start+1+generator.Random.IntN(100), len(entries))
				middle := start + generator.Random.IntN(end-start)
				source := packtest.BuildPack(t, entries[generator.Random.IntN(start+1):])
				source.Through = entries[middle].Sequence
				assertion.RequireNoError(t, actual.ApplyPacks(source, packtest.BuildPack(t, entries[generator.Random.IntN(middle+1):end])))
				for _, entry := range entries[start:end] {
					assertion.RequireNoError(t, expected.Apply(entry))
				}
				if describeState(t, actual) != describeState(t, expected) {
					t.Fatalf("seed %d: the states differ after entry %d of stream %x", seed, source.Through, source.Origin)
				}
			}
		}
		if seed < 8 { // One seed for each number of entities.
			compareHiddenVersions(t, seed, actual, expected, drawn)
		}
	}
}

func TestRepeatedIncrementsAreMultipliedWithoutOverflow(t *testing.T) {
	const entryCount, distinctCount = 1000, 900
	for amount, expectedOpCount := range map[int64]int{1: 1, -1 << 40: 1, math.MaxInt64: entryCount} {
		op := operation.Op{ID: []byte("a"), Changes: []operation.Change{{Kind: operation.KindIncrement, Integer: amount}}}
		var entries []stream.Entry
		for index := range uint64(entryCount) {
			op.Identity = operation.Identity{High: 1 << 40, Low: index % distinctCount}
			entries = append(entries, stream.Entry{Sequence: index + 1, Timestamp: hlc.Timestamp(index + 1), Payload: op.AppendTo(nil)})
		}
		source, state := packtest.BuildPack(t, entries), crdt.NewState()
		assertion.RequireNoError(t, state.ApplyPacks(source))
		var expectedSum crdt.Int128
		for range distinctCount {
			expectedSum = expectedSum.Add(crdt.Widen(amount))
		}
		op.ID, op.Identity = nil, operation.Identity{}
		if sum, opCount := state.Entity(0, []byte("a")).Field(0).Sum, bytes.Count(source.Data, codec.AppendBytes(nil, op.AppendTo(nil))); sum != expectedSum || opCount != expectedOpCount {
			t.Errorf("amount %d: sum %v from %d templates, expected %v from %d", amount, sum, opCount, expectedSum, expectedOpCount)
		}
	}
}

func TestPacksGiveOneOpForEachEntityInKeyOrder(t *testing.T) {
	random, expectedKeys := rand.New(rand.NewPCG(1, 0)), map[string]bool{}
	var entries []stream.Entry
	for index := range uint64(3000) {
		op := operation.Op{ID: bytes.Repeat([]byte("a"), 1+random.IntN(20)), Changes: []operation.Change{{Kind: operation.KindIncrement, Integer: 1}}}
		op.ID[random.IntN(len(op.ID))]++
		expectedKeys[string(crdt.AppendKey(nil, 0, op.ID))] = true
		entries = append(entries, stream.Entry{Sequence: index + 1, Payload: op.AppendTo(nil)})
	}
	var coalescer pack.Coalescer
	assertion.RequireNoError(t, coalescer.ReadRows(packtest.BuildPacks(t, entries, 500), func() {}))
	for _, expectedKey := range slices.Sorted(maps.Keys(expectedKeys)) {
		var op operation.Op
		if _, _, err := coalescer.NextOp(&op); err != nil || string(crdt.AppendKey(nil, 0, op.ID)) != expectedKey || len(op.Changes) != 1 {
			t.Fatalf("op = %+v with error %v, expected one change of the key %q", op, err, expectedKey)
		}
	}
}

func TestEveryFlippedBitIsDetected(t *testing.T) {
	data := packtest.BuildPack(t, packtest.SplitStreams(crdttest.NewGenerator(1, 1, 3).DrawEntries(10))[0]).Data
	for bit := range 8 * len(data) {
		damaged := bytes.Clone(data)
		damaged[bit/8] ^= 1 << (bit % 8)
		if source, err := pack.Parse(damaged); err == nil && source.Validate() == nil {
			t.Fatalf("the pack is valid with bit %d flipped", bit)
		}
	}
}

func FuzzParse(f *testing.F) {
	for _, entries := range packtest.SplitStreams(crdttest.NewGenerator(1, 1, 3).DrawEntries(30)) {
		f.Add(packtest.BuildPack(f, entries).Data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		source, err := pack.Parse(data)
		if err != nil {
			return
		}
		var builder pack.Builder
		builder.Reset(source.Shard, source.Origin, source.After)
		entries, decodeErr := collectEntries(source)
		for _, err := range []error{decodeErr, builder.AddPack(source)} {
			if err != nil && (decodeErr == nil || !errors.Is(err, codec.ErrMalformed)) {
				t.Fatalf("error = %v, expected codec.ErrMalformed, and only if Entries fails (%v)", err, decodeErr)
			}
		}
		_ = crdt.NewState().ApplyPacks(source) // It must not panic.
		if decodeErr != nil {
			return
		}
		rebuilt, err := pack.Parse(builder.AppendTo(nil))
		assertion.RequireNoError(t, err)
		if actual, err := collectEntries(rebuilt); err != nil || !reflect.DeepEqual(actual, entries) {
			t.Errorf("entries of the rebuilt pack = %v, %v, expected %v", actual, err, entries)
		}
	})
}
