package routing

import "time"

const (
	// minCopyDelayGap is the difference in mean delay that moves reads from one copy to another.
	minCopyDelayGap = 500 * time.Microsecond
	// sourcePenalty makes reads prefer readers. Their source also keeps the log, and the delay of its reads does not show a backlog of writes.
	sourcePenalty = 2 * minCopyDelayGap
	// copyDrawLifetime is how long reads choose the same copies, so that their calls share socket writes.
	copyDrawLifetime = 500 * time.Microsecond
)

// copyDraw is the argument of rotateCopy for the reads that begin before expiry. It is guarded by Tracker.mutex.
type copyDraw struct {
	random float64
	expiry time.Time
}

// shareDraw returns the draw in force, after replacing an expired one with random.
func (d *copyDraw) shareDraw(random float64, now time.Time) float64 {
	if !now.Before(d.expiry) {
		d.random, d.expiry = random, now.Add(copyDrawLifetime)
	}
	return d.random
}

// rotateCopy permutes the peers of each storage node and its readers, which spreads reads over them.
// Of three random copies the least loaded one comes first.
// It uses the low bits of random, in [0, 1), because the high bits decide other choices.
func (p *Peer) rotateCopy(random float64) *Peer {
	copyCount := uint64(len(p.copies))
	if copyCount == 1 {
		return p
	}
	offset := uint64(random*(1<<30)) % copyCount
	for _, factor := range [...]float64{1 << 40, 1 << 50} {
		if alternative := uint64(random*factor) % copyCount; p.copies[offset].estimateLoad() > p.copies[alternative].estimateLoad()+minCopyDelayGap {
			offset = alternative
		}
	}
	return p.copies[(uint64(p.copyIndex)+offset)%copyCount]
}

func (p *Peer) estimateLoad() time.Duration {
	if p.isReader {
		return p.meanDelay
	}
	return p.meanDelay + sourcePenalty
}
