package wal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/feeddb/feeddb/internal/base/durable"
)

// Open visits every record in order, discards a torn last record and starts a new segment.
// When it returns, every visited record is durable. Any other damage gives a *CorruptionError.
func Open(options Options, visit func(Location, []byte) error) (*Log, error) {
	options.SegmentSize = cmp.Or(options.SegmentSize, DefaultSegmentSize)
	log := &Log{options: options, layout: layout{diskBlockSize}, firstSegment: 1}
	if disk, isSimulated := options.FS.(SimulatedDisk); isSimulated {
		log.layout.blockSize = disk.BlockSize()
	}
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
	if err := durable.CreateDirectory(l.options.FS, l.options.Directory); err != nil {
		return nil, fmt.Errorf("create log directory: %w", err)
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
	if isLast {
		if err := l.syncRecoveredSegment(segment); err != nil {
			return err
		}
	}
	reader := acquireReader()
	defer reader.release()
	err := reader.enterSegment(l, segment, l.getEnd())
	for err == nil {
		location := reader.location
		var record []byte
		record, err = reader.readRecord()
		if err == nil {
			err = visit(location, record)
		}
	}
	if !errors.Is(err, errNoRecord) {
		return err
	}
	end := reader.location
	if isLast {
		if err := reader.checkNoFrameFollows(); err != nil {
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

// syncRecoveredSegment makes durable whatever reads of the segment return. An fsync alone is not enough:
// after a failed fsync in the previous process, the page cache may hold frames that never reach the disk.
func (l *Log) syncRecoveredSegment(segment uint32) error {
	file, err := l.options.FS.OpenReadWrite(l.getPath(segment), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = file.Sync()
		if disk, isSimulated := l.options.FS.(SimulatedDisk); isSimulated {
			disk.EvictCache(file)
		}
		err = errors.Join(err, evictCache(file), file.Close())
	}
	if err != nil {
		return fmt.Errorf("fsync log segment %d: %w", segment, err)
	}
	return durable.SyncDirectory(l.options.FS, l.options.Directory)
}
