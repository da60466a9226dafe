package importer

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
)

// importWithStatuses imports text in batches of one op. The router answers its first writes with statuses, and acknowledges the others.
func importWithStatuses(t *testing.T, text string, statuses ...int) (requests [][]api.Op, _ Result, _ error) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var batch api.WriteRequest
		if json.NewDecoder(request.Body).Decode(&batch) != nil {
			json.NewEncoder(writer).Encode(testSchema)
			return
		}
		if len(requests) < len(statuses) {
			writer.WriteHeader(statuses[len(requests)])
		}
		requests = append(requests, batch.Ops)
		json.NewEncoder(writer).Encode(api.WriteResponse{Acknowledged: len(batch.Ops)})
	}))
	cluster, err := client.New(client.Options{URLs: []string{server.URL}})
	if err != nil {
		t.Fatal(err)
	}
	result, err := Import(t.Context(), cluster, strings.NewReader(text), Options{
		Collection: "videos", Writer: client.WriterOptions{BatchSize: 1, Concurrency: 1}, OnRefusedRow: func(RefusedRow) {},
	})
	server.Close()
	return requests, result, err
}

var rowOfSeveralRequests = `{"id": "v1", "caption": "a", "viewers": [` + strings.Repeat(`"`+strings.Repeat("a", 90)+`",`, api.MaxSetElements) + `"b"]}`

// A second request could meet a limit that the first has made the entity reach.
func TestPartsOfARowShareARequestIfTheyFit(t *testing.T) {
	requests, result, err := importWithStatuses(t, `{"id": "v1", "caption": "a", "viewers": [`+strings.Repeat(`"a",`, 3*api.MaxSetElements)+`"b"]}`, 200, 400)
	if err != nil || result.ImportedRows != 1 || len(requests) != 1 {
		t.Errorf("%d requests, %+v and the error %v, expected one request that imports the row", len(requests), result, err)
	}
}

func TestNothingOfARefusedRowIsWritten(t *testing.T) {
	largeRow := `{"id": "v1", "caption": "a", "viewers": [` + strings.Repeat(`"a",`, api.MaxSetElements) + `"%s"]}`
	for name, testCase := range map[string]struct {
		text                 string
		statuses             []int
		expectedRequestCount int
		expectedError        string // The row is refused if there is none.
	}{
		"invalid last element":  {fmt.Sprintf(largeRow, strings.Repeat("x", api.MaxKeywordBytes+1)), nil, 0, "<nil>"},
		"refused only request":  {largeRow, []int{400}, 1, "<nil>"},
		"refused first part":    {rowOfSeveralRequests, []int{400}, 1, "<nil>"},
		"refused second part":   {rowOfSeveralRequests, []int{200, 400}, 2, "partly written"},
		"unknown, then refused": {`{"id": "v1", "caption": "a"}`, []int{502, 400}, 2, "outcome unknown"},
	} {
		requests, result, err := importWithStatuses(t, testCase.text, testCase.statuses...)
		if len(requests) != testCase.expectedRequestCount || !strings.Contains(fmt.Sprint(err), testCase.expectedError) || (result.RefusedRows == 1) != (err == nil) {
			t.Errorf("%s: %d requests, %+v and the error %v, expected %d and %s", name, len(requests), result, err, testCase.expectedRequestCount, testCase.expectedError)
		}
	}
}

func TestPlaceholderIsConstantAndRemovedByTheSameRequest(t *testing.T) {
	requests, result, err := importWithStatuses(t, strings.Repeat(`{"id": "v1", "@visible": true}`+"\n", 2))
	if err != nil || result.ImportedRows != 2 || len(requests) != 2 || !reflect.DeepEqual(requests[0][0].Add, requests[1][1].Remove) {
		t.Errorf("requests = %+v with %+v and the error %v, expected one for each row, with the same element", requests, result, err)
	}
}

func TestVisibilityOpsLeaveCountersUnchanged(t *testing.T) {
	mapper := columnMapper{fields: map[string]api.Field{"title": {Type: "text"}, "views": {Type: "counter"}}}
	if ops := mapper.listVisibilityOps(api.Op{}); !reflect.DeepEqual(ops, []api.Op{{Set: map[string]any{"title": nil}}}) {
		t.Errorf("ops = %+v, expected one that sets only title", ops)
	}
}

func TestFirstPartOfALargeRowMeetsTheLimitOfSets(t *testing.T) {
	requests, _, err := importWithStatuses(t, `{"id": "v1", "caption": "a", "viewers": [`+strings.Repeat(`"a",`, api.MaxSetElements)+`"b"]}`)
	if err != nil || len(requests[0][0].Add["viewers"]) == 0 {
		t.Errorf("first part %+v and error %v, expected an added element", requests[0][0], err)
	}
}

func TestRowWhoseSetsExceedTheLimitIsRefused(t *testing.T) {
	elements := make([]string, api.MaxEntitySetBytes/api.MaxKeywordBytes)
	for index := range elements {
		elements[index] = fmt.Sprintf("%*d", api.MaxKeywordBytes, index)
	}
	if err := checkLimits(&api.Op{Add: map[string][]string{"viewers": elements}}, testSchema.Fields); client.GetCode(err) != api.CodeLimitExceeded {
		t.Errorf("error = %v, expected limit_exceeded", err)
	}
}
