package importer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestKnownIssueLargeRowIsPartlyWrittenAtTheEntityLimit(t *testing.T) {
	_, _, violation := importWithStatuses(t, `{"id": "v1", "viewers": [`+strings.Repeat(`"a",`, api.MaxSetElements)+`"b"]}`, 200, 400)
	if !strings.Contains(fmt.Sprint(violation), "partly written") {
		violation = nil
	}
	assertion.ExpectFailure(t, violation)
}

func TestKnownIssueExpiredRowsIgnoresTheStoredState(t *testing.T) {
	rule, err := newRetentionRule(&api.Retention{Field: "created_at", MaxAge: "1h"})
	assertion.RequireNoError(t, err)
	var violation error
	if update := (api.Op{Set: map[string]any{"caption": "a"}}); rule.excludesOp(&update) {
		violation = fmt.Errorf("the row %v counts as expired, although its entity may have a recent time", update.Set)
	}
	assertion.ExpectFailure(t, violation)
}
