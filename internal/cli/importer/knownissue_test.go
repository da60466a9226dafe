package importer

import (
	"fmt"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestKnownIssueLargeRowIsPartlyWrittenAtTheEntityLimit(t *testing.T) {
	_, _, violation := importWithStatuses(t, rowOfSeveralRequests, 200, 400)
	if !strings.Contains(fmt.Sprint(violation), "partly written") {
		violation = nil
	}
	assertion.ExpectFailure(t, violation)
}
