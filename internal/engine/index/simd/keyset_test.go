package simd

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/feeddb/feeddb/internal/model/query"
)

func TestKeySetMarksExactlyItsMembers(t *testing.T) {
	var set KeySet // Reused, so that its buckets hold the indexes of earlier lists.
	forEachImplementation(t, func(random *rand.Rand, length int) {
		members := drawValues[uint64](random, random.IntN(1+length*length))
		for index := range min(random.IntN(2*windowLength), len(members)) { // Some buckets fill or exceed a window.
			members[index] = members[0] ^ uint64(index)
		}
		keys, isMember := drawValues[uint64](random, length), make([]bool, length)
		for index := range keys {
			if len(members) > 0 && random.IntN(4) > 0 {
				keys[index] = members[random.IntN(min(len(members), 1+index*index))] ^ random.Uint64N(3)>>1<<random.IntN(64)
			}
			isMember[index] = random.IntN(8) == 0
		}
		wasMarked := slices.Clone(isMember)
		set.Reset(query.NewKeyList(slices.Clone(members)...))
		set.MarkMembers(isMember, keys)
		for index, key := range keys {
			if expected := wasMarked[index] || slices.Contains(members, key); isMember[index] != expected {
				t.Errorf("isMember of key %#x among %d members = %t, expected %t", key, len(members), isMember[index], expected)
			}
		}
	})
}
