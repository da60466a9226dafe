package routing

import "time"

const (
	// minCopyDelayGap is the difference in mean delay that moves reads from one copy to another.
	minCopyDelayGap = 500 * time.Microsecond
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
// Of two random copies the less delayed one comes first, since the storage node also keeps the log.
// It uses the low bits of random, in [0, 1), because the high bits decide other choices.
func (p *Peer) rotateCopy(random float64) *Peer {
	if len(p.copies) == 1 {
		return p
	}
	offset, alternative := int(random*(1<<30))%len(p.copies), int(random*(1<<45))%len(p.copies)
	if p.copies[offset].meanDelay > p.copies[alternative].meanDelay+minCopyDelayGap {
		offset = alternative
	}
	return p.copies[(p.copyIndex+offset)%len(p.copies)]
}
