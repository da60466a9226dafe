package checker

import (
	"errors"
	"fmt"
	"math"

	"github.com/feeddb/feeddb/internal/lab/workload"
)

const (
	maxExactCount = 10_000
	// maxCountError is over five standard errors of an estimate.
	maxCountError = 0.08
)

// Count is the number of matches in an answer.
type Count struct {
	Value                       int64
	IsPresent, IsExact, AtLeast bool
}

func (s *scanner) readCount() Count {
	count := Count{IsPresent: true}
	for more := s.openList('{', '}'); more; more = s.continueList('}') {
		switch string(s.readKey()) {
		case "value":
			count.Value = s.readInteger()
		case "exact":
			count.IsExact = s.readBool()
		case "at_least":
			count.AtLeast = s.readBool()
		default:
			s.skipValue()
		}
	}
	return count
}

// checkCountFormat verifies what holds for a count while writes are unsettled.
func checkCountFormat(query *workload.Query, answer *Answer) error {
	switch count := answer.Count; {
	case count.IsPresent != query.IsCounted:
		return fmt.Errorf("the presence of count is %t, expected %t", count.IsPresent, query.IsCounted)
	case count.IsExact && count.AtLeast:
		return errors.New("count is both exact and a lower bound")
	case count.IsPresent && !count.IsExact && !count.AtLeast:
		if count.Value <= maxExactCount {
			return fmt.Errorf("count is an estimate of %d, expected an exact one up to %d", count.Value, maxExactCount)
		}
	}
	return nil
}

// CheckCount compares the count of a complete answer to a search without a viewer with brute force. All writes must be settled.
// A history that has only a partition of the items accepts any count.
func (h *History) CheckCount(query *workload.Query, answer *Answer) error {
	if !query.IsCounted || h.Partition.Stride() > 1 {
		return nil
	}
	var minCount, maxCount float64 // They differ if a write has an unknown outcome.
	for index := range h.ItemCount() {
		mustMatch, mayMatch := h.boundMatch(query, index)
		if mustMatch {
			minCount++
		}
		if mayMatch {
			maxCount++
		}
	}
	count := answer.Count
	switch {
	case count.AtLeast:
		minCount = 0
	case !count.IsExact && maxCount > maxExactCount:
		minCount, maxCount = minCount*(1-maxCountError), maxCount*(1+maxCountError)
	case !count.IsExact:
		minCount = math.Inf(1)
	}
	if value := float64(count.Value); value < minCount || value > maxCount {
		return fmt.Errorf("count is %+v, expected %.0f to %.0f", count, minCount, maxCount)
	}
	return nil
}

// boundMatch reports whether an item matches a search in all of its possible states, and in any.
func (h *History) boundMatch(query *workload.Query, index uint32) (mustMatch, mayMatch bool) {
	state := h.findItem(index)
	if state == nil || !state.sent.hasOp(workload.OpUpload) || state.settled.hasOp(workload.OpDelete) {
		return false, false
	}
	item := workload.Item{Creator: state.facts.creator, Language: state.facts.language, CreatedAtMs: h.workload.CreatedAtMs(index)}
	if !h.passesFilters(query, &Hit{Item: index, Counters: state.sent.getCounters()}, item) {
		return false, false
	}
	mustMatch = state.isCertainlyVisible()
	for revision, last := getRevisions(state, true); revision <= last; revision++ {
		_, isMatch := query.ComputeTextBonus(new(h.workload.Caption(index, revision)))
		mustMatch, mayMatch = mustMatch && isMatch, mayMatch || isMatch
	}
	return mustMatch, mayMatch
}
