package packcache

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/replication"
)

const runLength = 10

var testStream = replication.StreamID{Origin: 7}

// newRun returns runLength entries of testStream, in the layout of docs/formats/log.md.
func newRun(t *testing.T, after uint64) replication.Run {
	var entries []byte
	for sequence := after + 1; sequence <= after+runLength; sequence++ {
		op := operation.Op{ID: fmt.Appendf(nil, "%08d", sequence)}
		entries = codec.AppendBytes(codec.AppendUint64(entries, sequence), op.AppendTo(nil))
	}
	header := codec.AppendUint64(codec.AppendUint64(codec.AppendUint64(nil, after<<16), testStream.Origin), uint64(len(entries))<<32|runLength)
	runs, err := replication.DecodeRuns(nil, append(header, entries...))
	assertion.RequireNoError(t, err)
	return runs[0]
}

func openCache(t *testing.T, fs vfs.FS, addedRunCount int) *Cache {
	cache, err := Open(fs, "packs")
	assertion.RequireNoError(t, err)
	for range addedRunCount {
		assertion.RequireNoError(t, cache.Add(newRun(t, cache.PackedThrough()[testStream]), nil))
	}
	return cache
}

// readChain follows the packs from after to the first gap.
func readChain(cache *Cache, after uint64) (through uint64, packCount int) {
	for ; ; packCount++ {
		stored, found := cache.Read(testStream, after, new([]byte))
		if !found {
			return after, packCount
		}
		after = stored.Through
	}
}

func TestPacksAreCompactedAcrossRestartsAndThenDeleted(t *testing.T) {
	fs := vfs.NewMem()
	openCache(t, fs, 100)
	cache := openCache(t, fs, 100)
	through, packCount := readChain(cache, 0)
	if names, _ := fs.List("packs"); through != 200*runLength || packCount > 12 || len(names) != packCount {
		t.Errorf("%d packs in %d files reach entry %d, expected at most 12 that reach %d", packCount, len(names), through, 200*runLength)
	}
	cache.Retain(map[replication.StreamID]uint64{testStream: through - 1})
	if names, _ := fs.List("packs"); len(names) != 1 {
		t.Errorf("files = %v, expected only the one with the last entry", names)
	}
	cache.Retain(nil)
	if cache.Size() != 0 {
		t.Errorf("size = %d, expected 0", cache.Size())
	}
}

func TestDamagedPackIsDeleted(t *testing.T) {
	fs := vfs.NewMem()
	cache := openCache(t, fs, 2)
	damaged := cache.files[testStream][1]
	file, err := fs.OpenReadWrite(cache.getPath(damaged), vfs.WriteCategoryUnspecified)
	assertion.RequireNoError(t, err)
	defer file.Close()
	_, err = file.WriteAt([]byte("x"), int64(damaged.size-12))
	assertion.RequireNoError(t, err)
	through, _ := readChain(cache, 0)
	if names, _ := fs.List("packs"); through != runLength || len(names) != 1 {
		t.Errorf("files %v reach entry %d, expected one that reaches %d", names, through, runLength)
	}
}
