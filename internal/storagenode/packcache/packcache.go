// Package packcache keeps the packs that a node prepares for an unreachable replica, one in each file.
//
// The log holds the same entries, so the files are never fsynced, and a file that is missing or
// damaged only makes a merge slower. A stream's positions are never reused, so no file can be outdated.
// The package starts no goroutine and reads no clock.
package packcache

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/feeddb/feeddb/internal/base/concurrency"
	"github.com/feeddb/feeddb/internal/replication"
	"github.com/feeddb/feeddb/internal/replication/pack"
)

const (
	// maxCompactedSize bounds, in bytes, the packs that are compacted into one. A larger pack repeats fewer
	// entities, but delays the receiver's live writes while it is logged.
	maxCompactedSize = 2 << 20
	// Packs are compacted once they total compactionFactor times the largest, so an entry is rewritten about four times.
	compactionFactor = 4
)

// Cache is the set of packs of one node. Read may run concurrently with any method, and the others one at a time.
type Cache struct {
	fs        vfs.FS
	directory string

	mutex sync.Mutex // Guards files.
	// files holds each stream's packs in ascending order of after and of through.
	files map[replication.StreamID][]packFile
	// packedThrough also covers the entries whose pack could not be written, which are not tried again.
	packedThrough map[replication.StreamID]uint64
}

// buildMemory is pooled, so that a node releases it after a split.
type buildMemory struct {
	builder          pack.Builder
	sources, encoded []byte
}

var buildMemoryPool concurrency.LargePool[buildMemory]

// Open lists the packs in directory, which it creates if necessary.
func Open(fs vfs.FS, directory string) (*Cache, error) {
	c := &Cache{fs: fs, directory: directory, files: map[replication.StreamID][]packFile{}, packedThrough: map[replication.StreamID]uint64{}}
	files, err := c.listFiles()
	if err != nil {
		return nil, fmt.Errorf("list the packs in %s: %w", directory, err)
	}
	for _, file := range files {
		if file.through <= c.packedThrough[file.StreamID] { // A crash left a source of a compacted pack.
			c.removeFiles(file)
		} else {
			c.files[file.StreamID], c.packedThrough[file.StreamID] = append(c.files[file.StreamID], file), file.through
		}
	}
	return c, nil
}

// PackedThrough returns the position up to which each stream has been added. The caller must not modify it.
func (c *Cache) PackedThrough() map[replication.StreamID]uint64 { return c.packedThrough }

// Size returns the total size of the files in bytes.
func (c *Cache) Size() (size int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, files := range c.files {
		for _, file := range files {
			size += int64(file.size)
		}
	}
	return size
}

// Add packs a run that is at or beyond its stream's PackedThrough. yield is as in pack.Builder.
func (c *Cache) Add(run replication.Run, yield func()) error {
	memory := buildMemoryPool.Get()
	defer buildMemoryPool.Put(memory)
	added := packFile{StreamID: run.StreamID(), after: run.After(), through: run.After() + uint64(run.Len())}
	c.packedThrough[added.StreamID] = added.through
	memory.builder.Yield = yield
	memory.builder.Reset(added.Shard, added.Origin, added.after)
	if err := addRun(&memory.builder, run); err != nil {
		return err
	}
	if err := c.writeFile(added, memory); err != nil {
		return err
	}
	if sources := c.selectCompaction(added.StreamID); len(sources) > 0 {
		return c.compactFiles(sources, memory)
	}
	return nil
}

func addRun(builder *pack.Builder, run replication.Run) (err error) {
	if run.IsPacked() {
		return builder.AddPack(run.Pack())
	}
	for run.Len() > 0 && err == nil {
		err = builder.AddEntry(run.Pop())
	}
	return err
}

// selectCompaction returns the longest series of a stream's newest packs that is worth compacting, if any.
func (c *Cache) selectCompaction(id replication.StreamID) (sources []packFile) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	files, totalSize, largestSize := c.files[id], 0, 0
	for index, file := range slices.Backward(files) {
		totalSize, largestSize = totalSize+file.size, max(largestSize, file.size)
		if totalSize > maxCompactedSize || index+1 < len(files) && file.through != files[index+1].after {
			break
		}
		if isLastCompaction := 4*totalSize >= 3*maxCompactedSize; totalSize >= compactionFactor*largestSize || isLastCompaction && 2*totalSize >= 3*largestSize {
			sources = files[index:]
		}
	}
	return slices.Clone(sources)
}

func (c *Cache) compactFiles(sources []packFile, memory *buildMemory) error {
	compacted := packFile{StreamID: sources[0].StreamID, after: sources[0].after, through: sources[len(sources)-1].through}
	memory.builder.Reset(compacted.Shard, compacted.Origin, compacted.after)
	memory.sources = memory.sources[:0]
	for _, source := range sources {
		stored, err := c.readFile(source, &memory.sources)
		if err == nil {
			err = memory.builder.AddPack(stored)
		}
		if err != nil {
			c.removeFiles(source)
			return err
		}
	}
	return c.writeFile(compacted, memory)
}

// writeFile saves the builder's pack as the newest of its stream, in place of the packs that it covers.
func (c *Cache) writeFile(file packFile, memory *buildMemory) error {
	memory.encoded = memory.builder.AppendTo(memory.encoded[:0])
	file.size = len(memory.encoded)
	created, err := c.fs.Create(c.getPath(file), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = created.WriteAt(memory.encoded, 0)
	err = errors.Join(err, created.Close())
	if err != nil {
		c.removeFiles(file)
		return err
	}
	covered := c.findFiles(file.StreamID, func(other packFile) bool { return other.after >= file.after })
	c.mutex.Lock()
	c.files[file.StreamID] = append(c.files[file.StreamID], file)
	c.mutex.Unlock()
	c.removeFiles(covered...)
	return nil
}

// Read appends to *buffer, and returns, the pack that holds the entry that follows after.
func (c *Cache) Read(id replication.StreamID, after uint64, buffer *[]byte) (stored pack.Pack, found bool) {
	for _, file := range c.findFiles(id, func(file packFile) bool { return file.after <= after && after < file.through }) {
		if stored, err := c.readFile(file, buffer); err == nil {
			return stored, true
		}
		c.removeFiles(file)
	}
	return pack.Pack{}, false
}

// Retain deletes every pack that has no entry after its stream's position in neededAfter, or whose stream has none.
func (c *Cache) Retain(neededAfter map[replication.StreamID]uint64) {
	for _, id := range slices.SortedFunc(maps.Keys(c.packedThrough), compareStreams) {
		after, isNeeded := neededAfter[id]
		c.removeFiles(c.findFiles(id, func(file packFile) bool { return !isNeeded || file.through <= after })...)
		if !isNeeded || c.packedThrough[id] <= after {
			delete(c.packedThrough, id)
		}
	}
}

func compareStreams(a, b replication.StreamID) int {
	return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.Origin, b.Origin))
}

func (c *Cache) findFiles(id replication.StreamID, matches func(packFile) bool) (found []packFile) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, file := range c.files[id] {
		if matches(file) {
			found = append(found, file)
		}
	}
	return found
}

func (c *Cache) removeFiles(files ...packFile) {
	for _, file := range files {
		c.mutex.Lock()
		c.files[file.StreamID] = slices.DeleteFunc(c.files[file.StreamID], func(other packFile) bool { return other == file })
		if len(c.files[file.StreamID]) == 0 {
			delete(c.files, file.StreamID)
		}
		c.mutex.Unlock()
		_ = c.fs.Remove(c.getPath(file)) // The next Open finds a file that remains.
	}
}
