package hlc

import "time"

const (
	// MaxTokenLead is how far ahead of a node's timestamps a valid token can be.
	MaxTokenLead = 10 * time.Second
	// MaxTokenAdvance is how far ahead of the cluster's time a token may move the timestamps.
	// It is below the 1 s after which the attempts of other clients expire.
	MaxTokenAdvance = 800 * time.Millisecond
)

// Clock issues timestamps. The zero Clock is ready for use. It is not safe for concurrent use.
type Clock struct {
	last Timestamp // The highest timestamp issued or observed.
	// Advance continues from base, which last had reached by baseAt.
	base   Timestamp
	baseAt time.Duration
}

// Next returns a timestamp that is at least physical and above every one issued or observed.
func (c *Clock) Next(physical Timestamp) Timestamp {
	c.last = max(c.last+1, physical)
	return c.last
}

// Last returns the highest timestamp issued or observed.
func (c *Clock) Last() Timestamp { return c.last }

// Observe orders all later timestamps after timestamp.
func (c *Clock) Observe(timestamp Timestamp) { c.last = max(c.last, timestamp) }

// Advance moves timestamps that a wrong clock has left ahead of physical at half the rate of now, the monotonic clock.
// So expiries pass and tokens become due, both sides of a split keep their writes in order, and physical catches up.
func (c *Clock) Advance(now time.Duration, physical time.Time) {
	advanced := c.base
	if c.base > FromTime(physical.Add(MaxTokenAdvance)) {
		advanced = FromTime(c.base.Time().Add((now - c.baseAt) / 2))
	}
	if c.last.UnixMilli() > advanced.UnixMilli() || advanced <= FromTime(physical.Add(MaxTokenAdvance)) {
		c.base, c.baseAt = c.last, now
	}
	c.Observe(advanced)
}

// CheckToken reports whether a node or an expiry can have produced a client's token, and whether it may be observed yet.
func (c *Clock) CheckToken(token Timestamp, physical time.Time) (isValid, isDue bool) {
	isValid = token <= FromTime(max(c.last, FromTime(physical)).Time().Add(MaxTokenLead))
	return isValid, token <= max(c.last, FromTime(physical.Add(MaxTokenAdvance)))
}
