package audit

import (
	"errors"
	"slices"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/verify/history"
)

// docs/api.md says that an op is refused with resend_required once.
func TestKnownIssueRepeatedResendRefusalsPassTheAudit(t *testing.T) {
	violated, report := buildFixture(func(f *fixture) {
		f.addCondition(history.Expectation{Writable: fixtureRegions})
		f.addResendRefusal(newUpdate(1))
		f.addResendRefusal(newUpdate(1))
	}).findViolated()
	var violation error
	if len(violated) == 0 {
		violation = errors.New("two resend_required refusals of one op violate no check")
	} else if !slices.Equal(violated, []Check{WriteAvailability}) {
		t.Fatalf("violated %q, expected %q\n%s", violated, WriteAvailability, report)
	}
	assertion.ExpectFailure(t, violation)
}
