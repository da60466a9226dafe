package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Open visits every record in order, discards a torn last record and starts a new segment.
// When it returns, every visited record is durable. Any other damage gives a *CorruptionError.
func Open(options Options, visit func(Location, []byte) error) (*Log, error) {
	options.SegmentSize = cmp.Or(options.SegmentSize, DefaultSegmentSize)
	log := &Log{options: options, firstSegment: 1}
	segments, err := log.listSegments()
	if err != nil {
		return nil, err
	}
	if len(segments) > 0 {
		log.firstSegment = segments[0]
	}
	for index, segment := range segments {
		if err := log.recoverSegment(segment, index == len(segments)-1, visit); err != nil {
			return nil, err
		}
	}
	log.firstSegment = min(log.firstSegment, log.getEnd().Segment()+1)
	if err := log.startSegment(); err != nil {
		return nil, errors.Join(err, log.closeFile())
	}
	return log, nil
}

func (l *Log) listSegments() (segments []uint32, err error) {
	if err := l.options.FS.MkdirAll(l.options.Directory, 0o700); err != nil {
		return nil, fmt.Errorf("create log directory: %w", err)
	}
	if err := SyncDirectory(l.options.FS, l.options.FS.PathDir(l.options.Directory)); err != nil {
		return nil, err
	}
	names, err := l.options.FS.List(l.options.Directory)
	if err != nil {
		return nil, fmt.Errorf("list log segments: %w", err)
	}
	for _, name := range names {
		digits, isSegment := strings.CutSuffix(name, segmentSuffix)
		if segment, err := strconv.ParseUint(digits, 10, 32); isSegment && err == nil {
			segments = append(segments, uint32(segment))
		}
	}
	slices.Sort(segments)
	return segments, nil
}

func (l *Log) recoverSegment(segment uint32, isLast bool, visit func(Location, []byte) error) error {
	reader := acquireReader()
	defer reader.release()
	lastFrame := newLocation(segment, 0)
	err := reader.enterSegment(l, segment, l.getEnd())
	for err == nil {
		location := reader.location
		var record []byte
		if record, err = reader.readRecord(); err == nil {
			lastFrame, err = location, visit(location, record)
		}
	}
	if !errors.Is(err, errNoRecord) {
		return err
	}
	end := reader.location
	if isLast {
		if err := l.recoverTail(reader, lastFrame); err != nil {
			return err
		}
	}
	if end.offset() > 0 {
		l.end.Store(uint64(end))
		l.size.Add(reader.fileSize)
		return nil
	}
	if !isLast {
		return &CorruptionError{end, "invalid segment header"}
	}
	return l.removeSegment(segment)
}

// recoverTail checks that no valid frame follows the reader's location, then writes the last valid
// frame again and fsyncs it. An fsync alone is not enough: after a failed fsync in the previous
// process, the kernel may hold the frame in clean pages that never reached the disk.
func (l *Log) recoverTail(reader *segmentReader, lastFrame Location) error {
	tail := make([]byte, reader.fileSize-lastFrame.offset())
	if _, err := io.ReadFull(io.NewSectionReader(reader.file, lastFrame.offset(), int64(len(tail))), tail); err != nil {
		return fmt.Errorf("read the tail of log segment %d: %w", lastFrame.Segment(), err)
	}
	frameSize := reader.location - lastFrame
	if containsFrame(tail[frameSize:], reader.location) {
		return &CorruptionError{reader.location, "valid records follow an invalid one"}
	}
	file, err := l.options.FS.OpenReadWrite(l.getPath(lastFrame.Segment()), vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.WriteAt(tail[:frameSize], lastFrame.offset())
		err = errors.Join(err, file.Sync(), file.Close())
	}
	if err != nil {
		return fmt.Errorf("rewrite the tail of log segment %d: %w", lastFrame.Segment(), err)
	}
	return SyncDirectory(l.options.FS, l.options.Directory)
}
