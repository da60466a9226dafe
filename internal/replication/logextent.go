package replication

import "github.com/feeddb/feeddb/internal/engine/wal"

// logExtent is the part of the log that is in use. Only its own methods change its fields.
type logExtent struct {
	firstSegment   uint32       // The oldest segment that is not scheduled for truncation.
	lastRunSegment uint32       // No later segment holds an entry.
	lastLocation   wal.Location // Of the newest committed record.
}

// recordRecovered takes the locations of the recovered records, in order.
func (e *logExtent) recordRecovered(location wal.Location) {
	if e.lastLocation == 0 {
		e.firstSegment = location.Segment()
	}
	e.lastLocation, e.lastRunSegment = location, location.Segment()
}

func (e *logExtent) recordCommit(location wal.Location, hasEntries bool) {
	e.lastLocation = max(e.lastLocation, location)
	if hasEntries {
		e.lastRunSegment = max(e.lastRunSegment, location.Segment())
	}
}

// recordRelocation notes that copies of entries, which no Batch lists, follow lastLocation.
func (e *logExtent) recordRelocation() { e.lastRunSegment = e.lastLocation.Segment() }

// canTruncateBefore reports whether a segment in use precedes that of keep.
func (e *logExtent) canTruncateBefore(keep wal.Location) bool { return keep.Segment() > e.firstSegment }

func (e *logExtent) truncateBefore(keep wal.Location) { e.firstSegment = keep.Segment() }

// needsRotation reports whether the last segment holds entries, and at most one segment precedes it.
func (e *logExtent) needsRotation() bool {
	segment := e.lastLocation.Segment()
	return segment == e.lastRunSegment && segment <= e.firstSegment+1
}
