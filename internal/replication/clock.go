package replication

import (
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/model/hlc"
)

const (
	// maxClockSampleDelay bounds the error of a sample of a peer's wall clock.
	maxClockSampleDelay = time.Second
	// maxPromiseLag is how far the rejectBefore of a running node can trail the start of the retry window.
	maxPromiseLag = maxRejectStep + api.MaxOpIDAhead + maxClockDifference
)

// timekeeper gives a node its time and its timestamps. docs/internals/clocks.md has the rules.
//
// Writes are ordered by timestamp, and any node's wall clock may be wrong. So the physical part of a timestamp comes from
// clusterTime, and a write is refused while its timestamp could break the order that its client's token or expiry requires.
type timekeeper struct {
	*nodeState

	time  clusterTime
	clock hlc.Clock // Issues the timestamps.
}

// ReadClock returns the node's estimate of the cluster's time.
func (k *timekeeper) ReadClock(now time.Duration) hlc.Reading {
	return k.time.read(now)
}

// CorrectedTime returns the Time of ReadClock.
func (k *timekeeper) CorrectedTime(now time.Duration) time.Time { return k.ReadClock(now).Time }

func (k *timekeeper) receiveClocks(peer *peer, header *header) {
	k.clock.Observe(header.clock)
	peer.clock = max(peer.clock, header.clock)
	// The peer has held the echo for echoDelay by its own clock, and has truncated wallClock.
	maxAge := k.now - header.echo - header.echoDelay + header.echoDelay/clockDriftDivisor + time.Millisecond
	if peer.id == k.options.Self || header.flags&flagHasReading == 0 || maxAge >= maxClockSampleDelay {
		return
	}
	sample := hlc.Sample{Wall: time.UnixMilli(header.wallClock), Reading: header.reading, MaxAge: max(maxAge, 0)}
	k.time.recordSample(k.now, peer.machineKey, sample, &k.clock)
	if header.reading.Level != hlc.LevelUnknown {
		peer.recordTime(k.now, header.reading.Time, sample.MaxAge)
	}
}

// checkTimestamps returns the reason why write cannot be stamped now, if there is one.
func (k *timekeeper) checkTimestamps(write *Write) api.Code {
	reading := k.ReadClock(k.now)
	lastTimestamp := max(k.clock.Last(), hlc.FromTime(reading.Time), write.After) + hlc.Timestamp(len(write.Ops))
	switch isValid, isDue := k.clock.CheckToken(write.After, reading.Time); {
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
func (k *timekeeper) getReplyTimestamp(write *Write) hlc.Timestamp {
	reading := k.ReadClock(k.now)
	if _, isDue := k.clock.CheckToken(write.After, reading.Time); !isDue && reading.Level != hlc.LevelUnknown {
		return max(k.clock.Last(), 1)
	}
	return max(k.clock.Last(), write.After)
}

// RecoverSavedTime takes the last result of GetTimeToSave. It follows Recover, whose timestamps may come from wrong clocks.
func (k *timekeeper) RecoverSavedTime(saved time.Time) {
	k.time.recoverSavedTime(saved)
}

// GetTimeToSave returns the cluster's time without any jump or gap that is still in doubt. It is zero until the time is confirmed.
func (k *timekeeper) GetTimeToSave(now time.Duration) time.Time {
	reading := k.ReadClock(now)
	if reading.Level != hlc.LevelConfirmed {
		return time.Time{}
	}
	return k.time.limitGap(reading.Time.Add(-reading.Jump), 2*now)
}

// GetLeadEnd returns when the time will reach timestamps that a corrected clock has left ahead, or the zero time.
func (k *timekeeper) GetLeadEnd(now time.Duration) time.Time {
	reading := k.ReadClock(now)
	if lead := k.clock.Last().Time().Sub(reading.Time); lead > maxClockDifference && reading.Jump == 0 {
		return reading.Time.Add(2 * lead)
	}
	return time.Time{}
}

// RecoverLeadEnd takes the last result of GetLeadEnd. The timestamps then continue from where those of running nodes are.
func (k *timekeeper) RecoverLeadEnd(leadEnd time.Time) { k.time.recoverLeadEnd(leadEnd) }
