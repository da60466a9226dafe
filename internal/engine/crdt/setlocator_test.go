package crdt

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/query"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

const (
	testStartMillis = 1_800_000_000_000
	testTTL         = 2 * time.Second
)

// drawVariedElements covers every size of a header and of a window, with and without shared stamps.
func drawVariedElements(random *rand.Rand) []Element {
	stamps := make([]Stamp, 1<<random.IntN(8))
	for index := range stamps {
		stamp := Stamp{Timestamp: hlc.FromTime(time.UnixMilli(testStartMillis + 1000*random.Int64N(4))), Origin: stream.Origin(random.IntN(2))}
		if random.IntN(3) != 0 {
			stamp.Origin, stamp.Floor = stream.Origin(2+index), stamp.Timestamp.SubtractMillis(1<<random.IntN(30))
		}
		stamps[index] = stamp
	}
	elements := make([]Element, 1+random.IntN(600))
	for index := range elements {
		stamp, width := stamps[random.IntN(len(stamps))], []int{1, 1, 1, 15, 16, 36, 300, 2100}[random.IntN(1+random.IntN(8))]
		elements[index] = NewElement(fmt.Appendf(nil, "%0*d", width, random.IntN(500)), stamp, stamp.Origin%4 == 1)
	}
	return elements
}

// compareSummaryWithCursor accepts any result for a malformed set.
func compareSummaryWithCursor(t *testing.T, set Set) {
	const asOf = testStartMillis + 2500
	actual, err := set.SummarizeForQueries(testHasher, nil, testTTL, asOf)
	expected, cursor := Summary{Validity: UnboundedInterval()}, set.NewCursor()
	var keys []uint64
	for cursor.Next() {
		if cursor.Removed {
			expected.LastRemove = max(expected.LastRemove, cursor.Stamp.Timestamp)
		} else {
			expected.LastAdd = max(expected.LastAdd, cursor.Stamp.Timestamp)
		}
		if cursor.IsPresent(testTTL, asOf, &expected.Validity) {
			keys = append(keys, testHasher.ComputeKey(cursor.Value))
		}
	}
	expected.Keys = query.AppendKeys(nil, keys)
	if cursor.Err() == nil && (err != nil || !reflect.DeepEqual(actual, expected)) {
		t.Fatalf("summary of %x = %v with error %v, expected %v", set, actual, err, expected)
	}
}

func TestLocatedElementsEqualDecodedElements(t *testing.T) {
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		elements := drawVariedElements(random)
		expected, split := BuildSet(nil, elements), random.IntN(1+len(elements)>>random.IntN(9))
		compareSummaryWithCursor(t, expected)
		if merged, err := BuildSet(nil, elements[split:]).MergeElements(nil, elements[:split]); err != nil || !bytes.Equal(merged, expected) {
			t.Fatalf("seed %d: the merge of %d elements differs from the set of all elements: error %v", seed, split, err)
		}
		if _, err := expected[:len(expected)-1].SummarizeForQueries(testHasher, nil, 0, 0); err == nil {
			t.Fatalf("seed %d: the summary of a truncated set has no error", seed)
		}
	}
}

func FuzzSummarizeForQueries(f *testing.F) {
	elements := drawVariedElements(rand.New(rand.NewPCG(1, 0)))
	f.Add([]byte(BuildSet(nil, elements[:min(len(elements), 20)])))
	f.Fuzz(func(t *testing.T, set []byte) { compareSummaryWithCursor(t, set) })
}
