package request

import (
	"fmt"
	"strings"
	"testing"
)

func TestCountIsRefusedAndOmissionsAreAbsentUntilEveryNodeIsUpgraded(t *testing.T) {
	catalog := *newWeightsRules(t).Catalog
	catalog.OpFormat = 3
	if _, err := new(QueryParser).Parse([]byte(`{"collection": "trends", "count": true}`), &catalog, 4); !strings.Contains(fmt.Sprint(err), "finish the upgrade") {
		t.Errorf("error = %v, expected one that names the upgrade", err)
	}
	parsed, err := new(QueryParser).Parse([]byte(`{"collection": "trends", "count": false, "ids": ["a"], "explain": true}`), &catalog, 4)
	if err != nil || parsed.Plan.Diagnosis.IsSet {
		t.Errorf("query = %+v (error %v), expected one without a diagnosis", parsed, err)
	}
}
