package weights

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/decay"
	"github.com/feeddb/feeddb/internal/model/shard"
)

// Entry is one key of a map. Its value is a number from a request, or a stored amount.
type Entry[T float64 | decay.Amount] struct {
	Key   []byte
	Value T
}

// Weight is a value divided by the largest magnitude of its map, in units of 1/One. It is an integer so that
// a sum does not depend on the order of its terms, which differs between the ways in which a search finds an item.
type Weight int64

// One is the largest magnitude. A sum of api.MaxSourceWeights weights cannot overflow.
const One Weight = 1 << 56

// ComputeGain returns what a sum of weights adds to a score. It is monotonic, and at most boost in magnitude.
func (w Weight) ComputeGain(boost float64) float64 {
	return float64(boost * (float64(min(max(w, -One), One)) / float64(One))) // The conversion forbids a fused multiply-add.
}

// List is what a weighted source uses of a map: a query.KeyList, followed by the Weight of each key in 8 little-endian bytes.
// Weights are ratios, so decay does not change a List.
type List []byte

const listEntrySize = 16

// Len returns the number of keys.
func (l List) Len() int { return len(l) / listEntrySize }

// GetKeys returns the query.KeyList.
func (l List) GetKeys() []byte { return l[:8*l.Len()] }

// GetWeight returns the weight of the key at index.
func (l List) GetWeight(index int) Weight {
	return Weight(binary.LittleEndian.Uint64(l[8*(l.Len()+index):]))
}

// AppendNumberList appends the List of a map from a request. It reorders entries.
func AppendNumberList(buffer []byte, hasher *shard.Hasher, entries []Entry[float64]) []byte {
	return appendList(buffer, hasher, entries, func(value, largest float64) float64 { return value / largest })
}

// AppendAmountList appends the List of a stored map. It reorders entries.
func AppendAmountList(buffer []byte, hasher *shard.Hasher, entries []Entry[decay.Amount]) []byte {
	return appendList(buffer, hasher, entries, decay.Amount.Divide)
}

func appendList[T float64 | decay.Amount](buffer []byte, hasher *shard.Hasher, entries []Entry[T], divide func(value, largest T) float64) []byte {
	type weightedKey struct {
		key    uint64
		weight Weight
	}
	entries = SelectLargest(entries, api.MaxSourceWeights)
	var largest T
	for _, entry := range entries {
		largest = max(largest, entry.Value, -entry.Value)
	}
	keys := make([]weightedKey, 0, api.MaxSourceWeights)
	for _, entry := range entries {
		keys = append(keys, weightedKey{hasher.ComputeKey(entry.Key), Weight(math.Round(divide(entry.Value, largest) * float64(One)))})
	}
	slices.SortFunc(keys, func(a, b weightedKey) int { return cmp.Compare(a.key, b.key) })
	for _, next := range keys {
		buffer = codec.AppendUint64(buffer, next.key)
	}
	for _, next := range keys {
		buffer = codec.AppendUint64(buffer, uint64(next.weight))
	}
	return buffer
}

// Compare orders by descending magnitude, and then by key.
func Compare[T float64 | decay.Amount](a, b Entry[T]) int {
	if order := cmp.Compare(max(b.Value, -b.Value), max(a.Value, -a.Value)); order != 0 {
		return order
	}
	return bytes.Compare(a.Key, b.Key)
}

// SelectLargest returns, in any order, the first limit nonzero entries by Compare. It moves them to the start of entries.
func SelectLargest[T float64 | decay.Amount](entries []Entry[T], limit int) []Entry[T] {
	selected := entries[:0]
	var cutoff Entry[T] // Zero, or an entry that limit-1 others precede.
	for index, entry := range entries {
		if Compare(entry, cutoff) >= 0 {
			continue
		}
		entries[index] = entries[len(selected)]
		if selected = append(selected, entry); len(selected) == 2*limit {
			slices.SortFunc(selected, Compare)
			selected, cutoff = selected[:limit], selected[limit-1]
		}
	}
	if len(selected) > limit {
		slices.SortFunc(selected, Compare)
	}
	return selected[:min(len(selected), limit)]
}
