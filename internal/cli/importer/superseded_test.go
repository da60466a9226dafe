package importer

import (
	"strings"
	"testing"
)

func TestSupersededCounterValueIsNoConflict(t *testing.T) {
	record := importText(t, "id,view_count\nincremented,70\n"+strings.Repeat("v1,1\n", maxBatchRows)+"incremented,100", Options{})
	if record.err != nil || record.result.ImportedRows != maxBatchRows+2 || record.ops[0].Initial["view_count"] != 100 {
		t.Errorf("result %+v and error %v, expected every row, and only the initial value 100", record.result, record.err)
	}
}
