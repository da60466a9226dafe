package decay

import (
	"fmt"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestKnownIssueCancelledSumTruncatesSmallAmounts(t *testing.T) {
	factor := NewFactor(startTime, time.Hour)
	var sum Sum
	sum.Add(factor.ToAmount(1 << 62))
	sum.Merge(sum.Negate())
	const expected = 1.0 / (1 << 20) // An increment of 1 that is 20 half-lives old.
	sum.Add(factor.ToAmount(expected))
	var violation error
	if actual := factor.ToValue(sum.Round()); actual < 0.999*expected {
		violation = fmt.Errorf("the sum is %v, expected %v", actual, expected)
	}
	assertion.ExpectFailure(t, violation)
}
