package audit

import (
	"fmt"
	"slices"
	"sort"
	"time"

	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

// detectionTime is how long after a change of the faults the cluster may take to route around it.
const detectionTime = 2 * time.Second

// timeline holds the conditions and the recorder's pauses, each in ascending order and without overlaps.
type timeline struct {
	conditions []*history.Event
	pauses     []*history.Event
	steals     []*history.Event
}

// findCondition returns the index of the last condition that started by instant, or -1.
func (t *timeline) findCondition(instant time.Duration) int {
	return sort.Search(len(t.conditions), func(index int) bool { return t.conditions[index].Start > instant }) - 1
}

// getExpectation returns what is expected from start to end. It is empty if the faults changed in that interval.
func (t *timeline) getExpectation(start, end time.Duration) history.Expectation {
	if index := t.findCondition(end); index >= 0 && t.conditions[index].End <= start {
		return t.conditions[index].Condition.Expectation
	}
	return history.Expectation{}
}

// isHealthy reports whether region had no fault from detectionTime before start until end.
func (t *timeline) isHealthy(region string, start, end time.Duration) bool {
	return slices.Contains(t.getExpectation(start-detectionTime, end).Healthy, region)
}

// keepsLookupsInRegion reports whether one of the two copies of each viewer in region could answer from start until end.
func (t *timeline) keepsLookupsInRegion(region string, start, end time.Duration) bool {
	return t.isHealthy(region, start, end) || slices.Contains(t.getExpectation(start, end).OneNodeAway, region)
}

// isRouterRunning reports whether every condition during an exchange expects its router to answer.
func (t *timeline) isRouterRunning(event *history.Event) bool {
	first := t.findCondition(event.Start)
	for index := max(first, 0); index <= t.findCondition(event.End); index++ {
		if !slices.Contains(t.conditions[index].Condition.Answering, event.Exchange.Region) {
			return false
		}
	}
	return first >= 0
}

// sumPauses returns how long the recorder was paused during event.
func (t *timeline) sumPauses(event *history.Event) (sum time.Duration) {
	index := sort.Search(len(t.pauses), func(index int) bool { return t.pauses[index].End > event.Start })
	for ; index < len(t.pauses) && t.pauses[index].Start < event.End; index++ {
		sum += min(t.pauses[index].End, event.End) - max(t.pauses[index].Start, event.Start)
	}
	return sum
}

// sumSteal returns the steal time of the samples that overlap event. It describes a violation and excuses none.
func (t *timeline) sumSteal(event *history.Event) (sum time.Duration) {
	index := sort.Search(len(t.steals), func(index int) bool { return t.steals[index].End > event.Start })
	for ; index < len(t.steals) && t.steals[index].Start < event.End; index++ {
		sum += t.steals[index].Steal
	}
	return sum
}

func (t *timeline) describeEvent(event *history.Event) string {
	description := fmt.Sprintf("at %s for %s", formatTime(event.Start), formatTime(event.End-event.Start))
	if exchange := event.Exchange; exchange != nil {
		description = fmt.Sprintf("%s via %s %s (start_ns %d)", exchange.Kind, exchange.Router, description, event.Start)
	}
	if index := t.findCondition(event.End); index >= 0 {
		condition := t.conditions[index]
		description += fmt.Sprintf(" [since %s: %s]", formatTime(condition.Start), condition.Condition.Description)
	}
	return description
}
