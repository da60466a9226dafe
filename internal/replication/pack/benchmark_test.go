package pack_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/replication/pack"
	"github.com/feeddb/feeddb/internal/replication/pack/packtest"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// BenchmarkCoalescer reads one stream after a 10-minute split: increments of 40,000 items, in packs of the lengths that their compaction leaves.
func BenchmarkCoalescer(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 0))
	ranks := rand.NewZipf(random, 1.01, 1, 40_000)
	var packs []pack.Pack
	var sequence uint64
	for _, length := range []int{80_000, 80_000, 26_000, 26_000, 6_400, 6_400, 1_600, 1_600, 400, 400} {
		entries := make([]stream.Entry, length)
		for index := range entries {
			sequence++
			unixMilli := 1<<40 + sequence*5/2
			op := operation.Op{
				ID: fmt.Append(nil, "v", ranks.Uint64()*7919%10_000_000), Changes: []operation.Change{{Kind: operation.KindIncrement, Integer: 1}},
				Identity: operation.Identity{High: (unixMilli - random.Uint64N(100)) << 16, Low: random.Uint64()},
			}
			entries[index] = stream.Entry{Origin: 1, Sequence: sequence, Timestamp: hlc.Timestamp(unixMilli << 20), Payload: op.AppendTo(nil)}
		}
		packs = append(packs, packtest.BuildPack(b, entries))
	}
	var coalescer pack.Coalescer
	var op operation.Op
	for b.Loop() {
		err := coalescer.ReadRows(packs, func() {})
		for found := true; found && err == nil; {
			_, found, err = coalescer.NextOp(&op)
		}
		assertion.RequireNoError(b, err)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/float64(sequence), "ns/entry")
}
