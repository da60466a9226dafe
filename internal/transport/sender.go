package transport

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/feeddb/feeddb/internal/concurrency"
)

const (
	// maxQueuedBytes bounds a connection's unsent bytes. One frame may cross it.
	maxQueuedBytes = 64 << 20
	// maxBatchSize is the size up to which frames are copied into one buffer and share one write.
	maxBatchSize = 256 << 10
	// delayGranularity is the unit to which injected delays are rounded up.
	delayGranularity = 100 * time.Microsecond
)

// batch is a run of encoded frames.
type batch struct {
	data []byte
	// due is the readClock time before which pacing or an injected delay holds the batch.
	due time.Duration
}

// sender is the writing half of a connection.
type sender struct {
	session *session
	metrics *classMetrics
	wakeup  chan struct{}

	mutex        sync.Mutex
	batches      []batch
	queuedBytes  int
	pacer        pacer
	lastSendTime time.Duration
}

func (t *Transport) newSender(session *session) *sender {
	return &sender{
		session: session, metrics: &t.metrics.classes[session.hello.class],
		wakeup: make(chan struct{}, 1), pacer: pacer{interval: t.options.BatchInterval},
	}
}

// enqueueFrame copies a frame into the queue.
func (s *sender) enqueueFrame(outgoing frame) error {
	s.mutex.Lock()
	if s.queuedBytes >= maxQueuedBytes {
		s.mutex.Unlock()
		s.metrics.overflows.Inc()
		return ErrQueueFull
	}
	wasEmpty := len(s.batches) == 0
	earliest, due := s.scheduleFrame()
	last := s.reserveSpace(outgoing.size(), earliest, due)
	last.data = outgoing.appendTo(last.data)
	s.queuedBytes += outgoing.size()
	s.mutex.Unlock()
	s.metrics.frames.Inc()
	if wasEmpty {
		concurrency.TrySend(s.wakeup)
	}
	return nil
}

// scheduleFrame returns the earliest write time that injected delays allow, and the time that pacing prefers.
func (s *sender) scheduleFrame() (earliest, due time.Duration) {
	now := readClock()
	due = s.pacer.scheduleFrame(now)
	delay := s.session.link.SampleDelay(now - s.lastSendTime)
	s.lastSendTime = now
	if delay == 0 {
		return 0, due
	}
	return now + delay, (due + delay).Truncate(delayGranularity) + delayGranularity
}

// reserveSpace returns the last batch, after ensuring that it has size free bytes and is not written before
// earliest. If that takes a new batch, it is written at due.
func (s *sender) reserveSpace(size int, earliest, due time.Duration) *batch {
	if count := len(s.batches); count > 0 {
		last := &s.batches[count-1]
		if required := len(last.data) + size; earliest <= last.due && required <= maxBatchSize {
			if previous := last.data; required > cap(previous) {
				last.data = append(allocateBuffer(2 * required)[:0], previous...)
				Release(previous)
			}
			return last
		}
	}
	s.batches = append(s.batches, batch{data: allocateBuffer(size)[:0], due: due})
	return &s.batches[len(s.batches)-1]
}

// takeBatch removes the first batch if it is due. Otherwise it returns the time until then, or 0 if there is none.
func (s *sender) takeBatch() (data []byte, delay time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.batches) == 0 {
		return nil, 0
	}
	first := s.batches[0]
	if delay := first.due - readClock(); delay > 0 {
		return nil, delay
	}
	s.batches = slices.Delete(s.batches, 0, 1)
	s.queuedBytes -= len(first.data)
	return first.data, 0
}

// writeBatches drains the queue until ctx ends or a write fails.
func (s *sender) writeBatches(ctx context.Context) error {
	timer := time.NewTimer(maxTimeout)
	defer timer.Stop()
	for {
		data, delay := s.takeBatch()
		if data != nil {
			if err := s.writeBatch(ctx, data); err != nil {
				return err
			}
			continue
		}
		var expired <-chan time.Time
		if delay > 0 {
			timer.Reset(delay)
			expired = timer.C
		}
		select {
		case <-s.wakeup:
		case <-expired:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (s *sender) writeBatch(ctx context.Context, data []byte) error {
	defer Release(data)
	if !s.session.link.WaitUntilOpen(ctx.Done()) {
		return ctx.Err()
	}
	s.metrics.writes.Inc()
	s.metrics.bytes.Add(float64(len(data)))
	_, err := s.session.socket.Write(data)
	return err
}

// runSession writes queued frames and passes received ones to receive, until the first error cancels ctx.
func (s *sender) runSession(ctx context.Context, cancel context.CancelCauseFunc, receive func(frame) error) {
	stop := func(err error) {
		// Across an injected partition, a node must not learn that the peer has closed its socket.
		s.session.link.WaitUntilReverseOpen(ctx.Done())
		cancel(err)
	}
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() { stop(s.writeBatches(ctx)) })
	for {
		received, err := readFrame(s.session.reader, MaxBodySize)
		if err == nil {
			err = receive(received)
		}
		if err != nil {
			stop(err)
			return
		}
	}
}
