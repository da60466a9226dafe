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
