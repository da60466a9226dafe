package tier

import "time"

const (
	// writeMemory is how long after a write has waited for a copy further ones are expected.
	writeMemory = time.Second
	// maxLoadPause lets a busy router load a copy of the default size in about 15 s.
	maxLoadPause = 150 * time.Millisecond
)

// loadPacer spaces the steps in which one node loads rules into a copy, while writes wait for that copy.
//
// A router applies the steps of all nodes one after another. If each node sent its next step at once, every update would
// queue behind a step of each other node, and so would the writes that wait for it. So after a step a node pauses for as
// long as all nodes would need if they took as long as it did. About one step of the region is then in progress at a time.
type loadPacer struct {
	awaitedAt  time.Time // When a write last waited for the copy.
	stepSentAt time.Time // Zero unless the unconfirmed update has a step.
	pauseEnd   time.Time
	isPaused   bool // As of the last call of observeWrites.
}

// observeWrites precedes each update.
func (p *loadPacer) observeWrites(isAwaited bool, now time.Time) {
	if isAwaited {
		p.awaitedAt = now
	}
	p.isPaused = now.Before(p.pauseEnd) && now.Sub(p.awaitedAt) < writeMemory
}

// recordPoll takes the poll that confirms an update, and the number of nodes that the copy follows.
// A pause ends with the next update after it, for which a write or the poll's hold time is the occasion.
func (p *loadPacer) recordPoll(nodeCount int, now time.Time) {
	if !p.stepSentAt.IsZero() {
		p.pauseEnd = now.Add(min(time.Duration(nodeCount)*now.Sub(p.stepSentAt), maxLoadPause))
		p.stepSentAt = time.Time{}
	}
}
