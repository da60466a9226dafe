package eventloop

import (
	"math"
	"time"
)

const (
	noDeadline time.Duration = math.MaxInt64
	// maxShortTimeout separates requests in progress from idle connections, which may be far more numerous.
	maxShortTimeout = time.Second
	// longTimerPrecision bounds how often the long deadlines are scanned.
	longTimerPrecision = 100 * time.Millisecond
)

func toClockTime(deadline time.Time) time.Duration {
	if deadline.IsZero() {
		return noDeadline
	}
	return deadline.Sub(processStart)
}

// timers holds the deadlines of waiting tasks. Nearly all are removed before they expire, so they are not sorted.
type timers struct{ short, long timerList }

type timerList struct {
	entries []timerEntry
	// scanTime is when entries is next scanned. Removals do not advance it.
	scanTime time.Duration
}

type timerEntry struct {
	deadline time.Duration
	task     *Task
}

func (s *timers) add(t *Task, now time.Duration) {
	switch {
	case t.deadline == noDeadline:
	case t.deadline <= now+maxShortTimeout:
		s.short.add(t)
	default:
		s.long.add(t)
	}
}

func (s *timers) remove(t *Task) {
	if list := t.timerList; list != nil {
		lastIndex := len(list.entries) - 1
		moved := list.entries[lastIndex]
		list.entries[t.timerIndex], moved.task.timerIndex = moved, t.timerIndex
		list.entries[lastIndex] = timerEntry{}
		list.entries, t.timerList = list.entries[:lastIndex], nil
	}
}

func (s *timers) countShort() int { return len(s.short.entries) }

func (s *timers) getEarliest() time.Duration { return min(s.short.getScanTime(), s.long.getScanTime()) }

// expire calls wake, which must remove the task, for each task whose deadline has passed.
func (s *timers) expire(now time.Duration, wake func(*Task)) {
	s.short.expire(now, 0, wake)
	s.long.expire(now, longTimerPrecision, wake)
}

func (l *timerList) add(t *Task) {
	l.scanTime = min(l.getScanTime(), t.deadline)
	t.timerList, t.timerIndex = l, len(l.entries)
	l.entries = append(l.entries, timerEntry{t.deadline, t})
}

func (l *timerList) getScanTime() time.Duration {
	if len(l.entries) == 0 {
		return noDeadline
	}
	return l.scanTime
}

func (l *timerList) expire(now, precision time.Duration, wake func(*Task)) {
	if now < l.getScanTime() {
		return
	}
	earliest := noDeadline
	for index := len(l.entries) - 1; index >= 0; index-- {
		if entry := l.entries[index]; entry.deadline <= now {
			wake(entry.task)
		} else {
			earliest = min(earliest, entry.deadline)
		}
	}
	l.scanTime = max(earliest, now+precision)
}
