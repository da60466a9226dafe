package schema

import (
	"fmt"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestKnownIssueCutoffOfACutOffRegionMovesBack(t *testing.T) {
	changedAt := time.Unix(2e9, 0)
	previous, raised := &Collection{Retention: &Retention{MaxAge: time.Hour}}, &Collection{Retention: &Retention{MaxAge: 24 * time.Hour}}
	assertion.RequireNoError(t, raised.DateRetention(previous, changedAt))
	healedAt := changedAt.Add(time.Minute)
	var violation error
	if before, after := previous.Retention.ComputeCutoff(healedAt), raised.Retention.ComputeCutoff(healedAt); after < before {
		violation = fmt.Errorf("the cutoff moves back by %d microseconds at the heal", before-after)
	}
	assertion.ExpectFailure(t, violation)
}
