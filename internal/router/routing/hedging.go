package routing

import "time"

const (
	// hedgeTokensPerCall leaves room for the burst and for refetches within 5% of extra calls.
	hedgeTokensPerCall = 0.04
	// hedgeBurst is the balance that never expires. The rest expires within about a second,
	// so the budget follows the recent volume of calls.
	hedgeBurst = 8
	// hedgeCredit is how far essential hedges may overdraw the budget. Later calls repay it first.
	// At high rates it is the budget of hedgeCreditTime.
	hedgeCreditTime = 100 * time.Millisecond
	hedgeCredit     = 16
	// maxHedgeDepth bounds the chain of hedges that descend from one call.
	maxHedgeDepth = 3

	// A read gives up a call that is overtaken by stalledCallDelay up to maxEarlyFinish before its deadline.
	stalledCallDelay = 15 * time.Millisecond
	maxEarlyFinish   = 10 * time.Millisecond

	// overtakingMargin exceeds the usual reordering of calls among a node's workers.
	overtakingMargin = time.Millisecond

	delayQuantile     = 0.97
	delayQuantileGain = 0.05
)

// hedging holds the budget for hedges and the estimate of when a call is overdue.
type hedging struct {
	tokens               float64
	earnedTokens, credit float64       // earnedTokens counts from the last tick.
	deficit              float64       // For calls that proved to be extra after they were sent. Half of the earnings repay it.
	delayP97             time.Duration // A running estimate of the delayQuantile of calls in the home region.
}

func newHedging() hedging {
	return hedging{tokens: hedgeBurst, credit: hedgeCredit, delayP97: time.Millisecond}
}

func (h *hedging) recordCall() {
	h.tokens += hedgeTokensPerCall
	h.earnedTokens += hedgeTokensPerCall
	h.reduceDeficit(hedgeTokensPerCall / 2)
}

func (h *hedging) reduceDeficit(maxAmount float64) {
	amount := min(h.deficit, maxAmount)
	h.tokens, h.deficit = h.tokens-amount, h.deficit-amount
}

func (h *hedging) takeToken(isEssential bool) bool {
	if h.tokens < 1 && (!isEssential || !isEnabled("credit") || h.tokens < 1-h.credit) {
		return false
	}
	h.tokens--
	return true
}

// chargeCalls pays for calls that have earned tokens and then proved to be extra.
// It leaves hedgeBurst tokens, because one fallback at a high fan-out would otherwise stop all hedges for a while.
func (h *hedging) chargeCalls(count int) {
	if !isEnabled("deficit") {
		return
	}
	h.deficit += (1 + hedgeTokensPerCall) * float64(count)
	h.reduceDeficit(max(h.tokens-hedgeBurst, 0))
}

func (h *hedging) isOverdrawn() bool { return h.deficit > h.credit }

// isDepleted reports whether more calls are slow than the budget can hedge.
func (h *hedging) isDepleted() bool { return h.tokens < hedgeBurst/2 }

func (h *hedging) expireTokens() {
	h.tokens -= max(0, h.tokens-hedgeBurst) * TickInterval.Seconds()
	h.credit, h.earnedTokens = max(hedgeCredit, h.earnedTokens*float64(hedgeCreditTime/TickInterval)), 0
}

func (h *hedging) recordDelay(delay time.Duration) {
	if !isEnabled("delay_quantile") {
		return
	}
	step := delayQuantileGain * (delayQuantile - 1)
	if delay > h.delayP97 {
		step = delayQuantileGain * delayQuantile
	}
	h.delayP97 = min(max(scaleDuration(h.delayP97, 1+step), time.Millisecond), slowCallDelay)
}

// getDelay returns how long beyond its round trip a call may take before it is hedged.
func (h *hedging) getDelay(timeLeft time.Duration) time.Duration {
	return max(min(h.delayP97*3/2, timeLeft/4), timeLeft/10, 2*time.Millisecond)
}

func (h *hedging) getLaneTimeout() time.Duration { return max(h.delayP97*5/4, minLaneTimeout) }

// isOvertaken reports whether the peer has answered a later call, so that this one is not merely queued.
func (c *Call) isOvertaken() bool { return c.Peer.newestAnswered.Sub(c.SentAt) > overtakingMargin }

// isStalled reports whether the peer has answered a call that was sent minLead after this one, or has been silent for silenceTimeout.
func (c *Call) isStalled(now time.Time, minLead, silenceTimeout time.Duration) bool {
	return c.Peer.newestAnswered.Sub(c.SentAt) >= minLead+c.RelayTimeout || c.Peer.isSilent(now, silenceTimeout)
}

// hasFewSuccessors reports whether too few calls have followed this unanswered one to tell a stall from a pause of the peer.
func (c *Call) hasFewSuccessors() bool {
	return c.Peer.unansweredCount < silenceCount && !c.Peer.firstUnanswered.After(c.SentAt)
}
