package replication

import (
	"fmt"

	"github.com/feeddb/feeddb/internal/codec"
	"github.com/feeddb/feeddb/internal/stream"
	"github.com/feeddb/feeddb/internal/wal"
)

// ReadPlan selects ranges of streams from the log's records. It shares no state with the Machine.
type ReadPlan struct {
	// From is where the scan starts.
	From      wal.Location
	ranges    []readRange
	firstLink []int32 // For each slot, 1 + the index of its first range, or 0.
	openCount int
}

type readRange struct {
	origin         stream.Origin
	after, through uint64 // after advances as entries are selected.
	nextLink       int32  // 1 + the index of the slot's next range, or 0.
	collected      Run
}

// add selects a stream's entries in (after, through] for the replica in target.
// It does nothing unless the log holds the first of them.
func (p *ReadPlan) add(stream *streamState, target slot, after, through uint64) {
	if through = min(through, stream.committed); after < stream.floor || after >= through {
		return
	}
	if location := stream.locate(after); p.openCount == 0 || location < p.From {
		p.From = location
	}
	source := stream.replica.slot
	for len(p.firstLink) <= int(source) {
		p.firstLink = append(p.firstLink, 0)
	}
	p.ranges = append(p.ranges, readRange{stream.origin, after, through, p.firstLink[source], Run{slot: target, origin: stream.origin, after: after}})
	p.firstLink[source] = int32(len(p.ranges))
	p.openCount++
}

// IsComplete reports whether every selected entry has been read.
func (p *ReadPlan) IsComplete() bool { return p.openCount == 0 }

// selectRuns visits the parts of a record that continue the plan's ranges.
func (p *ReadPlan) selectRuns(record []byte, visit func(*readRange, Run)) error {
	reader := codec.NewReader(record)
	var next item
	for next.read(reader) {
		run := &next.run
		if next.kind != itemRun || int(run.slot) >= len(p.firstLink) {
			continue
		}
		for link := p.firstLink[run.slot]; link != 0; link = p.ranges[link-1].nextLink {
			selected := &p.ranges[link-1]
			if selected.origin != run.origin || selected.after < run.after || selected.after >= min(run.through(), selected.through) {
				continue
			}
			run.trim(selected.after, selected.through)
			if selected.after = run.through(); selected.after == selected.through {
				p.openCount--
			}
			visit(selected, *run)
			break
		}
	}
	return reader.Err()
}

// Select appends the selected runs of the next record, which they alias, to runs.
func (p *ReadPlan) Select(runs []Run, record []byte) ([]Run, error) {
	err := p.selectRuns(record, func(_ *readRange, run Run) { runs = append(runs, run) })
	return runs, err
}

// Collect copies the selected entries of the next record, and returns their size in bytes.
func (p *ReadPlan) Collect(record []byte) (size int, err error) {
	err = p.selectRuns(record, func(selected *readRange, run Run) {
		selected.collected.data = append(selected.collected.data, run.data...)
		selected.collected.count += run.count
		size += len(run.data)
	})
	return size, err
}

// AppendCollected encodes the collected entries for DecodeRuns, as one run for each stream.
func (p *ReadPlan) AppendCollected(buffer []byte) []byte {
	for index := range p.ranges {
		if run := &p.ranges[index].collected; run.count > 0 {
			buffer = run.appendTo(buffer)
		}
	}
	return buffer
}

// PlanRead returns the plan for the body of a peer's Fetch. It omits ranges that the log does not hold.
func (m *Machine) PlanRead(body []byte) (*ReadPlan, error) {
	reader := codec.NewReader(body)
	readVersion(reader)
	intervals := readIntervals(nil, reader)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode fetch request: %w", err)
	}
	plan := &ReadPlan{}
	for _, requested := range intervals {
		if replica := m.findReplica(requested.key.receiverSlot()); replica != nil && !replica.isDropping {
			if index, found := replica.searchStream(requested.origin); found {
				plan.add(replica.streams[index], requested.key.senderSlot(), requested.after, requested.through)
			}
		}
	}
	return plan, nil
}
