package wal

import (
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Where the file system allows it, the open segment bypasses the page cache, and its blocks are
// allocated ahead. That saves a quarter to a half of the CPU of a commit: see journal/group-commit.md.

const (
	// diskBlockSize is the alignment of the offsets, sizes and memory of direct I/O, and the unit of a torn write.
	diskBlockSize = 4096
	// A segment is extended by a quarter of its size, within these bounds.
	minExtension = 64 << 10
	maxExtension = 4 << 20
	// The first write to a block changes the file's metadata, which costs its fsync further disk requests.
	// So a write of up to maxPaddedSize that reaches such a block also writes paddingSize zeros.
	maxPaddedSize = 128 << 10
	paddingSize   = 512 << 10
)

func alignUp(size int) int { return (size + diskBlockSize - 1) &^ (diskBlockSize - 1) }

// reserveAligned returns buffer, or a copy of it, in aligned memory with a capacity of alignUp(size).
func reserveAligned(buffer []byte, size int) []byte {
	if alignUp(size) <= cap(buffer) {
		return buffer
	}
	memory := make([]byte, alignUp(size+size/4)+diskBlockSize)
	padding := -uintptr(unsafe.Pointer(&memory[0])) % diskBlockSize
	return append(memory[padding:padding], buffer...)
}

// allocateBlocks prepares the write of the blocks from offset to end, and returns its size.
func (w *segmentWriter) allocateBlocks(offset, end int64) (size int) {
	if !w.isDirect {
		w.allocatedSize = max(w.allocatedSize, end)
		return int(end - offset)
	}
	if end > w.allocatedSize {
		newSize := max(end, min(end+int64(alignUp(int(min(max(end/4, minExtension), maxExtension)))), w.fullSize))
		extendFile(w.File, w.allocatedSize, newSize)
		w.allocatedSize = newSize
	}
	if end > w.writtenSize && end-offset <= maxPaddedSize {
		w.writtenSize = min(end+paddingSize, w.allocatedSize&^(diskBlockSize-1))
		end = w.writtenSize
	}
	return int(end - offset)
}

// directReader reads any range of a file that is set to direct I/O.
type directReader struct {
	file   vfs.File
	buffer []byte
}

func (r *directReader) ReadAt(data []byte, offset int64) (int, error) {
	padding := int(offset % diskBlockSize)
	r.buffer = reserveAligned(r.buffer[:0], padding+len(data))[:alignUp(padding+len(data))]
	size, err := r.file.ReadAt(r.buffer, offset-int64(padding))
	size = copy(data, r.buffer[min(padding, size):size])
	if size == len(data) {
		err = nil
	}
	return size, err
}
