package importer

import (
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
)

func TestRowsOutsideTheRetentionAreCounted(t *testing.T) {
	testSchema.Retention = &api.Retention{Field: "created_at", MaxAge: "720h"}
	defer func() { testSchema.Retention = nil }()
	record := importText(t, "id,created_at\nold,2001-01-01\nundated,\nnew,"+time.Now().Format(time.RFC3339), Options{})
	if expected := (Result{ImportedRows: 3, ExpiredRows: 2}); record.result != expected || record.err != nil {
		t.Errorf("result %+v and error %v, expected %+v", record.result, record.err, expected)
	}
}
