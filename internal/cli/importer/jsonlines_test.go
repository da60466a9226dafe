package importer

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/feeddb/feeddb/api"
)

func TestJSONLineBeyondTheLimitEndsTheFile(t *testing.T) {
	reader := newJSONLinesReader(iotest.OneByteReader(strings.NewReader("{\"id\": 1}\n{"+strings.Repeat(" ", 100))), 100)
	if first, err := reader.readRow(); err != nil || len(first.cells) != 1 {
		t.Fatalf("line 1 gives %+v and the error %v, expected one cell", first, err)
	}
	if _, err := reader.readRow(); fmt.Sprint(err) != "line 2: a row exceeds the limit of 100 bytes" {
		t.Errorf("error = %v, expected the limit", err)
	}
}

func TestSplitRowIsCountedOnce(t *testing.T) {
	members := `", "caption": "a", "viewers": [` + strings.Repeat(`"u",`, api.MaxSetElements) + `"last"]}` + "\n"
	record := importText(t, `{"id": "v1`+members+`{"id": "invalid`+members, Options{})
	if record.result != (Result{ImportedRows: 1, RefusedRows: 1}) || len(record.ops) != 3 || record.ops[2].Add["viewers"][0] != "last" {
		t.Errorf("result %+v, error %v and %d ops, expected one row in 3 ops and one refusal", record.result, record.err, len(record.ops))
	}
}

func TestProposalForAnExportOmitsItsReservedKeys(t *testing.T) {
	proposal, err := ProposeSchema(strings.NewReader(`{"@id":"a","id":"x"}`+"\n"+`{"@id":"b","@visible":true}`), Options{})
	if expected := map[string]api.Field{"id": {Type: "keyword"}}; err != nil || !reflect.DeepEqual(proposal.Fields, expected) {
		t.Errorf("fields = %v with the error %v, expected %v", proposal.Fields, err, expected)
	}
}
