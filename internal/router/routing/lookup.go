package routing

import "time"

// lookupState tracks the call that reads the viewer's lists, on which all other calls of a query depend.
//
// While that call is overdue, the query also runs with empty lists. This fallback keeps one node from making the
// answer blank. Both isLookupPending and isViewerMissing are then set, and the lookup's reply replaces the fallback.
type lookupState struct {
	isLookupPending  bool // The read still waits for the lists.
	isViewerMissing  bool // Calls carry empty lists.
	hasUsedRelay     bool
	hasReceivedLists bool
	hasRemoteLists   bool // The last lists came from another region.

	hasAskedCopy bool
	// hasCopiedLists is set while calls carry the lists of the viewer copy, whose freshness the other two fields give.
	hasCopiedLists bool
	isCopyStale    bool
	copyLag        time.Duration
}

// mayBeProven reports whether the top tier will probably complete the page once the lists arrive.
func (g *Gather) mayBeProven() bool { return g.TopTierShards == g.Shards && !g.hasReceivedLists }

// getLookupCutoff returns the last time at which the lists leave enough time for the other shards.
func (g *Gather) getLookupCutoff() time.Time {
	if g.mayBeProven() {
		return g.Start.Add(g.Timeout)
	}
	return g.getCutoff()
}

// beginFallback searches the top tier again, because empty lists may give a page that it proves.
func (g *Gather) beginFallback() {
	if !g.isViewerMissing {
		g.isViewerMissing, g.isTierDue, g.groupMinScores = true, !g.TopTierShards.IsEmpty(), nil
	}
}

// advanceLookup schedules the pending lookup, gives it up, or starts the fallback. It returns when it is due again.
func (g *Gather) advanceLookup(now, finishAt time.Time) (wakeAt time.Time) {
	deadline := finishAt
	if !g.ViewerRequired && !g.hasUsedRelay && !g.merged.IsEmpty() {
		deadline = g.getLookupCutoff()
	}
	wakeAt, isWaiting := g.schedule(g.getLookupShards(), true, now, deadline)
	switch {
	case !isWaiting:
		g.isLookupPending = false
		g.beginFallback()
		g.abandonLookups()
		return finishAt
	case g.ViewerRequired || g.isViewerMissing:
		return wakeAt
	}
	fallbackAt := g.getFallbackTime(now)
	if !now.Before(fallbackAt) {
		g.beginFallback()
		return wakeAt
	}
	return selectEarlier(wakeAt, fallbackAt)
}

// getFallbackTime returns when to start the fallback or, if that is after now, to consider it again.
func (g *Gather) getFallbackTime(now time.Time) time.Time {
	if earliest := g.Start.Add(g.Timeout / 3); now.Before(earliest) {
		return earliest
	}
	for index := range g.attempts {
		if oldest := &g.attempts[index]; oldest.isPending {
			if overdueAt := oldest.getReplyDue().Add(g.Timeout / 6); now.Before(overdueAt) || g.isFallbackUseful(&oldest.Call, now) {
				return selectEarlier(overdueAt, g.getCutoff())
			}
			break
		}
	}
	return g.getCutoff()
}

// isFallbackUseful reports whether other nodes would probably answer before the overdue lookup does, and the budget allows it.
func (g *Gather) isFallbackUseful(lookup *Call, now time.Time) bool {
	t := g.tracker
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch {
	case g.isExpensive, g.mayBeProven():
		return false
	case lookup.isStalled(now, g.Timeout/4):
		return !t.hedging.isOverdrawn()
	default:
		return !t.queueDelay.isCongested() && t.hedging.tokens >= t.hedging.getReserve(priorityPrecaution)
	}
}

// completeLookup discards the fallback, whose hits are based on empty lists, and charges its calls to the hedge budget.
func (g *Gather) completeLookup() {
	g.abandonLookups()
	if g.isViewerMissing {
		g.discardSearch()
	}
	g.isLookupPending, g.isViewerMissing, g.hasReceivedLists = false, false, true
}

// discardSearch forgets the hits and the pending calls that are based on other lists than the answer will be.
func (g *Gather) discardSearch() {
	g.dropShards(g.merged)
	g.isTierDue, g.hasMinScore, g.groupMinScores = !g.TopTierShards.IsEmpty(), false, nil
	discardedCount := 0
	for index := g.firstIndex; index < len(g.attempts); index++ {
		// The call has not failed, so its peer may be asked again.
		attempt := &g.attempts[index]
		attempt.isPending = false
		if !attempt.IsLookup && attempt.Purpose != PurposeHedge {
			discardedCount++
		}
	}
	g.chargeDiscardedCalls(discardedCount)
}

func (g *Gather) chargeDiscardedCalls(count int) {
	g.result.DiscardedCalls += count
	g.tracker.mutex.Lock()
	defer g.tracker.mutex.Unlock()
	g.tracker.hedging.chargeCalls(count)
}

func (g *Gather) abandonLookups() {
	for index := range g.attempts {
		if g.attempts[index].IsLookup {
			g.HandleFailure(index, ReasonTimeout, time.Time{})
		}
	}
}
