package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestShortScanReadsOnlyItsOwnBlocks(t *testing.T) {
	const recordCount, valueSize = 10, 64 << 10
	s, err := Open(Options{Directory: "store", ShardCount: 1, FS: vfs.NewMem()})
	assertion.RequireNoError(t, err)
	defer s.Close()
	formatKey := func(index byte) []byte { return keyspaceSet.appendKey(nil, 0, []byte{index}) }
	tables := &tableWriter{store: &s.tableStore}
	for index := range byte(recordCount) {
		tables.writeRecord(formatKey(index), make([]byte, valueSize), false)
	}
	assertion.RequireNoError(t, s.ingestTables(tables))
	for start := range byte(recordCount) {
		for end := start + 1; end <= recordCount; end++ {
			iterator, err := s.database.NewIter(newShortScanOptions(formatKey(start), formatKey(end)))
			assertion.RequireNoError(t, err)
			var foundCount byte
			for valid := iterator.First(); valid; valid = iterator.Next() {
				foundCount++
			}
			if blockCount := iterator.Stats().InternalStats.BlockBytes / valueSize; foundCount != end-start || blockCount != uint64(foundCount) {
				t.Errorf("the scan of [%d, %d) found %d records in %d blocks, expected %d of each", start, end, foundCount, blockCount, end-start)
			}
			assertion.RequireNoError(t, iterator.Close())
		}
	}
}
