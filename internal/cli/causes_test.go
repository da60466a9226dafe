package cli

import (
	"fmt"
	"slices"
	"testing"
)

func TestRepeatedCauseIsSummarized(t *testing.T) {
	var causes causeCounter
	var printedLines []int
	for line := 2; line <= 10_001; line++ {
		column := "views"
		if line == 9000 {
			column = "likes"
		}
		if causes.recordFailure(line, column, fmt.Errorf("ops[%d] is %q", line, string(rune(line)))) {
			printedLines = append(printedLines, line)
		}
	}
	if expected := []int{2, 3, 4, 5, 6, 9000}; !slices.Equal(printedLines, expected) {
		t.Errorf("printed lines = %v, expected %v", printedLines, expected)
	}
	const expected = "9994 more failed for the same cause as line 2, from line 7 to 10001. --all-errors prints each.\n"
	if summary := causes.formatSummary("line"); summary != expected {
		t.Errorf("summary = %q, expected %q", summary, expected)
	}
}
