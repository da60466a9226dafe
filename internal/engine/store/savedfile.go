package store

import (
	"bufio"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/feeddb/feeddb/internal/base/blockfile"
	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/engine/crdt"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/zeebo/xxh3"
)

// savedIndexVersion is that of docs/formats/saved-index.md.
const savedIndexVersion = 1

// savedHeader starts the manifest of an image and of a delta.
type savedHeader struct {
	FormatVersion int `json:"format_version"`
	// Build identifies the executable. Any other may analyze text, score or lay out memory differently.
	Build    string `json:"build"`
	SeriesID uint64 `json:"series_id"`
}

// openExecutable prefers the link of Linux, which leads to the running executable even after an upgrade has replaced its file.
func openExecutable() (*os.File, error) {
	if file, err := os.Open("/proc/self/exe"); err == nil {
		return file, nil
	}
	path, err := os.Executable()
	if err != nil {
		return nil, err
	}
	return os.Open(path)
}

// getBuildID hashes the executable. Open calls it first, because on other systems an upgrade may later replace the file.
var getBuildID = sync.OnceValue(func() string {
	var hash xxh3.Hasher
	file, err := openExecutable()
	if err == nil {
		_, err = io.Copy(&hash, file)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		return "unknown " + rand.Text() // It matches no other process.
	}
	return fmt.Sprintf("%x", hash.Sum128().Bytes())
})

func newSavedHeader(seriesID uint64) savedHeader {
	return savedHeader{savedIndexVersion, getBuildID(), seriesID}
}

func (h savedHeader) check(seriesID uint64) error {
	if expected := newSavedHeader(seriesID); h != expected {
		return fmt.Errorf("the file has header %+v, expected %+v", h, expected)
	}
	return nil
}

// stateID identifies the stored state of a shard, as far as its indexed entities depend on it.
type stateID [2]uint64

func (m *metadata) computeStateID() stateID {
	relevant := metadata{applied: m.applied, entityDigest: m.entityDigest, purgeCount: m.purgeCount, evictedAsOf: m.evictedAsOf}
	hash := xxh3.Hash128(relevant.appendTo(nil))
	return stateID{hash.Lo, hash.Hi}
}

// entitySummary is what a shard otherwise computes from all of its entities.
type entitySummary struct {
	WrittenDigests crdt.WrittenDigests `json:"written_digests"`
	LatestWrite    hlc.Timestamp       `json:"latest_write"`
}

// summarizeEntities requires that the caller holds the mutex. It is exact if the shard has no active changes.
func (s *shardState) summarizeEntities() entitySummary {
	return entitySummary{slices.Clone(s.writtenDigests), s.latestFrozenWrite}
}

// writeSavedFile durably writes a file under the store's throttle. write returns its manifest. An error of check ends it.
func (x *savedIndexes) writeSavedFile(path string, check func(writtenBytes int64) error, write func(*blockfile.Writer) (manifest any, _ error)) (sizeBytes int64, err error) {
	file, err := x.store.options.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return 0, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: bytesPerSync})
	defer func() { err = errors.Join(err, file.Close()) }()
	buffer, slice := bufio.NewWriterSize(file, tableBufferBytes), concurrency.Slice{}
	writer := blockfile.NewWriter(buffer, func(writtenBytes int64) error {
		x.store.throttle.EndSlice(&slice)
		return check(writtenBytes)
	})
	manifest, err := write(writer)
	if err == nil {
		sizeBytes, err = writer.Finish(manifest)
	}
	if err == nil {
		err = errors.Join(buffer.Flush(), file.Sync())
	}
	return sizeBytes, err
}

// readSavedFile decodes the manifest of a file, and then calls read.
func (x *savedIndexes) readSavedFile(name string, manifest any, read func(*blockfile.Reader) error) error {
	file, err := x.store.options.FS.Open(x.joinPath(name))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	reader, err := blockfile.Open(file, info.Size(), manifest)
	if err == nil {
		err = read(reader)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", name, err)
	}
	return nil
}
