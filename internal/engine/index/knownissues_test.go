package index

import (
	"errors"
	"testing"
	"time"

	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/model/query"
)

// The PUT that adds the profile is answered after 10 s even if the build takes longer.
func TestKnownIssueUnindexedProfileHasNoHitsAtAShortDeadline(t *testing.T) {
	f, plan := newUnindexedProfileFixture(t)
	scope := f.newScope(10)
	scope.Deadline = time.Now().Add(5 * time.Millisecond) // As the default deadline is for 2 million entities.
	_, violation := searchIndex(f.index, plan, scope)
	if !errors.Is(violation, query.ErrProfileNotReady) {
		assertion.RequireNoError(t, violation)
	}
	assertion.ExpectFailure(t, violation)
}
