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
	segmentSuffix   = ".log"
	segmentMagic    = "feeddbwl"
	formatVersion   = 3
	frameHeaderSize = 16
	readBufferSize  = 128 << 10
)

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

// containsFrame reports whether a valid frame starts anywhere in data, which was read at location.
func containsFrame(data []byte, location Location) bool {
	for ; len(data) >= frameHeaderSize; data, location = data[1:], location+1 {
		size, isValid := parseFrameHeader(data, location, int64(len(data)-frameHeaderSize))
		if isValid && hasValidChecksum(data, data[frameHeaderSize:][:size]) {
			return true
		}
	}
	return false
}

func encodeSegmentHeader(previousEnd Location) []byte {
	return codec.AppendUint64(append([]byte(segmentMagic), formatVersion), previousEnd)
}

// segmentReader reads the records of one segment at a time.
type segmentReader struct {
	file     vfs.File
	fileSize int64
	direct   directReader
	buffered *bufio.Reader
	location Location // Of the next record.
	header   [frameHeaderSize]byte
	record   []byte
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
	r.file, r.location = file, location
	info, err := file.Stat()
	if err != nil {
		return fmt.Errorf("stat log segment %d: %w", location.Segment(), err)
	}
	r.fileSize = info.Size()
	var source io.ReaderAt = file
	// Cached pages need not follow direct writes.
	if location.Segment() == log.getEnd().Segment() && log.isDirect.Load() && setDirect(file, true) {
		r.direct.file, source = file, &r.direct
	}
	r.buffered.Reset(io.NewSectionReader(source, location.offset(), r.fileSize-location.offset()))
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
	if magic, version := string(header.Raw(len(segmentMagic))), header.Byte(); magic != segmentMagic || version != formatVersion {
		return fmt.Errorf("log segment %d has format %q version %d, expected %q version %d", segment, magic, version, segmentMagic, formatVersion)
	}
	if expectedEnd := Location(header.Uint64()); previousEnd != 0 && previousEnd != expectedEnd {
		return &CorruptionError{previousEnd, fmt.Sprintf("expected valid records up to segment %d offset %d", expectedEnd.Segment(), expectedEnd.offset())}
	}
	return nil
}

// readRecord returns the next record, which is valid until the next call.
func (r *segmentReader) readRecord() ([]byte, error) {
	remainingSize := r.fileSize - r.location.offset() - frameHeaderSize
	if remainingSize < 0 {
		return nil, errNoRecord
	}
	if err := r.readFull(r.header[:]); err != nil {
		return nil, err
	}
	size, isValid := parseFrameHeader(r.header[:], r.location, remainingSize)
	if !isValid {
		return nil, errNoRecord
	}
	r.record = slices.Grow(r.record[:0], size)[:size]
	if err := r.readFull(r.record); err != nil {
		return nil, err
	}
	if !hasValidChecksum(r.header[:], r.record) {
		return nil, errNoRecord
	}
	r.location += Location(frameHeaderSize + size)
	return r.record, nil
}

func (r *segmentReader) readFull(buffer []byte) error {
	if _, err := io.ReadFull(r.buffered, buffer); err != nil {
		return fmt.Errorf("read log segment %d at offset %d: %w", r.location.Segment(), r.location.offset(), err)
	}
	return nil
}
