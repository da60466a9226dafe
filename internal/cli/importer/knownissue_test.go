package importer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestKnownIssueUnescapedQuotesInProseJoinRows(t *testing.T) {
	var violation error
	if record := importText(t, "id,caption,rating\nv1,\"Night, 2\nv2,27\",4\n", Options{}); record.result == (Result{ImportedRows: 1}) {
		violation = fmt.Errorf("two complete rows were imported as %+v", record.ops)
	}
	assertion.ExpectFailure(t, violation)
}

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

func TestKnownIssueSupersededCounterStopsALargeImport(t *testing.T) {
	const columnCount = 1000
	lineEnd := strings.Repeat(",", columnCount) + "\n"
	filler := strings.Repeat("v1,1"+lineEnd, (maxReadAheadBytes+8*maxBatchBytes)/(columnCount*cellOverheadBytes))
	text := "id,view_count" + strings.Repeat(",notes", columnCount) + "\nincremented,70" + lineEnd + filler + "incremented,100" + lineEnd
	violation := importText(t, text, Options{}).err
	if violation != nil && !strings.Contains(violation.Error(), "--counters") {
		t.Fatal(violation)
	}
	assertion.ExpectFailure(t, violation)
}
