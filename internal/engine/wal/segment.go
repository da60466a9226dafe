package wal

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/feeddb/feeddb/internal/base/codec"
)

const (
	segmentSuffix = ".log"
	segmentMagic  = "feeddbwl"
	formatVersion = 4
	// unpaddedVersion is the earlier version, which is only read.
	unpaddedVersion = 3
	frameHeaderSize = 16
	readBufferSize  = 128 << 10
)

const segmentCategory vfs.DiskWriteCategory = "log segment"

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// errNoRecord means that the segment ends, or holds an invalid frame, at the reader's location.
var errNoRecord = errors.New("no valid record")

// appendFrame encodes a record. The frame names its own location, so a misdirected write is
// detected, and recovery can search for valid frames after a damaged one.
func appendFrame(buffer []byte, location Location, record []byte) []byte {
	start := len(buffer)
	buffer = binary.LittleEndian.AppendUint32(codec.AppendUint64(buffer, location), uint32(len(record)))
	return codec.AppendRaw(binary.LittleEndian.AppendUint32(buffer, computeChecksum(buffer[start:], record)), record)
}

func computeChecksum(header, record []byte) uint32 {
	return crc32.Update(crc32.Checksum(header[:12], castagnoli), castagnoli, record)
}

// parseFrameHeader returns the size of the record, if the header can start a frame at location
// with remainingSize bytes after it.
func parseFrameHeader(header []byte, location Location, remainingSize int64) (size int, isValid bool) {
	recordSize := int64(binary.LittleEndian.Uint32(header[8:]))
	return int(recordSize), Location(binary.LittleEndian.Uint64(header)) == location && recordSize <= remainingSize
}

func hasValidChecksum(header, record []byte) bool {
	return binary.LittleEndian.Uint32(header[12:]) == computeChecksum(header, record)
}

// parseFrame returns the record, if data starts with a valid frame of location.
func parseFrame(data []byte, location Location) (record []byte, isValid bool) {
	if len(data) < frameHeaderSize {
		return nil, false
	}
	size, isValid := parseFrameHeader(data, location, int64(len(data)-frameHeaderSize))
	if !isValid {
		return nil, false
	}
	record = data[frameHeaderSize:][:size]
	return record, hasValidChecksum(data, record)
}

// containsFrameAfter reports whether data holds, at any offset, a valid frame that follows end in its segment.
// A frame counts only if its location and its offset from start are equal under mask.
func containsFrameAfter(data []byte, start, mask, end Location) bool {
	for ; len(data) >= frameHeaderSize; data, start = data[1:], start+1 {
		if location := Location(binary.LittleEndian.Uint64(data)); location&mask == start&mask && location > end && location.Segment() == end.Segment() {
			if _, isValid := parseFrame(data, location); isValid {
				return true
			}
		}
	}
	return false
}

func encodeSegmentHeader(previousEnd Location) []byte {
	return codec.AppendUint64(append([]byte(segmentMagic), formatVersion), previousEnd)
}

// segmentReader reads the records of one segment at a time.
type segmentReader struct {
	file           vfs.File
	fileSize       int64
	direct         directReader
	buffered       *bufio.Reader
	bufferedOffset int64 // Of the next byte of buffered.
	layout         layout
	prefix         []byte   // The start of the segment, up to its first record.
	tailBlocks     []byte   // A part of prefix.
	location       Location // Of the next record.
	header         [frameHeaderSize]byte
	record         []byte
}

var readerPool = sync.Pool{New: func() any { return &segmentReader{buffered: bufio.NewReaderSize(nil, readBufferSize)} }}

func acquireReader() *segmentReader { return readerPool.Get().(*segmentReader) }

func (r *segmentReader) release() {
	r.closeFile()
	readerPool.Put(r)
}

func (r *segmentReader) closeFile() {
	if r.file != nil {
		r.file.Close() // The file was only read, so a failure loses nothing.
		r.file = nil
	}
}

// open positions the reader at location.
func (r *segmentReader) open(log *Log, location Location) error {
	if r.file != nil && r.location == location {
		return nil
	}
	r.closeFile()
	file, err := log.options.FS.Open(log.getPath(location.Segment()))
	if err != nil {
		return fmt.Errorf("open log segment %d: %w", location.Segment(), err)
	}
	r.file, r.location, r.layout = file, location, log.layout
	r.prefix = append(r.prefix[:0], make([]byte, r.layout.getPrefixSize())...)
	r.tailBlocks = r.prefix[r.layout.blockSize:]
	// The file's size is read after the tail, so that it covers every earlier block.
	log.tail.mutex.Lock()
	isOpen, isDirect := log.tail.segment == location.Segment(), log.tail.isDirect
	if isOpen {
		copy(r.tailBlocks, log.tail.frames)
	}
	log.tail.mutex.Unlock()
	info, err := file.Stat()
	if err != nil {
		return fmt.Errorf("stat log segment %d: %w", location.Segment(), err)
	}
	r.fileSize = info.Size()
	var source io.ReaderAt = file
	// Cached pages need not follow direct writes.
	if isOpen && isDirect && setDirect(file, true) {
		r.direct.file, source = file, &r.direct
	}
	r.bufferedOffset = min(location.offset(), r.fileSize)
	r.buffered.Reset(io.NewSectionReader(source, r.bufferedOffset, r.fileSize-r.bufferedOffset))
	if isOpen {
		return nil
	}
	return r.readPrefix()
}

