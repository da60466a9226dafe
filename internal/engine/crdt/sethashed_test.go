package crdt

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/shard"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

var testHasher = &shard.Hasher{Secret: shard.Secret{1, 2}, ShardCount: 12}

func hashElements(t testing.TB, elements []Element) HashedSet {
	hashed, err := BuildSet(nil, elements).ComputeHashedSet(testHasher, nil, func(int) {})
	assertion.RequireNoError(t, err)
	return hashed
}

// drawCopies returns adds and removes of a few values within spanMillis, some with several copies or duplicates, in any order.
func drawCopies(random *rand.Rand, spanMillis int64) (elements []Element) {
	for number := range 1 + random.IntN(8) {
		value, removed, isFinal := fmt.Append(nil, random.IntN(4)), random.IntN(3) == 0, random.IntN(3) == 0
		for copyIndex := range 1 + random.IntN(3) {
			stamp := Stamp{Timestamp: hlc.FromTime(time.UnixMilli(testStartMillis + random.Int64N(spanMillis))), Origin: stream.Origin(number)}
			if !isFinal {
				stamp.Floor = stamp.Timestamp.SubtractMillis(uint32(random.Int64N(spanMillis) >> random.IntN(8)))
			}
			element := NewElement(value, stamp, removed)
			if copyIndex > 0 && !isFinal && random.IntN(2) == 0 {
				elements = append(elements, NewElement(value, stamp.LowerBound(), removed)) // As Stamp.ForWrites has it.
				duplicate := decodeVersion(&element)
				duplicate.flags |= versionDuplicate
				element = NewElement(duplicate.encodeHidden(nil).Value, stamp, true)
			}
			elements = append(elements, element)
		}
	}
	random.Shuffle(len(elements), func(a, b int) { elements[a], elements[b] = elements[b], elements[a] })
	return elements
}

func TestHashedSetAgreesWithSetOrIsUndecided(t *testing.T) {
	const caseCount = 30_000
	decidedCount := 0
	for seed := range uint64(caseCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		spanMillis := int64(4000) << random.IntN(10)
		elements := drawCopies(random, spanMillis)
		var hashed HashedSet
		for rest := elements; len(rest) > 0; {
			count := 1 + random.IntN(len(rest))
			hashed, rest = MergeHashedSets(nil, hashed, hashElements(t, rest[:count])), rest[count:]
		}
		ttl, asOf := time.Duration(random.Int64N(2)*spanMillis)*time.Millisecond, testStartMillis+spanMillis+random.Int64N(spanMillis)
		actual, isDecided := hashed.SummarizeForQueries(nil, ttl, asOf)
		if !isDecided {
			continue
		}
		decidedCount++
		set := BuildSet(nil, elements)
		for _, instant := range []int64{asOf, max(actual.Validity.Start, 0), actual.Validity.End - 1} {
			if expected, _ := set.SummarizeForQueries(testHasher, nil, ttl, instant); !bytes.Equal(actual.Keys, expected.Keys) || !actual.Validity.Contains(asOf) {
				t.Fatalf("seed %d: summary as of %d = %v, expected keys %v as of %d", seed, asOf, actual, expected.Keys, instant)
			}
		}
		for cursor := set.NewCursor(); cursor.Next(); {
			if bound := map[bool]hlc.Timestamp{false: actual.LastAdd, true: actual.LastRemove}[cursor.Removed]; !cursor.IsHidden() && cursor.Stamp.Timestamp > bound {
				t.Fatalf("seed %d: element %v exceeds the bound %d", seed, cursor.Element, bound)
			}
		}
	}
	if decidedCount < caseCount/2 {
		t.Errorf("%d of %d cases were decided, expected at least half", decidedCount, caseCount)
	}
}

func TestHashedSetOfSeveralRuns(t *testing.T) {
	elements := make([]Element, 3*maxUnsortedEntries+100)
	for index := range elements {
		elements[index] = NewElement(fmt.Append(nil, index), Stamp{Timestamp: hlc.FromTime(time.UnixMilli(testStartMillis))}, index%7 == 0)
	}
	hashed := MergeHashedSets(nil, hashElements(t, elements[:50]), hashElements(t, elements[25:]))
	actual, isDecided := hashed.SummarizeForQueries(nil, time.Hour, testStartMillis)
	if expected, _ := BuildSet(nil, elements).SummarizeForQueries(testHasher, nil, time.Hour, testStartMillis); !isDecided || !bytes.Equal(actual.Keys, expected.Keys) {
		t.Errorf("isDecided = %t with %d keys, expected the set's %d", isDecided, actual.Keys.Len(), expected.Keys.Len())
	}
}

func FuzzHashedSet(f *testing.F) {
	elements := drawCopies(rand.New(rand.NewPCG(1, 0)), 10_000)
	f.Add([]byte(BuildSet(nil, elements)), []byte(hashElements(f, elements)))
	f.Fuzz(func(t *testing.T, set, stored []byte) {
		hashed, err := Set(set).ComputeHashedSet(testHasher, nil, func(int) {})
		if Set(set).Validate() == nil {
			assertion.RequireNoError(t, err)
		}
		if HashedSet(stored).Validate() == nil {
			merged := MergeHashedSets(nil, hashed, stored)
			assertion.RequireNoError(t, merged.Validate())
			merged.SummarizeForQueries(nil, testTTL, testStartMillis)
		}
	})
}
