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

func TestSupersededCounterValueIsNoConflictInALargeFile(t *testing.T) {
	const columnCount, memoryBytes = 1000, 288 << 20
	lineEnd := strings.Repeat(",", columnCount) + "\n"
	filler := strings.Repeat("v1,1"+lineEnd, memoryBytes/(columnCount*cellOverheadBytes))
	text := "id,view_count" + strings.Repeat(",notes", columnCount) + "\nincremented,70" + lineEnd + filler + "short\nincremented,100" + lineEnd
	if record := importText(t, text, Options{}); record.err != nil || record.result.RefusedRows != 1 || record.ops[0].Initial["view_count"] != 100 {
		t.Errorf("result %+v and error %v, expected one refused row, and the initial value 100", record.result, record.err)
	}
}
