// Package packtest builds packs for tests.
package packtest

import (
	"slices"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/replication/pack"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// BuildPack returns the pack of one or more consecutive entries of one stream.
func BuildPack(t testing.TB, entries []stream.Entry) pack.Pack {
	var builder pack.Builder
	builder.Reset(entries[0].Shard, entries[0].Origin, entries[0].Sequence-1)
	for _, entry := range entries {
		if err := builder.AddEntry(entry); err != nil {
			t.Fatal(err)
		}
	}
	built, err := pack.Parse(builder.AppendTo(nil))
	assertion.RequireNoError(t, err)
	return built
}

// SplitStreams returns the entries of each stream.
func SplitStreams(entries []stream.Entry) (streams [][]stream.Entry) {
	for _, entry := range entries {
		index := slices.IndexFunc(streams, func(known []stream.Entry) bool {
			return known[0].Shard == entry.Shard && known[0].Origin == entry.Origin
		})
		if index < 0 {
			index, streams = len(streams), append(streams, nil)
		}
		streams[index] = append(streams[index], entry)
	}
	return streams
}

// BuildPacks encodes consecutive entries of one stream as packs of packLength entries.
func BuildPacks(t testing.TB, entries []stream.Entry, packLength int) (packs []pack.Pack) {
	for chunk := range slices.Chunk(entries, packLength) {
		packs = append(packs, BuildPack(t, chunk))
	}
	return packs
}
