package wal

import (
	"errors"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A power loss can destroy every block that is being written, so no write touches a block that holds
// the only copy of an fsynced frame. A block is written at its own offset once, when it is complete.
// Until then its frames are written to the segment's two tail blocks in turn. Each commit is one write.
// journal/torn-writes.md has the alternatives.

const (
	tailBlockCount = 2
	// prefixBlockCount counts the block of the header and the tail blocks, which precede the records.
	prefixBlockCount = 1 + tailBlockCount
)

// SimulatedDisk is implemented by an Options.FS that models a disk and a page cache of its own.
type SimulatedDisk interface {
	// BlockSize returns the number of bytes that a torn write destroys together, a power of two.
	BlockSize() int
	// EvictCache makes the reads of an fsynced file return what the disk holds.
	EvictCache(vfs.File)
}

// layout places the frames of a segment. The zero value is that of version 3: no tail blocks and no padding.
type layout struct{ blockSize int }

func (l layout) getPrefixSize() int64 { return int64(prefixBlockCount * l.blockSize) }

// findNextFrame returns the location of the frame after one of frameSize bytes. A frame completes its
// last block if it spans several, or if another of its size would not fit.
func (l layout) findNextFrame(location Location, frameSize int) Location {
	end, mask := location+Location(frameSize), Location(l.blockSize-1)
	switch {
	case l.blockSize == 0:
		return end
	case location.offset() == 0:
		return location + Location(l.getPrefixSize())
	case int(location&mask)+2*frameSize > l.blockSize:
		return (end + mask) &^ mask
	}
	return end
}

// segmentWriter appends frames to one segment.
type segmentWriter struct {
	vfs.File
	layout
	isDirect bool
	// buffer holds, between writes, the frames of the incomplete block.
	buffer        []byte
	tailIndex     int // Of the tail block that holds buffer.
	allocatedSize int64
	writtenSize   int64 // Including zeros.
	fullSize      int64 // No block beyond it is allocated ahead.
}

// writeFrame writes a record at location, and returns the location of the next.
func (w *segmentWriter) writeFrame(location Location, record []byte) (next Location, err error) {
	start := location - Location(len(w.buffer))
	next = w.findNextFrame(location, frameHeaderSize+len(record))
	w.buffer = appendFrame(reserveAligned(w.buffer, int(next-start)), location, record)
	if int(next-start) < w.blockSize {
		w.tailIndex = (w.tailIndex + 1) % tailBlockCount
		return next, w.writeBuffer(int64((1+w.tailIndex)*w.blockSize), w.blockSize)
	}
	size := w.allocateBlocks(start.offset(), next.offset())
	err = w.writeBuffer(start.offset(), size)
	// Some file systems accept the flag and then refuse the alignment.
	isFirstDirectWrite := w.isDirect && location.offset() == 0
	if isFirstDirectWrite && errors.Is(err, syscall.EINVAL) && setDirect(w.File, false) {
		w.isDirect = false
		err = w.writeBuffer(0, size)
	}
	w.buffer = w.buffer[:0]
	return next, err
}

// writeBuffer writes buffer, followed by zeros up to size bytes.
func (w *segmentWriter) writeBuffer(offset int64, size int) error {
	w.buffer = reserveAligned(w.buffer, size)
	blocks := w.buffer[:size]
	clear(blocks[len(w.buffer):])
	_, err := w.WriteAt(blocks, offset)
	return err
}
