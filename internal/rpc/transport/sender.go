package transport

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxQueuedBytes bounds a connection's unsent bytes. One frame may cross it.
	maxQueuedBytes = 64 << 20
	// maxLargeReplyBytes is the separate bound on query replies over maxBatchSize. A few of them would reach maxQueuedBytes.
	maxLargeReplyBytes = 256 << 20
	// maxBatchSize is the size up to which frames are copied into one buffer and share one write.
	maxBatchSize = 256 << 10
	// delayGranularity is the unit to which injected delays are rounded up.
	delayGranularity = 100 * time.Microsecond
)

// batch is a run of encoded frames.
type batch struct {
	data []byte
	// due is the readClock time before which an injected delay holds the batch.
	due          time.Duration
	frameCount   int
	isLargeReply bool
	onSent       func()
}

// sender is the writing half of a connection.
type sender struct {
	session *session
	metrics *classMetrics
	// isDeferred is set while the connection's reader is certain to call writeDeferred or endDeferral.
	isDeferred atomic.Bool
	writeMutex sync.Mutex // Held from taking a batch until it is written.

	mutex           sync.Mutex
	batches         []batch
	queuedBytes     int
	largeReplyBytes int // Part of queuedBytes.
	lastSendTime    time.Duration
	lastSize        int // Of the latest batch that was written.
}

func (t *Transport) newSender(session *session) *sender {
	return &sender{session: session, metrics: &t.metrics.classes[session.hello.class]}
}

// enqueueFrame copies a frame into the queue.
func (s *sender) enqueueFrame(outgoing frame) error {
	isLargeReply := s.isLargeReply(&outgoing)
	s.mutex.Lock()
	if s.queuedBytes-s.largeReplyBytes >= maxQueuedBytes || isLargeReply && s.largeReplyBytes >= maxLargeReplyBytes {
		s.mutex.Unlock()
		s.metrics.overflows.Inc()
		return ErrQueueFull
	}
	wasEmpty := len(s.batches) == 0
	last := s.appendFrame(&outgoing, s.scheduleFrame())
	s.queuedBytes += outgoing.size()
	last.frameCount++
	if isLargeReply {
		last.isLargeReply = true
		s.largeReplyBytes += outgoing.size()
	}
	s.mutex.Unlock()
	if wasEmpty && !s.isDeferred.Load() {
		s.session.writerTask.Wake()
	}
	return nil
}

// appendFrame returns the batch to which it has added outgoing.
func (s *sender) appendFrame(outgoing *frame, due time.Duration) *batch {
	if outgoing.buffer != nil {
		outgoing.appendHeader(outgoing.buffer[:0])
		s.batches = append(s.batches, batch{data: outgoing.buffer, due: due, onSent: outgoing.onSent})
		return &s.batches[len(s.batches)-1]
	}
	last := s.reserveSpace(outgoing.size(), due)
	last.data = outgoing.appendTo(last.data)
	return last
}

func (s *sender) isLargeReply(outgoing *frame) bool {
	isReply := outgoing.kind == kindReply || outgoing.kind.isPart()
	return len(outgoing.body) > maxBatchSize && isReply && s.session.hello.class == ClassQuery
}

// scheduleFrame returns the earliest write time that injected delays allow.
func (s *sender) scheduleFrame() (due time.Duration) {
	if !s.session.link.HasDelay() {
		return 0
	}
	now := readClock()
	delay := s.session.link.SampleDelay(now - s.lastSendTime)
	s.lastSendTime = now
	if delay == 0 {
		return 0
	}
	return (now + delay).Truncate(delayGranularity) + delayGranularity
}

// reserveSpace returns the last batch, after ensuring that it has size free bytes and is not written before due.
func (s *sender) reserveSpace(size int, due time.Duration) *batch {
	if count := len(s.batches); count > 0 {
		last := &s.batches[count-1]
		if required := len(last.data) + size; due <= last.due && required <= maxBatchSize {
			if previous := last.data; required > cap(previous) {
				last.data = append(allocateBuffer(2 * required)[:0], previous...)
				Release(previous)
			}
			return last
		}
	}
	s.batches = append(s.batches, batch{data: allocateBuffer(size + min(s.lastSize, maxBatchSize/2))[:0], due: due})
	return &s.batches[len(s.batches)-1]
}

// takeBatch removes the first batch if it is due. Otherwise it returns its due time, if there is one.
func (s *sender) takeBatch() (_ batch, dueTime time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.batches) == 0 {
		return batch{}, time.Time{}
	}
	first := s.batches[0]
	if first.due > readClock() {
		return batch{}, processStart.Add(first.due)
	}
	s.batches = slices.Delete(s.batches, 0, 1)
	s.queuedBytes, s.lastSize = s.queuedBytes-len(first.data), len(first.data)
	if first.isLargeReply {
		s.largeReplyBytes -= len(first.data)
	}
	return first, time.Time{}
}

// writeBatches drains the queue until ctx ends or a write fails.
func (s *sender) writeBatches(ctx context.Context) (err error) {
	task := s.session.writerTask
	context.AfterFunc(ctx, task.Wake)
	task.Run(func() {
		for err = ctx.Err(); err == nil; err = ctx.Err() {
			var dueTime time.Time
			dueTime, err = s.writeDueBatches(ctx)
			if err != nil {
				return
			}
			if ctx.Err() == nil { // A write may have consumed the wakeup.
				task.Wait(dueTime)
			}
		}
	})
	return err
}

// writeDueBatches returns the time at which the next batch is due, which is zero if there is none.
func (s *sender) writeDueBatches(ctx context.Context) (dueTime time.Time, err error) {
	s.writeMutex.Lock()
	defer s.writeMutex.Unlock()
	for err == nil {
		var taken batch
		taken, dueTime = s.takeBatch()
		if taken.data == nil {
			break
		}
		s.metrics.frames.Add(float64(taken.frameCount))
		err = s.writeBatch(ctx, taken.data)
		if taken.onSent != nil {
			taken.onSent()
		}
	}
	return dueTime, err
}

// writeDeferred writes, on the reader's goroutine, what was queued while isDeferred was set.
// Only connections that are not on a loop defer writes, so it may block.
func (s *sender) writeDeferred(ctx context.Context) error {
	s.isDeferred.Store(false)
	dueTime, err := s.writeDueBatches(ctx)
	if !dueTime.IsZero() {
		s.session.writerTask.Wake()
	}
	return err
}

// endDeferral is writeDeferred, but leaves the writing to the writer.
func (s *sender) endDeferral() {
	s.isDeferred.Store(false)
	s.session.writerTask.Wake()
}

func (s *sender) writeBatch(ctx context.Context, data []byte) error {
	defer Release(data)
	if link := s.session.link; !link.IsOpen() {
		s.session.writerTask.RunBlocking(func() { link.WaitUntilOpen(ctx.Done()) })
		if err := ctx.Err(); err != nil {
			return err
		}
	}
	s.metrics.writes.Inc()
	s.metrics.bytes.Add(float64(len(data)))
	for ; len(data) > maxBatchSize; data = data[maxBatchSize:] {
		if err := s.session.writeAll(data[:maxBatchSize]); err != nil {
			return err
		}
		s.session.writerTask.YieldToFlushes()
	}
	return s.session.writeAll(data)
}
