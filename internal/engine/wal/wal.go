// Package wal implements a checksummed, segmented write-ahead log. A record is one group commit:
// it is fsynced before the next is written, so only the last record can be torn.
// docs/formats/log.md gives the layout.
package wal

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/feeddb/feeddb/internal/base/durable"
)

// Limits and defaults, in bytes.
const (
	MaxRecordSize      = 256 << 20
	DefaultSegmentSize = 32 << 20
)

// Location addresses a record: its segment number in the high 32 bits and its offset in the low 32.
// Locations increase in the order of appending.
type Location uint64

func newLocation(segment uint32, offset int64) Location {
	return Location(segment)<<32 | Location(offset)
}

// Segment returns the segment number.
func (l Location) Segment() uint32 { return uint32(l >> 32) }

func (l Location) offset() int64 { return int64(uint32(l)) }

// CorruptionError reports damage that a crash during an append cannot explain.
type CorruptionError struct {
	Location Location
	Reason   string
}

func (e *CorruptionError) Error() string {
	return fmt.Sprintf("log segment %d is corrupt at offset %d: %s", e.Location.Segment(), e.Location.offset(), e.Reason)
}

// Options configures a Log.
type Options struct {
	FS        vfs.FS
	Directory string
	// SegmentSize is the size in bytes at which a new segment starts. 0 means DefaultSegmentSize.
	SegmentSize int64
}

// Log is an open write-ahead log. It is safe for concurrent use.
type Log struct {
	options Options
	layout  layout
	end     atomic.Uint64 // The Location after the last fsynced record.
	size    atomic.Int64

	// tail describes the open segment, whose tail blocks change while it is read. It is updated before end.
	tail struct {
		mutex    sync.Mutex
		segment  uint32
		isDirect bool   // The segment bypasses the page cache.
		frames   []byte // Those of the incomplete block.
	}

	appendMutex sync.Mutex // Guards the next two fields.
	file        segmentWriter
	failure     error // Sticky: after a failed write or fsync the file's content is unknown.

	truncateMutex sync.Mutex // Guards firstSegment.
	firstSegment  uint32
}

// Append writes a record and returns once it is fsynced. After one failure every call fails.
func (l *Log) Append(record []byte) (Location, error) {
	if len(record) > MaxRecordSize {
		return 0, fmt.Errorf("append to log: record of %d bytes exceeds the maximum %d", len(record), MaxRecordSize)
	}
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	if l.failure == nil && l.getRecordsSize() >= l.options.SegmentSize {
		l.failure = l.startSegment()
	}
	location := l.getEnd()
	if l.failure == nil {
		l.failure = l.writeRecord(location, record)
	}
	return location, l.failure
}

// Rotate starts a new segment unless the open one has no records, so that Truncate can delete all earlier records.
func (l *Log) Rotate() error {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	if l.failure == nil && l.getRecordsSize() > 0 {
		l.failure = l.startSegment()
	}
	return l.failure
}

// getRecordsSize returns the bytes that the records of the open segment occupy.
func (l *Log) getRecordsSize() int64 { return l.getEnd().offset() - l.layout.getPrefixSize() }

func (l *Log) getEnd() Location { return Location(l.end.Load()) }

func (l *Log) writeRecord(location Location, record []byte) error {
	previousSize := l.file.allocatedSize
	end, err := l.file.writeFrame(location, record)
	if err != nil {
		return fmt.Errorf("write log segment %d at offset %d: %w", location.Segment(), location.offset(), err)
	}
	if err := l.file.SyncData(); err != nil {
		return fmt.Errorf("fsync log segment %d: %w", location.Segment(), err)
	}
	l.tail.mutex.Lock()
	l.tail.segment, l.tail.isDirect, l.tail.frames = location.Segment(), l.file.isDirect, append(l.tail.frames[:0], l.file.buffer...)
	l.tail.mutex.Unlock()
	l.end.Store(uint64(end))
	l.size.Add(l.file.allocatedSize - previousSize)
	return nil
}

// startSegment closes the current segment and creates the next, whose header records where the current one ends.
func (l *Log) startSegment() error {
	previousEnd := l.getEnd()
	segment := previousEnd.Segment() + 1
	if err := l.closeFile(); err != nil {
		return err
	}
	file, err := l.options.FS.Create(l.getPath(segment), segmentCategory)
	if err != nil {
		return fmt.Errorf("create log segment %d: %w", segment, err)
	}
	l.file = segmentWriter{File: file, layout: l.layout, isDirect: setDirect(file, true), buffer: l.file.buffer[:0], fullSize: l.options.SegmentSize}
	if err := l.writeRecord(newLocation(segment, 0), encodeSegmentHeader(previousEnd)); err != nil {
		return err
	}
	return durable.SyncDirectory(l.options.FS, l.options.Directory)
}

// Scan visits the records from a location to the end of the log, until visit returns false.
// A record is valid only during the call.
func (l *Log) Scan(from Location, visit func(Location, []byte) bool) error {
	end := l.getEnd()
	reader := acquireReader()
	defer reader.release()
	for location := from; location < end; {
		if err := reader.open(l, location); err != nil {
			return err
		}
		for reader.location < end {
			recordLocation := reader.location
			record, err := reader.readRecord()
			if errors.Is(err, errNoRecord) && location.Segment() < end.Segment() {
				break
			} else if errors.Is(err, errNoRecord) {
				return &CorruptionError{recordLocation, "invalid record"}
			} else if err != nil || !visit(recordLocation, record) {
				return err
			}
		}
		if reader.location >= end {
			break
		}
		if err := reader.enterSegment(l, location.Segment()+1, reader.location); errors.Is(err, errNoRecord) {
			return &CorruptionError{reader.location, "invalid segment header"}
		} else if err != nil {
			return err
		}
		location = reader.location
	}
	return nil
}

// Truncate deletes the segments that precede the one that holds keep.
func (l *Log) Truncate(keep Location) error {
	l.truncateMutex.Lock()
	defer l.truncateMutex.Unlock()
	for ; l.firstSegment < min(keep, l.getEnd()).Segment(); l.firstSegment++ {
		info, err := l.options.FS.Stat(l.getPath(l.firstSegment))
		if err == nil {
			err = l.removeSegment(l.firstSegment)
		}
		if err != nil {
			return fmt.Errorf("truncate log segment %d: %w", l.firstSegment, err)
		}
		l.size.Add(-info.Size())
	}
	return nil
}

// removeSegment makes each removal durable by itself, so that a crash leaves no gap in the segment numbers.
func (l *Log) removeSegment(segment uint32) error {
	if err := l.options.FS.Remove(l.getPath(segment)); err != nil {
		return err
	}
	return durable.SyncDirectory(l.options.FS, l.options.Directory)
}

// Size returns the total size of the segments in bytes.
func (l *Log) Size() int64 { return l.size.Load() }

// Close closes the current segment. Later appends fail.
func (l *Log) Close() error {
	l.appendMutex.Lock()
	defer l.appendMutex.Unlock()
	l.failure = errors.New("log is closed")
	return l.closeFile()
}

func (l *Log) closeFile() error {
	if l.file.File == nil {
		return nil
	}
	err := l.file.Close()
	l.file.File = nil
	return err
}

func (l *Log) getPath(segment uint32) string {
	return l.options.FS.PathJoin(l.options.Directory, fmt.Sprintf("%010d%s", segment, segmentSuffix))
}
