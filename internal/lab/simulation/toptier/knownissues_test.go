package toptier

import (
	"strings"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestKnownIssueSeedsViolateAvailability(t *testing.T) {
	_, violation := Run(341)
	if violation != nil && !strings.Contains(violation.Error(), "availability violated: healthy shards") {
		t.Fatal(violation)
	}
	assertion.ExpectIntermittentFailure(t, violation) // A seed does not always replay exactly.
}
