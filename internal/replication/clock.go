package replication

import (
	"math"
	"slices"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/hlc"
	"github.com/feeddb/feeddb/internal/replication/stream"
)

const (
	// maxClockSampleDelay bounds the error of a sample of a peer's wall clock.
	maxClockSampleDelay = time.Second
	// maxPromiseLag is how far the rejectBefore of a running node can trail the start of the retry window.
	maxPromiseLag = maxRejectStep + api.MaxOpIDAhead + maxClockDifference
)

// ReadClock returns the node's estimate of the cluster's time.
func (m *Machine) ReadClock(now time.Duration) hlc.Reading {
	return m.time.read(now)
}

// CorrectedTime returns the Time of ReadClock.
func (m *Machine) CorrectedTime(now time.Duration) time.Time { return m.ReadClock(now).Time }

func (m *Machine) receiveClocks(peer *peer, header *header) {
	m.clock.Observe(header.clock)
	peer.clock = max(peer.clock, header.clock)
	// The peer has held the echo for echoDelay by its own clock, and has truncated wallClock.
	maxAge := m.now - header.echo - header.echoDelay + header.echoDelay/clockDriftDivisor + time.Millisecond
	if peer.id == m.options.Self || header.flags&flagHasReading == 0 || maxAge >= maxClockSampleDelay {
		return
	}
	sample := hlc.Sample{Wall: time.UnixMilli(header.wallClock), Reading: header.reading, MaxAge: max(maxAge, 0)}
	m.time.recordSample(m.now, peer.machineKey, sample, &m.clock)
	if header.reading.Level != hlc.LevelUnknown {
		peer.recordTime(m.now, header.reading.Time, sample.MaxAge)
	}
}

// getPublishedProof makes every shard stale while the time, by which reads hide expired data, is unknown.
func (m *Machine) getPublishedProof(replica *replica) time.Duration {
	if m.time.getLevel(m.now) == hlc.LevelUnknown {
		return -stream.UnknownLag
	}
	return replica.currentAsOf
}

// MarkStaleIf returns f or, if isStale is set, a copy in which every shard in service is stale.
func (f *Freshness) MarkStaleIf(isStale bool) *Freshness {
	if !isStale {
		return f
	}
	stale := *f
	stale.oldest, stale.proofs = -stream.UnknownLag, slices.Repeat([]time.Duration{-stream.UnknownLag}, len(f.proofs))
	return &stale
}

// checkTimestamps returns the reason why write cannot be stamped now, if there is one.
func (m *Machine) checkTimestamps(write *Write) api.Code {
	reading := m.ReadClock(m.now)
	lastTimestamp := max(m.clock.Last(), hlc.FromTime(reading.Time), write.After) + hlc.Timestamp(len(write.Ops))
	switch isValid, isDue := m.clock.CheckToken(write.After, reading.Time); {
	case reading.Level == hlc.LevelUnknown:
		return api.CodeNotReady
	case !isValid:
		return api.CodeInvalidToken
	case write.ExpiresAt != 0 && lastTimestamp.UnixMilli() >= write.ExpiresAt:
		return api.CodeTimeout
	case !isDue:
		return api.CodeNotReady
	}
	return ""
}

// getReplyTimestamp returns the Timestamp of the reply to write, as storageapi.WriteReply.IsTokenPending interprets it.
func (m *Machine) getReplyTimestamp(write *Write) hlc.Timestamp {
	reading := m.ReadClock(m.now)
	if _, isDue := m.clock.CheckToken(write.After, reading.Time); !isDue && reading.Level != hlc.LevelUnknown {
		return max(m.clock.Last(), 1)
	}
	return max(m.clock.Last(), write.After)
}

// recordSavedTime raises the saved time to the time at which the cluster had issued timestamp and promised rejectBefore.
func (m *Machine) recordSavedTime(timestamp hlc.Timestamp) {
	reachedAt := timestamp.UnixMilli()
	if m.promise.rejectBefore != 0 {
		reachedAt = max(reachedAt, m.promise.rejectBefore+(m.options.RetryWindow+hlc.MaxSkew).Milliseconds())
	}
	m.time.raiseSavedTime(m.now, reachedAt)
}

// RecoverSavedTime takes the last result of GetTimeToSave. It follows Recover, whose timestamps may come from wrong clocks.
func (m *Machine) RecoverSavedTime(saved time.Time) {
	m.time.recoverSavedTime(saved)
}

// GetTimeToSave returns the cluster's time without any jump or gap that is still in doubt. It is zero until the time is confirmed.
func (m *Machine) GetTimeToSave(now time.Duration) time.Time {
	reading := m.ReadClock(now)
	if reading.Level != hlc.LevelConfirmed {
		return time.Time{}
	}
	return m.time.limitGap(reading.Time.Add(-reading.Jump), 2*now)
}

// GetLeadEnd returns when the time will reach timestamps that a corrected clock has left ahead, or the zero time.
func (m *Machine) GetLeadEnd(now time.Duration) time.Time {
	reading := m.ReadClock(now)
	if lead := m.clock.Last().Time().Sub(reading.Time); lead > maxClockDifference && reading.Jump == 0 {
		return reading.Time.Add(2 * lead)
	}
	return time.Time{}
}

// RecoverLeadEnd takes the last result of GetLeadEnd. The timestamps then continue from where those of running nodes are.
func (m *Machine) RecoverLeadEnd(leadEnd time.Time) { m.time.recoverLeadEnd(leadEnd) }

// computeRejectTarget returns the highest rejectBefore that the time allows, or 0. That promise cannot be withdrawn.
func (m *Machine) computeRejectTarget() int64 {
	safeTime, isConfirmed := m.ReadClock(m.now).GetSafeTime()
	// A new cluster has no earlier time that could refute its clocks, and nothing to reclaim yet.
	if isNew := m.promise.rejectBefore == 0 && m.now < m.options.RetryWindow; isNew || !isConfirmed {
		return 0
	}
	step := min(max(m.options.RetryWindow/8, minRejectStep), maxRejectStep)
	return m.time.limitGap(safeTime, step+2*m.now).Add(-m.options.RetryWindow - hlc.MaxSkew).Truncate(step).UnixMilli()
}

// recoverPromise repeats a promise that the disk may have lost, and on which the member at source may have reclaimed identities.
// A promise that is ahead of the time is copied only if all members have made it, since no horizon exceeds the lowest.
func (m *Machine) recoverPromise(source *link) {
	promised, lowest := source.peer.rejectBefore, int64(math.MaxInt64)
	for _, link := range source.replica.links {
		if link.peer.id != m.options.Self {
			lowest = min(lowest, link.peer.rejectBefore)
		}
	}
	if reading := m.ReadClock(m.now); reading.Level == hlc.LevelConfirmed {
		promised = min(promised, max(lowest, reading.Time.Add(-min(reading.Jump, 0)).UnixMilli()))
	}
	if isEmpty := !m.time.hasSavedTime(); promised > m.promise.rejectBefore {
		reached := m.ReadClock(m.now).Time.Add(-m.now)
		m.raiseRejectBefore(promised)
		m.recordSavedTime(0)
		// A promise trails the time in any case. Taking that for downtime would stop reclamation for as long.
		if isEmpty {
			m.time.closeGap(reached, maxPromiseLag)
		}
	}
}
