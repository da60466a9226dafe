package shard

import (
	"slices"
	"testing"

	"github.com/feeddb/feeddb/internal/base/codec"
)

func TestFullSetRoundTrips(t *testing.T) {
	for _, shardCount := range []int{0, 1, 63, 64, 65, 256, MaxCount} {
		set := FullSet(shardCount)
		if decoded := ReadSet(codec.NewReader(set.AppendTo(nil))); decoded != set || set.Len() != shardCount {
			t.Errorf("FullSet(%d) has %d shards and decodes to %d", shardCount, set.Len(), decoded.Len())
		}
	}
}

func TestSetAlgebra(t *testing.T) {
	left, right := SetOf(1, 64, 900), SetOf(64, 65)
	actual := slices.Collect(left.Union(right).Subtract(left.Intersect(right)).All())
	if expected := []ID{1, 65, 900}; !slices.Equal(actual, expected) {
		t.Errorf("symmetric difference = %v, expected %v", actual, expected)
	}
}

func TestShardIsHashModuloCount(t *testing.T) {
	const hashOfA = 0xd24ec4f1a98c6e5b // The published xxHash64 of "a".
	for _, shardCount := range []int{1, 10, 256} {
		if actual, expected := ForEntity([]byte("a"), shardCount), ID(hashOfA%uint64(shardCount)); actual != expected {
			t.Errorf("%d shards: shard = %d, expected %d", shardCount, actual, expected)
		}
	}
}
