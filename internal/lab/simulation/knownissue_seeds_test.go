package simulation

import (
	"strings"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

// expectSeedViolation ends the test of a known issue that seed shows. Any other violation fails the test.
func expectSeedViolation(t *testing.T, seed uint64, expectedText string) {
	t.Helper()
	_, violation := Run(seed, nil)
	if violation != nil && !strings.Contains(violation.Error(), expectedText) {
		t.Fatal(violation)
	}
	assertion.ExpectFailure(t, violation)
}

func TestKnownIssueCorruptLogIsTakenForAnotherNodes(t *testing.T) {
	expectSeedViolation(t, 86483, "the log belongs to another node")
}

func TestKnownIssueMovedShardIsBrieflyStale(t *testing.T) {
	expectSeedViolation(t, 88657, "1 of them stale, under a single fault")
}

func TestKnownIssueRestartedPairWithAWrongClockRefusesWrites(t *testing.T) {
	expectSeedViolation(t, 91185, "with not_ready under a single fault")
}

func TestKnownIssueOverlappingSplitsHideAnImmediateWrite(t *testing.T) {
	expectSeedViolation(t, firstViewerCopySeed+5637, "read your writes violated")
}
