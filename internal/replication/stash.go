package replication

import "time"

const (
	maxStashSize = 8 << 20
	maxStashAge  = 3 * time.Second
)

// stash holds pushed runs that follow a gap. A fetch always ends a round trip behind its stream's
// origin, so without the stash a busy stream would never return to the live lane.
// Dropping it is safe: the entries are fetched instead.
type stash struct {
	data          []byte
	streams       []*streamState // Those that may have stashed runs.
	startedAt     time.Duration
	deferredCount int
}

func (s *stash) add(now time.Duration, stream *streamState, run Run) {
	if len(s.data) > maxStashSize {
		s.clear()
	}
	if len(s.data) == 0 {
		s.startedAt = now
	}
	if len(stream.stashed) == 0 {
		s.streams = append(s.streams, stream)
	}
	s.deferredCount += run.Len()
	s.data = append(s.data, run.data...)
	run.data = s.data[len(s.data)-len(run.data):]
	stream.stashed = append(stream.stashed, run)
}

func (s *stash) expire(now time.Duration) {
	if now-s.startedAt > maxStashAge {
		s.clear()
	}
}

func (s *stash) clear() {
	for _, stream := range s.streams {
		stream.stashed = nil
	}
	s.data, s.streams = nil, nil
}

// drainStash appends the stashed runs that no longer follow a gap.
func (m *Machine) drainStash(stream *streamState) {
	for len(stream.stashed) > 0 && m.tryAppendRun(stream, &stream.stashed[0], LaneLive) {
		stream.stashed = stream.stashed[1:]
	}
}

// TakeDeferredCount returns how many pushed entries have arrived behind a backlog since the last call.
func (m *Machine) TakeDeferredCount() (count int) {
	count, m.stash.deferredCount = m.stash.deferredCount, 0
	return count
}
