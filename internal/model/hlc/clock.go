package hlc

import (
	"slices"
	"time"
)

const (
	// MaxSkew is how far the local wall clock may differ from the median before it is ignored.
	MaxSkew = 2 * time.Second
	// MaxTokenLead is how far ahead of physical time a client's token may be.
	MaxTokenLead = 10 * time.Second
)

// Clock issues timestamps. Its physical time is the local wall clock, unless that is more than
// MaxSkew from the median of the local and peer clocks. Peer clocks are stored as offsets from
// the local monotonic clock, so a jump of the local wall clock is outvoted at once.
//
// Every now parameter is a reading of the local monotonic clock. The zero Clock is ready for use.
// It is not safe for concurrent use.
type Clock struct {
	last          Timestamp // The highest timestamp issued or observed.
	peerOffsets   map[string]int64
	sortedOffsets []int64 // The values of peerOffsets: Unix milliseconds minus monotonic milliseconds.
	isSorted      bool
}

// RecordPeer stores a reading of a peer's uncorrected wall clock.
func (c *Clock) RecordPeer(peer string, now time.Duration, wall time.Time) {
	if c.peerOffsets == nil {
		c.peerOffsets = map[string]int64{}
	}
	c.peerOffsets[peer], c.isSorted = wall.UnixMilli()-now.Milliseconds(), false
}

// RemovePeer forgets a peer's clock.
func (c *Clock) RemovePeer(peer string) {
	delete(c.peerOffsets, peer)
	c.isSorted = false
}

// PeerCount returns the number of peers whose clock is known.
func (c *Clock) PeerCount() int { return len(c.peerOffsets) }

// Physical returns the corrected physical time, given the local wall clock. Of two middle clocks
// the slower is the median, because a timestamp that is too high cannot be undone.
func (c *Clock) Physical(now time.Duration, wall time.Time) time.Time {
	if median := c.selectClock(now, wall, len(c.peerOffsets)/2); median.Sub(wall).Abs() > MaxSkew {
		return median
	}
	return wall
}

// selectClock returns the reading at the given rank among the local and peer clocks.
func (c *Clock) selectClock(now time.Duration, wall time.Time, rank int) time.Time {
	if !c.isSorted {
		c.sortedOffsets = c.sortedOffsets[:0]
		for _, offset := range c.peerOffsets {
			c.sortedOffsets = append(c.sortedOffsets, offset)
		}
		slices.Sort(c.sortedOffsets)
		c.isSorted = true
	}
	offset := wall.UnixMilli() - now.Milliseconds()
	if rank < len(c.sortedOffsets) {
		offset = min(offset, c.sortedOffsets[rank])
	}
	if rank > 0 {
		offset = max(offset, c.sortedOffsets[rank-1])
	}
	return time.UnixMilli(offset + now.Milliseconds())
}

// Next returns a timestamp that is at least physical and above every one issued or observed.
func (c *Clock) Next(physical Timestamp) Timestamp {
	c.last = max(c.last+1, physical)
	return c.last
}

// Last returns the highest timestamp issued or observed.
func (c *Clock) Last() Timestamp { return c.last }

// Observe orders all later timestamps after one that a node of the cluster issued.
func (c *Clock) Observe(timestamp Timestamp) { c.last = max(c.last, timestamp) }

// ObserveToken is Observe for a timestamp from a client. It returns false and changes nothing
// if the token is too far ahead for a node of the cluster to have issued it.
func (c *Clock) ObserveToken(token Timestamp, now time.Duration, wall time.Time) bool {
	fasterMedian := c.selectClock(now, wall, (len(c.peerOffsets)+1)/2)
	if token > max(FromTime(fasterMedian.Add(MaxTokenLead)), c.last+1<<logicalBits) {
		return false
	}
	c.Observe(token)
	return true
}
