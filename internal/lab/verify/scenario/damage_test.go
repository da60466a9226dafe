package scenario

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/engine/wal"
)

func TestTruncatedLogOpensWithFewerRecords(t *testing.T) {
	const writtenCount = 31
	options := wal.Options{FS: vfs.Default, Directory: filepath.Join(t.TempDir(), "log")}
	log, err := wal.Open(options, nil)
	for index := 0; index < writtenCount && err == nil; index++ {
		_, err = log.Append(bytes.Repeat([]byte{1}, 1000))
	}
	assertion.RequireNoError(t, err)
	assertion.RequireNoError(t, log.Close())
	assertion.RequireNoError(t, truncateLog(filepath.Dir(options.Directory), 10_000))
	recordCount := 0
	log, err = wal.Open(options, func(wal.Location, []byte) error {
		recordCount++
		return nil
	})
	assertion.RequireNoError(t, err)
	assertion.RequireNoError(t, log.Close())
	if recordCount == 0 || recordCount >= writtenCount {
		t.Errorf("the log has %d of %d records, expected some but not all", recordCount, writtenCount)
	}
}

func TestCorruptionReachesZerosOfDataButNotPadding(t *testing.T) {
	content, random, offsets := make([]byte, 4097), rand.New(rand.NewPCG(1, 0)), map[int]bool{}
	content[0], content[4096] = 1, 1
	for range 1000 {
		offsets[drawDataOffset(content, random)] = true
	}
	if len(offsets) != paddingSize+1 || !offsets[1] || !offsets[4096] {
		t.Errorf("offsets = %v, expected the first %d and 4096", offsets, paddingSize)
	}
}
