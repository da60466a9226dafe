package routing

import (
	"math"
	"time"
)

const (
	// A raised limit is enough hits to prove an answer that has only one in raisedShareFactor of the shards.
	// The whole limit would double the cost of a query at 64 nodes, just when the region is slow.
	raisedShareFactor = 4
	// raisedLimitTime is how long after an answer with missing shards every limit is raised.
	raisedLimitTime = 20 * time.Millisecond
)

// chooseLimit returns the number of hits to ask for. A node's part of the answer is binomial, so a
// little more than its mean usually proves the answer exact. The limit is raised where a refetch would be
// slow or likely. The first call has the whole limit, so that one reply is always exact by itself.
func (s *scheduler) chooseLimit(call *Call) int {
	t := s.tracker
	if call.IsCopyLookup || call.IsLookup && s.isListsOnly {
		return 0
	}
	isOrdinary := call.Purpose == PurposePrimary && call.Peer.region.isHome && !t.policy.FullLimit
	if !s.IsUniform || !isOrdinary {
		return s.fullLimit
	}
	if s.isFirstSearch(call) || call.IsLookup {
		return s.chooseFirstLimit()
	}
	if len(s.selectGroupMinScores(call)) > 0 {
		return s.Limit
	}
	share := float64(call.Shards.Len()) / float64(s.Shards.Len())
	if s.shouldAvoidRefetch() {
		share = min(share*raisedShareFactor, 1)
	}
	if s.Caps != nil && s.Caps.ValueHits > 0 { // Each node has candidates with the most frequent values, and few are in the page.
		share = min(2*share, 1)
	}
	mean := share * float64(s.Limit)
	return min(s.Limit, int(mean+2.5*math.Sqrt(mean*(1-share)))+3)
}

// chooseFirstLimit returns the limit of a call whose reply must be exact by itself. Candidates for any page cost
// three times as much as those of the node's own page, which nearly always suffice.
func (s *scheduler) chooseFirstLimit() int {
	if s.Caps != nil && s.Caps.ProvesOwnPage(s.Limit) && !s.shouldAvoidRefetch() {
		return s.Limit
	}
	return s.fullLimit
}

// shouldAvoidRefetch reports whether a refetch would be slow or likely.
func (s *scheduler) shouldAvoidRefetch() bool {
	isUnusual := s.isViewerMissing || s.timeLeft < s.Timeout/2
	return isUnusual || s.tracker.hedging.isDepleted() || s.now.Before(s.tracker.raisedLimitUntil)
}

func (s *scheduler) selectGroupMinScores(call *Call) []float64 {
	lacksMinScores := len(s.groupMinScores) == 0 || !s.mayUseMinScore(call)
	needsFullLimit := func() bool { return !call.Peer.region.isHome || s.tracker.policy.FullLimit || s.shouldAvoidRefetch() }
	if lacksMinScores || needsFullLimit() {
		return nil
	}
	return s.groupMinScores
}

// mayUseMinScore exempts the same first call, and every call that replaces another.
func (s *scheduler) mayUseMinScore(call *Call) bool {
	return !call.IsLookup && call.Purpose == PurposePrimary && !s.isFirstSearch(call)
}

// isFirstSearch reports whether call is the first one of the read, or of its fallback, or supplies the shard without which the lists of a copy are useless.
func (s *scheduler) isFirstSearch(call *Call) bool {
	if s.hasCopiedLists {
		return call.Shards.Contains(s.ViewerShard)
	}
	index := s.firstIndex
	for s.isViewerMissing && index < call.Index && s.attempts[index].IsLookup {
		index++
	}
	return index == call.Index
}
