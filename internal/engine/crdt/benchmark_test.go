package crdt

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// BenchmarkDigestAfterSplit merges and hashes one viewer's set: 600 imported elements and 3 × 35 single adds.
func BenchmarkDigestAfterSplit(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 0))
	drawElements := func(count int, origin stream.Origin) (elements []Element) {
		for range count {
			elements = append(elements, NewElement(fmt.Append(nil, "i", random.IntN(1e7)), Stamp{Timestamp: hlc.Timestamp(uint64(origin) * random.Uint64() >> 1), Origin: origin}, false))
		}
		return elements
	}
	stored, added := make([]Set, 256), make([][]Element, 256)
	for index := range stored {
		stored[index], added[index] = BuildSet(nil, append(drawElements(600, 0), drawElements(35, 1)...)), drawElements(70, 2)
	}
	digester := NewSetDigester(0)
	var merged Set
	var err error
	for index := 0; b.Loop(); index = (index + 1) % len(stored) {
		merged, err = stored[index].MergeElements(merged, added[index])
		assertNoError(err)
		assertNoError(digester.AddSet(KeyHash{}, 0, merged, 0))
	}
}
