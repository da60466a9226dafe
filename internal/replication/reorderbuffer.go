package replication

import (
	"slices"
	"time"
)

const (
	maxReorderBufferSize = 8 << 20
	maxReorderBufferAge  = 3 * time.Second
)

// reorderBuffer holds pushed runs that follow a gap, and the runs from a held counter set on. A fetch always ends a round trip behind its stream's
// origin, so without this buffer a busy stream would never return to the live pipeline.
// Dropping it is safe: the entries are fetched instead.
type reorderBuffer struct {
	data          []byte
	streams       []*streamState // Those that may have buffered runs.
	startedAt     time.Duration
	deferredCount int
}

func (b *reorderBuffer) add(now time.Duration, stream *streamState, run Run) {
	if len(b.data) > maxReorderBufferSize {
		b.clear()
	}
	if len(b.data) == 0 {
		b.startedAt = now
	}
	if len(stream.outOfOrderRuns) == 0 {
		b.streams = append(b.streams, stream)
	}
	b.deferredCount += run.Len()
	b.data = append(b.data, run.data...)
	run.data = b.data[len(b.data)-len(run.data):]
	index := len(stream.outOfOrderRuns)
	for index > 0 && stream.outOfOrderRuns[index-1].after > run.after {
		index--
	}
	stream.outOfOrderRuns = slices.Insert(stream.outOfOrderRuns, index, run)
}

func (b *reorderBuffer) expire(now time.Duration) {
	if now-b.startedAt > maxReorderBufferAge {
		b.clear()
	}
}

func (b *reorderBuffer) clear() {
	for _, stream := range b.streams {
		stream.outOfOrderRuns = nil
	}
	b.data, b.streams = nil, nil
}

// drainReorderBuffer appends the buffered runs that no longer follow a gap.
func (q *sequencer) drainReorderBuffer(stream *streamState) {
	for len(stream.outOfOrderRuns) > 0 && q.tryAppendOrdered(stream, &stream.outOfOrderRuns[0], PipelineLive) {
		stream.outOfOrderRuns = stream.outOfOrderRuns[1:]
	}
}

// TakeDeferredCount returns how many pushed entries have arrived behind a backlog since the last call.
func (q *sequencer) TakeDeferredCount() (count int) {
	count, q.reorderBuffer.deferredCount = q.reorderBuffer.deferredCount, 0
	return count
}

func (q *sequencer) appendWatermark(stream *streamState, watermark uint64) {
	q.pipelines.appendRun(q.now, stream, &Run{slot: stream.replica.slot, origin: stream.origin, after: watermark}, PipelineLive)
	q.drainReorderBuffer(stream)
}

func (q *sequencer) receivePushedRun(link *link, run *pushedRun, isAwaited bool) {
	replica := link.replica
	if !replica.canAppend() || q.pipelines.isLiveFull() {
		return
	}
	stream := link.pushedStream
	if stream == nil || stream.origin != run.origin {
		stream = replica.getStream(run.origin)
	}
	if !run.isRelayed {
		link.pushedStream, stream.originPeer, stream.isAwaitedByOrigin = stream, link.peer, isAwaited
	} else {
		stream.relayedAt = q.now
	}
	if !q.tryAppendOrdered(stream, &run.Run, PipelineLive) {
		q.reorderBuffer.add(q.now, stream, run.Run)
	} else if len(stream.outOfOrderRuns) > 0 {
		q.drainReorderBuffer(stream)
	}
}
