package wal

import (
	"errors"
	"syscall"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Where the file system allows it, the open segment bypasses the page cache, and its blocks are
// allocated ahead. That saves a quarter to a half of the CPU of a commit: see journal/group-commit.md.

const (
	// blockSize is the alignment of the offsets, sizes and memory of direct I/O.
	blockSize = 4096
	// A segment is extended by a quarter of its size, within these bounds.
	minExtension = 64 << 10
	maxExtension = 4 << 20
	// The first write to a block changes the file's metadata, which costs its fsync further disk requests.
	// So a write of up to maxPaddedSize that reaches such a block also writes paddingSize zeros.
	maxPaddedSize = 128 << 10
	paddingSize   = 512 << 10
)

func alignUp(size int) int { return (size + blockSize - 1) &^ (blockSize - 1) }

// reserveAligned returns buffer, or a copy of it, in aligned memory with a capacity of alignUp(size).
func reserveAligned(buffer []byte, size int) []byte {
	if alignUp(size) <= cap(buffer) {
		return buffer
	}
	memory := make([]byte, alignUp(size+size/4)+blockSize)
	padding := -uintptr(unsafe.Pointer(&memory[0])) % blockSize
	return append(memory[padding:padding], buffer...)
}

// segmentWriter appends frames to one segment.
type segmentWriter struct {
	vfs.File
	isDirect bool
	// buffer holds, between the writes of a direct segment, the frames in its last partial block.
	buffer        []byte
	allocatedSize int64
	writtenSize   int64 // Including zeros.
	fullSize      int64 // No block beyond it is allocated ahead.
}

// writeFrame writes a record at the location where the previous one ends.
func (w *segmentWriter) writeFrame(location Location, record []byte) error {
	offset := location.offset() - int64(len(w.buffer))
	w.buffer = appendFrame(reserveAligned(w.buffer, len(w.buffer)+frameHeaderSize+len(record)), location, record)
	if w.isDirect {
		err := w.writeBlocks(offset)
		// Some file systems accept the flag and then refuse the alignment.
		if location.offset() > 0 || !errors.Is(err, syscall.EINVAL) || !setDirect(w.File, false) {
			return err
		}
		w.isDirect = false
	}
	_, err := w.WriteAt(w.buffer, offset)
	w.buffer = w.buffer[:0]
	return err
}

func (w *segmentWriter) writeBlocks(offset int64) error {
	size := alignUp(len(w.buffer))
	end := offset + int64(size)
	if end > w.allocatedSize {
		newSize := max(end, min(end+int64(alignUp(int(min(max(end/4, minExtension), maxExtension)))), w.fullSize))
		extendFile(w.File, w.allocatedSize, newSize)
		w.allocatedSize = newSize
	}
	if end > w.writtenSize && size <= maxPaddedSize {
		w.writtenSize = min(end+paddingSize, w.allocatedSize&^(blockSize-1))
		size = int(w.writtenSize - offset)
		w.buffer = reserveAligned(w.buffer, size)
	}
	blocks := w.buffer[:size]
	clear(blocks[len(w.buffer):])
	if _, err := w.WriteAt(blocks, offset); err != nil {
		return err
	}
	w.buffer = append(w.buffer[:0], w.buffer[len(w.buffer)&^(blockSize-1):]...)
	return nil
}

// directReader reads any range of a file that is set to direct I/O.
type directReader struct {
	file   vfs.File
	buffer []byte
}

func (r *directReader) ReadAt(data []byte, offset int64) (int, error) {
	padding := int(offset % blockSize)
	r.buffer = reserveAligned(r.buffer[:0], padding+len(data))[:alignUp(padding+len(data))]
	size, err := r.file.ReadAt(r.buffer, offset-int64(padding))
	if size = copy(data, r.buffer[min(padding, size):size]); size == len(data) {
		err = nil
	}
	return size, err
}
