package crdt

import (
	"maps"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/weights"
)

func readAmounts(set Set) (map[string]decay.Amount, error) {
	reader, amounts := AcquireWeightsReader(), map[string]decay.Amount{}
	defer reader.Release()
	entries, err := reader.ReadMap(set, time.Second)
	for _, entry := range entries {
		amounts[string(entry.Key)] = entry.Value
	}
	return amounts, err
}

// FuzzFoldWeights checks that no write can panic a read, and that folding valid ones keeps their map.
func FuzzFoldWeights(f *testing.F) {
	var writes [][]byte
	for _, kind := range []weights.Kind{weights.KindIncrement, weights.KindSet, weights.KindInitial} {
		writes = append(writes, weights.AppendHeader(nil, kind, weights.Undated).AppendNumber([]byte("cats"), 1.5))
	}
	summary := []byte(weights.AppendHeader(nil, weights.KindSummary, 5).AppendSum([]byte("cats"), decay.Sum{}))
	f.Add(writes[1], writes[0], writes[2], uint8(4))
	f.Add(summary, writes[0], writes[1], uint8(3))
	f.Add(writes[0], writes[2], writes[0][:20], uint8(2))
	f.Fuzz(func(t *testing.T, first, second, third []byte, horizon uint8) {
		var elements []Element
		for index, write := range [][]byte{first, second, third} {
			elements = append(elements, NewElement(write, Stamp{Timestamp: hlc.FromTime(time.UnixMilli(int64(1 + index)))}, false))
		}
		set := BuildSet(nil, elements)
		expected, err := readAmounts(set)
		folded, _, foldErr := set.foldWeights(time.Second, int64(horizon))
		for _, element := range elements {
			if !weights.Write(element.Value).IsValidInOp() {
				return
			}
		}
		actual, readErr := readAmounts(folded)
		if err != nil || foldErr != nil || readErr != nil || !maps.Equal(actual, expected) {
			t.Errorf("the folded map is %v, expected %v (errors %v, %v, %v)", actual, expected, err, foldErr, readErr)
		}
	})
}
