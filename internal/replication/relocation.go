package replication

import "github.com/feeddb/feeddb/internal/engine/wal"

// A handoff may last for any time, and the log is truncated only from its start. So the entries of a removed replica
// are appended again, under their own positions, once they alone keep old segments.

// relocation is the copying of one stream's entries to the end of the log.
type relocation struct {
	salvageState
	end   uint64       // The position of source. Recovery would take a new entry between the copies for a gap.
	index []indexPoint // Of the copies.
}

// advanceRelocation copies one stream at a time.
func (d *departures) advanceRelocation() {
	switch current := d.relocation; {
	case current == nil:
	case current.isRunning:
	case current.source.replica.state != stateHandingOff || current.source.appended != current.end:
		d.relocation = nil
	case current.through == current.end:
		// Segments are deleted only after a later record is durable.
		current.source.index, d.relocation = current.index, nil
		d.beginRelocation()
	default:
		d.startSalvage(&current.salvageState)
	}
}

// beginRelocation selects the oldest stream of a removed replica, if the needed part of the log
// has advanced by more segments than the stream spans. That keeps copying below the other writes.
func (d *departures) beginRelocation() {
	var oldest *streamState
	for _, replica := range d.replicas.all {
		for index := 0; replica.state == stateHandingOff && index < len(replica.streams); index++ {
			if stream := replica.streams[index]; len(stream.index) > 0 && (oldest == nil || stream.index[0].location < oldest.index[0].location) {
				oldest = stream
			}
		}
	}
	if oldest == nil || d.relocation != nil {
		return
	}
	first, last := oldest.index[0].location.Segment(), oldest.index[len(oldest.index)-1].location.Segment()
	if d.logRetainer.findOldestNeeded(false).Segment() > last+(last-first) {
		d.relocation = &relocation{salvageState: salvageState{source: oldest, after: oldest.floor, through: oldest.floor, isRelocation: true}, end: oldest.committed}
	}
}

// appendCopies logs run again, which holds the entries that follow the relocated ones.
func (d *departures) appendCopies(run *Run) {
	current, batch := d.relocation, d.pipelines.getNext(PipelineLive)
	run.slot, run.origin, run.after = current.source.slot, current.source.origin, current.through
	batch.Record = run.appendItem(batch.Record, &batch.lastOrigin)
	current.index = append(current.index, indexPoint{run.after, d.log.lastLocation})
	d.log.recordRelocation()
}

// recoverRun is commit for a run that is read from the log. One below the floor starts a relocation, which
// was complete before the segments of the original entries were deleted.
func (s *streamState) recoverRun(run *Run, location wal.Location) {
	if run.count > 0 && run.after < s.floor {
		s.floor, s.committed, s.appended, s.index = run.after, run.after, run.after, s.index[:0]
	}
	s.commit(run.after, run.lastSequence(), location)
}
