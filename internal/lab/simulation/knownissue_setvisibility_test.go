package simulation

import (
	"fmt"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestKnownIssueCounterSetArrivesBeforeItsIncrements(t *testing.T) {
	var violation error
	if minTotal := measureMinTotalAfterReset(t, true); minTotal < 0 {
		violation = fmt.Errorf("minTotal = %d, expected 0", minTotal)
	}
	assertion.ExpectFailure(t, violation)
}