// readPrefix reads the layout and the tail blocks of a closed segment.
func (r *segmentReader) readPrefix() error {
	if _, err := r.file.ReadAt(r.prefix, 0); err != nil && !errors.Is(err, io.EOF) {
		return fmt.Errorf("read the start of log segment %d: %w", r.location.Segment(), err)
	}
	header, isValid := parseFrame(r.prefix, newLocation(r.location.Segment(), 0))
	if isValid && len(header) > len(segmentMagic) && header[len(segmentMagic)] == unpaddedVersion {
		r.layout, r.tailBlocks = layout{}, nil
	}
	return nil
}

// enterSegment positions the reader after a segment's header. Unless previousEnd is 0, it checks
// that the previous segment's valid records ended there when this one was created.
func (r *segmentReader) enterSegment(log *Log, segment uint32, previousEnd Location) error {
	start := newLocation(segment, 0)
	if err := r.open(log, start); err != nil {
		return err
	}
	record, err := r.readRecord()
	if err != nil {
		return err
	}
	header := codec.NewReader(record)
	if magic, version := string(header.Raw(len(segmentMagic))), header.Byte(); magic != segmentMagic || version != formatVersion && version != unpaddedVersion {
		return fmt.Errorf("log segment %d has format %q version %d, expected %q version %d or %d", segment, magic, version, segmentMagic, unpaddedVersion, formatVersion)
	}
	if expectedEnd := Location(header.Uint64()); previousEnd != 0 && previousEnd != expectedEnd {
		return &CorruptionError{previousEnd, fmt.Sprintf("expected valid records up to segment %d offset %d", expectedEnd.Segment(), expectedEnd.offset())}
	}
	return nil
}

// readRecord returns the next record, which is valid until the next call.
func (r *segmentReader) readRecord() ([]byte, error) {
	record, err := r.readFrame()
	if err == nil {
		r.location = r.layout.findNextFrame(r.location, frameHeaderSize+len(record))
	}
	return record, err
}

// readFrame returns the record at the reader's location, from a tail block or else from its own offset.
func (r *segmentReader) readFrame() ([]byte, error) {
	for blocks, blockSize := r.tailBlocks, r.layout.blockSize; len(blocks) > 0; blocks = blocks[blockSize:] {
		if record, isValid := parseFrame(blocks[int(r.location.offset())%blockSize:blockSize], r.location); isValid {
			return record, nil
		}
	}
	remainingSize := r.fileSize - r.location.offset() - frameHeaderSize
	if remainingSize < 0 {
		return nil, errNoRecord
	}
	if err := r.readFull(r.header[:], r.location.offset()); err != nil {
		return nil, err
	}
	size, isValid := parseFrameHeader(r.header[:], r.location, remainingSize)
	if !isValid {
		return nil, errNoRecord
	}
	r.record = slices.Grow(r.record[:0], size)[:size]
	if err := r.readFull(r.record, r.bufferedOffset); err != nil {
		return nil, err
	}
	if !hasValidChecksum(r.header[:], r.record) {
		return nil, errNoRecord
	}
	return r.record, nil
}

// readFull fills buffer from an offset that is at least bufferedOffset.
func (r *segmentReader) readFull(buffer []byte, offset int64) error {
	_, err := r.buffered.Discard(int(offset - r.bufferedOffset))
	if err == nil {
		_, err = io.ReadFull(r.buffered, buffer)
	}
	if err != nil {
		return fmt.Errorf("read log segment %d at offset %d: %w", r.location.Segment(), offset, err)
	}
	r.bufferedOffset = offset + int64(len(buffer))
	return nil
}

// checkNoFrameFollows returns a *CorruptionError if a valid frame follows the invalid one at the reader's location.
func (r *segmentReader) checkNoFrameFollows() error {
	end := r.location
	rest := make([]byte, max(r.fileSize-end.offset(), 0))
	if _, err := io.ReadFull(io.NewSectionReader(r.file, end.offset(), int64(len(rest))), rest); err != nil {
		return fmt.Errorf("read the end of log segment %d: %w", end.Segment(), err)
	}
	if containsFrameAfter(rest, end, ^Location(0), end) || containsFrameAfter(r.tailBlocks, 0, Location(r.layout.blockSize-1), end) {
		return &CorruptionError{end, "valid records follow an invalid one"}
	}
	return nil
}
