package cli

import (
	"fmt"
	"regexp"
)

const (
	// maxPrintedPerCause is the number of rows or ops that are printed for one cause.
	maxPrintedPerCause = 5
	// maxCauseCount bounds the distinct causes. Further ones are counted together.
	maxCauseCount = 100
)

// causeDetailPattern matches the parts of a message that differ between the failures of one cause.
var causeDetailPattern = regexp.MustCompile(`"(?:[^"\\]|\\.)*"?|-?\d+`)

// causeCounter groups the failures of rows or ops by cause, so that a repeated cause is summarized.
type causeCounter struct {
	printsAll bool
	groups    []*causeGroup // In the order of their first failure.
	byKey     map[[2]string]*causeGroup
}

type causeGroup struct {
	count int
	// firstPosition is the line or index of the first failure. The others bound those that are not printed.
	firstPosition, minPosition, maxPosition int
}

// recordFailure counts a failure of subject, such as a column, and reports whether to print it.
func (c *causeCounter) recordFailure(position int, subject string, cause error) (shouldPrint bool) {
	if c.printsAll {
		return true
	}
	if c.byKey == nil {
		c.byKey = map[[2]string]*causeGroup{}
	}
	key := [2]string{subject, causeDetailPattern.ReplaceAllString(cause.Error(), "")}
	if c.byKey[key] == nil && len(c.groups) >= maxCauseCount {
		key = [2]string{}
	}
	group := c.byKey[key]
	if group == nil {
		group = &causeGroup{firstPosition: position}
		c.byKey[key], c.groups = group, append(c.groups, group)
	}
	group.count++
	if group.count == maxPrintedPerCause+1 {
		group.minPosition, group.maxPosition = position, position
	}
	group.minPosition, group.maxPosition = min(group.minPosition, position), max(group.maxPosition, position)
	return group.count <= maxPrintedPerCause
}

// formatSummary returns one line for each cause with failures that were not printed. unit is "line" or "op".
func (c *causeCounter) formatSummary(unit string) (summary string) {
	for _, group := range c.groups {
		cause := fmt.Sprintf("the same cause as %s %d", unit, group.firstPosition)
		if group == c.byKey[[2]string{}] {
			cause = "other causes"
		}
		if group.count > maxPrintedPerCause {
			summary += fmt.Sprintf("%d more failed for %s, from %s %d to %d. --all-errors prints each.\n",
				group.count-maxPrintedPerCause, cause, unit, group.minPosition, group.maxPosition)
		}
	}
	return summary
}
