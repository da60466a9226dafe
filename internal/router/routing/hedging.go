package routing

import "time"

const (
	// hedgeTokensPerCall leaves room for the burst and for refetches within 5% of extra calls.
	hedgeTokensPerCall = 0.04
	// The budget holds minHedgeCapacity and the tokens earned in about hedgeCapacityTime. Essential hedges may overdraw it by a quarter of that, and at least minHedgeCapacity.
	minHedgeCapacity  = 12
	hedgeCapacityTime = 750 * time.Millisecond
	// maxHedgeDepth bounds the chain of hedges that descend from one call.
	maxHedgeDepth = 3
	minHedgeDelay = 2 * time.Millisecond
	// overtakingMargin exceeds the usual reordering of calls among a node's workers.
	overtakingMargin = time.Millisecond
)

// hedging is the token bucket that pays for extra calls. Its fields are guarded by Tracker.mutex.
type hedging struct {
	tokens       float64
	recentTokens float64 // Those earned in about hedgeCapacityTime.
}

func newHedging() hedging { return hedging{tokens: minHedgeCapacity} }

func (h *hedging) getCapacity() float64 { return minHedgeCapacity + h.recentTokens }

func (h *hedging) recordCall() {
	h.tokens += hedgeTokensPerCall
	h.recentTokens += hedgeTokensPerCall
}

func (h *hedging) endTick() {
	h.recentTokens *= 1 - TickInterval.Seconds()/hedgeCapacityTime.Seconds()
	h.tokens = min(h.tokens, h.getCapacity())
}

// hedgePriority says how much of the budget a hedge must leave to those that are more likely to be needed.
type hedgePriority uint8

const (
	priorityPrecaution hedgePriority = iota // The call is not late yet, but later no other replica could answer in time.
	priorityOverdue                         // The call is late.
	priorityLongTail                        // The call is late, and its node often stays paused.
	priorityStalled                         // The call is not merely queued.
	priorityEssential                       // The whole node has stopped, or the answer would be blank or lose its only call.
)

func (h *hedging) getReserve(priority hedgePriority) float64 {
	capacity := h.getCapacity()
	return [...]float64{capacity * 3 / 4, capacity / 4, capacity / 8, 1, 1 - max(capacity/4, minHedgeCapacity)}[priority]
}

func (h *hedging) hasToken(priority hedgePriority) bool { return h.tokens >= h.getReserve(priority) }

func (h *hedging) takeToken(priority hedgePriority) bool {
	if !h.hasToken(priority) {
		return false
	}
	h.tokens--
	return true
}

// chargeCalls pays for calls that have earned tokens and then proved to be extra.
func (h *hedging) chargeCalls(count int) { h.tokens -= (1 + hedgeTokensPerCall) * float64(count) }

// isDepleted reports whether the budget no longer pays for a call that is merely late.
func (h *hedging) isDepleted() bool { return h.tokens < h.getReserve(priorityOverdue) }

func (h *hedging) isOverdrawn() bool { return h.tokens < 0 }

// getHedgeDelay returns the usual time beyond its round trip after which a call is hedged.
func getHedgeDelay(timeLeft time.Duration) time.Duration { return max(timeLeft/4, minHedgeDelay) }

// isOvertaken reports whether the peer has answered a later call, so that this one is not merely queued.
func (c *Call) isOvertaken() bool { return c.Peer.newestAnswered.Sub(c.SentAt) > overtakingMargin }

// isStalled reports whether the peer has answered a call that was sent margin after this one, or has been silent for margin.
func (c *Call) isStalled(now time.Time, margin time.Duration) bool {
	return c.Peer.newestAnswered.Sub(c.SentAt) >= margin+c.RelayTimeout || c.Peer.isSilent(now, margin)
}
