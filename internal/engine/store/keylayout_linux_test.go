package store

import (
	"encoding/binary"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"sort"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/engine/store/listcache"
	"github.com/feeddb/feeddb/internal/model/query"
)

// storedKeySize covers a query key and its expiry in seconds.
const storedKeySize = 12

// storedKeyMerger merges sorted keys. It has no removes, so it bounds the cost of such a layout from below.
type storedKeyMerger struct{ *valueMerger }

func (m storedKeyMerger) MergeNewer(value []byte) error { return m.MergeOlder(value) }

func (m storedKeyMerger) MergeOlder(older []byte) error {
	result := m.spare[:0]
	for added := range slices.Chunk(m.merged, storedKeySize) {
		key := binary.LittleEndian.Uint64(added)
		end := storedKeySize * sort.Search(len(older)/storedKeySize, func(index int) bool { return binary.LittleEndian.Uint64(older[index*storedKeySize:]) >= key })
		result, older = append(append(result, older[:end]...), added...), older[end:]
	}
	m.merged, m.spare = append(result, older...), m.merged
	return nil
}

func (m storedKeyMerger) Finish(bool) ([]byte, io.Closer, error) { return m.merged, m, nil }

// BenchmarkStoredKeys is BenchmarkRealViewers for a prototype that stores each viewer's sorted query keys.
func BenchmarkStoredKeys(b *testing.B) {
	const viewerCount, checkpointCount = 500, 10
	s, err := Open(Options{Directory: b.TempDir(), ShardCount: 1, ListCacheBytes: 1 << 20, BlockCacheBytes: 2 << 20})
	assertion.RequireNoError(b, err)
	defer s.Close()
	assertion.RequireNoError(b, s.database.Close())
	config := s.newDatabaseConfig()
	config.Lock, config.Merger.Merge = s.databaseConfig.Lock, func(key, value []byte) (pebble.ValueMerger, error) {
		merger, err := newValueMerger(key, value)
		return storedKeyMerger{merger.(*valueMerger)}, err
	}
	s.database, err = pebble.Open(s.joinPath("pebble"), config)
	assertion.RequireNoError(b, err)
	formatKey := func(viewer int) []byte { return keyspaceSet.appendKey(nil, 0, []byte{byte(viewer >> 8), byte(viewer)}) }
	addKeys := func(count int) {
		tables, keys := &tableWriter{store: s}, make([]uint64, count)
		var value []byte
		for viewer := range viewerCount {
			for index := range keys {
				keys[index] = rand.Uint64()
			}
			slices.Sort(keys)
			value = value[:0]
			for _, key := range keys {
				value = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(value, key), 1+rand.Uint32N(1e6))
			}
			tables.writeRecord(formatKey(viewer), value, false)
		}
		assertion.RequireNoError(b, s.ingestTables(tables))
		waitForCompactions(b, s)
	}
	addKeys(200 + *seenCountFlag - checkpointCount**addCountFlag)
	measurePhase(b, "add", func() int {
		for range checkpointCount {
			addKeys(*addCountFlag)
		}
		return viewerCount * checkpointCount * *addCountFlag
	})
	b.ReportMetric(float64(s.database.Metrics().ReadAmp()), "sorted-runs")
	var summary crdt.Summary
	var lists []query.KeyList
	readViewers := func(beforeBatch func()) int {
		for position, number := range rand.Perm(8 * viewerCount) {
			if position%(viewerCount/10) == 0 {
				beforeBatch()
			}
			key := formatKey(number % viewerCount)
			assertion.RequireNoError(b, s.scanRecords(s.database, newShortScanOptions(key, append(key, 0)), func(_, value []byte) error {
				keys, end := summary.Keys[:0], crdt.UnboundedInterval().End
				for ; len(value) >= storedKeySize; value = value[storedKeySize:] {
					if expiry := int64(binary.LittleEndian.Uint32(value[8:])); expiry > 0 {
						keys, end = binary.LittleEndian.AppendUint64(keys, binary.LittleEndian.Uint64(value)), min(end, expiry)
					}
				}
				summary.Keys, summary.Validity.End = keys, end
				return nil
			}))
			s.lists.Insert(0, crdt.ComputeSeededHash(key), []listcache.Set{{Summary: summary}}, nil)
			lists = listcache.AppendCopy(lists[:0], summary.Keys)
		}
		return 8 * viewerCount
	}
	ballast := make([]byte, 128<<20)
	readViewers(func() {})
	measurePhase(b, "miss", func() int { return readViewers(func() {}) })
	measurePhase(b, "disk-miss", func() int { return readViewers(func() { evictTables(b, s) }) })
	runtime.KeepAlive(ballast)
}
