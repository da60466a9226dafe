package replication

import (
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/engine/wal"
	"github.com/feeddb/feeddb/internal/model/operation"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

// Salvage divides one part of a stream whose handoff a receiver has refused for good. Streams have no
// gaps, so the entries that can still be merged move to a new stream, with their timestamps.
// The driver reads Plan once, calls Split, makes the result durable and calls FinishSalvage.
type Salvage struct {
	Plan ReadPlan

	options   Options
	state     *salvageState
	readCount uint64
	mergeable Run
}

// salvageRead keeps the log from location on until salvage has finished, since its stream may be relocated or dropped meanwhile.
type salvageRead struct {
	salvage  *Salvage
	location wal.Location
}

// salvageState tracks the salvage of the entries of source that follow after.
type salvageState struct {
	source       *streamState
	after        uint64
	through      uint64        // The entries in (after, through] are salvaged.
	destination  stream.Origin // Of the new stream.
	rejectBefore int64         // Of the receiver that refused the entry that follows after.
	isRunning    bool
	isRelocation bool // The entries are only copied, and stay in source.
}

// canMerge decodes entry into op, and reports whether its merge needs no identity or tombstone that precedes horizon.
// Once there is a horizon, the increments that a clearing op or a counter set has subtracted may be cleared or unmerged.
// An older register would lose to a clearing op only on the replicas that have not dropped the cleared entity.
func (o *Options) canMerge(op *operation.Op, entry *stream.Entry, horizon int64) bool {
	if op.Decode(entry.Payload) != nil {
		return false
	}
	hasOldIdentity := !op.Identity.IsZero() && op.Identity.UnixMilli() < horizon
	hasOldFloor := op.WindowMillis != 0 && entry.Timestamp.SubtractMillis(op.WindowMillis).UnixMilli() < horizon
	needsOldTombstone := entry.Timestamp.UnixMilli() < horizon && (op.HasChange(operation.KindAdd) || o.writesExpiringRegister(op))
	subtractsOldIncrements := horizon != 0 && (op.ClearedThrough != 0 || op.HasChange(operation.KindSetCounter))
	hasRecentIdentity := !hasOldIdentity && !hasOldFloor
	return hasRecentIdentity && !needsOldTombstone && !subtractsOldIncrements
}

func (o *Options) writesExpiringRegister(op *operation.Op) bool {
	writesLifecycle := op.Lifecycle == operation.LifecycleDelete || op.Lifecycle == operation.LifecycleRestore
	writesRegister := op.HasChange(operation.KindSet) || op.HasChange(operation.KindInitial) ||
		writesLifecycle
	return writesRegister && o.HasRetention != nil && o.HasRetention(op.Collection)
}

// adaptToHorizon raises the floor of op, which is stamped at the Unix millisecond stampedAt, to horizon. If op precedes
// horizon, what other copies have overwritten may be reclaimed. Unless it increments, it then becomes a write of its own.
func adaptToHorizon(op *operation.Op, stampedAt, horizon int64) {
	if op.Identity.UnixMilli() >= horizon && stampedAt > horizon {
		op.WindowMillis = uint32(min(int64(op.WindowMillis), stampedAt-horizon))
	} else if !op.HasIncrement() {
		op.Identity, op.WindowMillis = operation.Identity{}, 0
	}
}

// Split returns the entries of runs that cannot be merged: an increment might count twice, or an add might undo a remove.
func (s *Salvage) Split(runs []Run) (unmerged []stream.Entry, _ error) {
	var op operation.Op
	for _, run := range runs {
		s.readCount += run.count
		for entry, err := range run.Entries() {
			if err != nil {
				return nil, err
			}
			if !s.state.isRelocation && op.Decode(entry.Payload) == nil {
				if op.ClearedThrough != 0 { // A repeat would subtract twice, and the members clear the entity by themselves.
					continue
				}
				adaptToHorizon(&op, entry.Timestamp.UnixMilli(), s.state.rejectBefore)
				entry.Payload = op.AppendTo(nil)
			}
			if s.state.isRelocation || s.options.canMerge(&op, &entry, s.state.rejectBefore) {
				s.mergeable.data = appendEntry(s.mergeable.data, entry.Timestamp, entry.Payload)
				s.mergeable.count++
			} else {
				entry.Payload = slices.Clone(entry.Payload)
				unmerged = append(unmerged, entry)
			}
		}
	}
	return unmerged, nil
}

func (r *replicaDeparture) findSalvage(source *streamState) *salvageState {
	for _, state := range slices.Backward(r.salvages) {
		if state.source == source {
			return state
		}
	}
	return nil
}

// getHandoffEnd returns the position up to which the members must hold the stream itself.
func (s *streamState) getHandoffEnd() uint64 {
	if state := s.replica.findSalvage(s); state != nil && state.through == s.appended {
		return state.after
	}
	return s.appended
}

// beginSalvage records that a receiver has refused the entry of source that follows after.
func (d *departures) beginSalvage(source *streamState, after uint64, rejectBefore int64) {
	replica, after := source.replica, max(after, source.floor)
	if previous := replica.findSalvage(source); after < source.committed && (previous == nil || after < previous.after) {
		destination := stream.Origin(d.options.Random())
		replica.salvages = append(replica.salvages, &salvageState{source: source, after: after, through: after, destination: destination, rejectBefore: rejectBefore})
	}
}

func (d *departures) advanceSalvages(replica *replica) {
	for _, state := range replica.salvages {
		d.startSalvage(state)
	}
}

// startSalvage asks the driver to read the next entries, unless there are none or it is reading.
func (d *departures) startSalvage(state *salvageState) {
	if !state.isRunning && state.through < state.source.committed {
		salvage := &Salvage{Plan: ReadPlan{Size: min(d.options.FetchSize, maxHandoffSize)}, options: d.options, state: state}
		salvage.Plan.add(state.source, state.source.slot, state.through, state.source.committed)
		d.salvageReads = append(d.salvageReads, salvageRead{salvage, salvage.Plan.From})
		state.isRunning, d.actions.Salvages = true, append(d.actions.Salvages, salvage)
	}
}

// FinishSalvage records that the entries that Split returned are durable outside the log.
func (d *departures) FinishSalvage(now time.Duration, salvage *Salvage) {
	d.setNow(now)
	d.salvageReads = slices.DeleteFunc(d.salvageReads, func(read salvageRead) bool { return read.salvage == salvage })
	state, run := salvage.state, &salvage.mergeable
	switch replica := state.source.replica; {
	case run.count == 0 || replica.state != stateHandingOff:
	case state.isRelocation:
		d.appendCopies(run)
	default:
		destination := replica.getStream(state.destination)
		run.slot, run.origin, run.after = replica.slot, destination.origin, destination.appended
		d.pipelines.appendRun(d.now, destination, run, PipelineLive)
	}
	state.through, state.isRunning = state.through+salvage.readCount, false
}

// limitToSalvageReads returns location, or that of a salvage's read in progress if that is lower.
func (d *departures) limitToSalvageReads(location wal.Location) wal.Location {
	for _, read := range d.salvageReads {
		location = min(location, read.location)
	}
	return location
}
