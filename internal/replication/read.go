package replication

import (
	"fmt"
	"slices"
	"time"

	"github.com/feeddb/feeddb/internal/base/codec"
	"github.com/feeddb/feeddb/internal/cluster/shardmap"
	"github.com/feeddb/feeddb/internal/engine/wal"
)

// A peer has one fetch in flight, so the reply grows by FetchSize for each fetchRoundTrip of its round trip.
const (
	fetchRoundTrip = 50 * time.Millisecond
	maxFetchScale  = 4
)

// typicalEntrySize, in bytes, sizes buffers and estimates the size of a backlog.
const typicalEntrySize = 64

// ReadPlan selects ranges of streams from the log's records. It shares no state with the Machine.
type ReadPlan struct {
	// From is where the scan starts.
	From wal.Location
	// Size is the number of bytes of entries after which one read stops.
	Size      int
	ranges    []readRange
	firstLink []int32 // For each slot, 1 + the index of its first range, or 0.
	openCount int
	closed    []Run // Collected runs that cannot be extended: packed ones, and those that they follow.
}

type readRange struct {
	collected Run // The next entry to read follows it.
	through   uint64
	nextLink  int32 // 1 + the index of the slot's next range, or 0.
}

// add selects a stream's entries in (after, through] for the replica in target.
// It does nothing unless the log holds the first of them.
func (p *ReadPlan) add(stream *streamState, target slot, after, through uint64) {
	through = min(through, stream.committed)
	if after < stream.floor || after >= through {
		return
	}
	if location := stream.locate(after); p.openCount == 0 || location < p.From {
		p.From = location
	}
	source := stream.replica.slot
	for len(p.firstLink) <= int(source) {
		p.firstLink = append(p.firstLink, 0)
	}
	p.ranges = append(p.ranges, readRange{Run{slot: target, origin: stream.origin, after: after}, through, p.firstLink[source]})
	p.firstLink[source] = int32(len(p.ranges))
	p.openCount++
}

// Reserve divides buffer among the ranges for Collect, and returns it, grown if necessary.
func (p *ReadPlan) Reserve(buffer []byte) []byte {
	var longest uint64
	for index := range p.ranges {
		longest = max(longest, p.ranges[index].through-p.ranges[index].collected.after)
	}
	share := min(int(longest)*typicalEntrySize, 3*p.Size/2/max(len(p.ranges), 1))
	buffer = codec.Grow(buffer[:0], share*len(p.ranges))
	for index := range p.ranges {
		p.ranges[index].collected.data = buffer[index*share : index*share : (index+1)*share]
	}
	return buffer
}

// IsComplete reports whether every selected entry has been read.
func (p *ReadPlan) IsComplete() bool { return p.openCount == 0 }

// Collect copies the entries of a record that continue the plan's ranges, and returns their size in bytes.
func (p *ReadPlan) Collect(record []byte) (size int, err error) {
	reader := codec.NewReader(record)
	var next item
	for next.read(reader) {
		if next.kind != itemRun {
			continue
		}
		if run, selected := &next.run, p.findRange(&next.run); selected != nil {
			run.trim(selected.collected.lastSequence(), selected.through)
			p.collectRun(&selected.collected, *run)
			size += len(run.data)
			if run.lastSequence() == selected.through {
				p.openCount--
			}
		}
	}
	return size, reader.Err()
}

func (p *ReadPlan) collectRun(open *Run, run Run) {
	if !run.isPacked {
		open.data, open.count = append(open.data, run.data...), open.count+run.count
		return
	}
	if open.count > 0 {
		p.closed = append(p.closed, *open)
	}
	run.slot, run.data = open.slot, codec.AppendRaw(nil, run.data)
	p.closed = append(p.closed, run)
	open.after, open.count, open.data = run.lastSequence(), 0, open.data[len(open.data):]
}

// findRange returns the range whose next entry is in run, or nil.
func (p *ReadPlan) findRange(run *Run) *readRange {
	if int(run.slot) >= len(p.firstLink) {
		return nil
	}
	for link := p.firstLink[run.slot]; link != 0; link = p.ranges[link-1].nextLink {
		selected := &p.ranges[link-1]
		after := selected.collected.lastSequence()
		if selected.collected.origin == run.origin && run.after <= after && after < min(run.lastSequence(), selected.through) {
			return selected
		}
	}
	return nil
}

// TakeCollected returns the entries collected since the last call, in order within each stream.
// They are valid until the next Collect.
func (p *ReadPlan) TakeCollected() (runs []Run) {
	runs, p.closed = p.closed, nil
	for index := range p.ranges {
		if run := &p.ranges[index].collected; run.count > 0 {
			runs = append(runs, *run)
			run.after, run.count, run.data = run.lastSequence(), 0, run.data[:0]
		}
	}
	return runs
}

// PlanRead returns the plan for the body of a peer's Fetch. It omits ranges that the log does not hold.
func (f *fetcher) PlanRead(from shardmap.NodeID, body []byte) (*ReadPlan, error) {
	reader := codec.NewReader(body)
	readVersion(reader)
	intervals := readIntervals(nil, reader)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode fetch request: %w", err)
	}
	plan := &ReadPlan{Size: f.options.FetchSize}
	if peer := f.sessions.find(from); peer != nil {
		plan.Size *= min(1+int(peer.roundTrip/fetchRoundTrip), maxFetchScale)
	}
	for _, requested := range intervals {
		if replica := f.replicas.find(requested.key.receiverSlot()); replica != nil && !replica.isRemoved() {
			if index, found := slices.BinarySearch(replica.origins, requested.origin); found {
				plan.add(replica.streams[index], requested.key.senderSlot(), requested.after, requested.through)
			}
		}
	}
	return plan, nil
}
