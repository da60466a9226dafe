package tier

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestMemberTableAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, keyCount := range []uint64{1, 12, 100, 3000} {
		var table memberTable
		expected := map[uint64]member{}
		for round := range uint32(50_000) {
			switch key := random.Uint64N(keyCount) << 8; random.IntN(3) {
			case 0:
				table.put(key, member{round: round})
				expected[key] = member{round: round}
			case 1:
				table.remove(key)
				delete(expected, key)
			default:
				expectedMember, expectedIsMember := expected[key]
				if actual, isMember := table.find(key); actual != expectedMember || isMember != expectedIsMember {
					t.Fatalf("step %d with %d keys: find(%d) = %v, %v, expected %v, %v", round, keyCount, key, actual, isMember, expectedMember, expectedIsMember)
				}
			}
		}
		if keys := slices.Sorted(slices.Values(table.listKeys())); table.count != len(expected) || !slices.Equal(keys, slices.Sorted(maps.Keys(expected))) {
			t.Errorf("%d keys: the table counts %d and lists %d, expected %d", keyCount, table.count, len(keys), len(expected))
		}
	}
}
