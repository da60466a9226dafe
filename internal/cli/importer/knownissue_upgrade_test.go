package importer

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
)

// Before op format 3, a lookup that reaches a stale replica lacks the increments and reports no lag.
func TestKnownIssueCounterCheckTrustsAStaleLookupInOpFormat2(t *testing.T) {
	staleTimeout = 0
	defer func() { staleTimeout = lookupRetryTimeout }()
	record, answers := &importRecord{}, map[string]string{"/v1/query": `{"max_lag_ms": 0, "hits": [{"id": "v1", "fields": {"view_count": 150}}]}`, "/v1/increments": `{"counters": []}`}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if answer, exists := answers[request.URL.Path]; exists {
			fmt.Fprint(writer, answer)
		} else {
			record.serveRequest(writer, request)
		}
	}))
	defer server.Close()
	cluster, err := client.New(client.Options{URLs: []string{server.URL}})
	assertion.RequireNoError(t, err)
	defer cluster.Close()
	var violation error
	if result, err := Import(t.Context(), cluster, strings.NewReader("id,view_count\nv1,150"), Options{Collection: "videos"}); err == nil && result.ImportedRows == 1 {
		violation = errors.New("the import set an initial value after a lookup of unknown lag")
	}
	assertion.ExpectFailure(t, violation)
}
