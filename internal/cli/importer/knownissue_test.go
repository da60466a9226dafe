package importer

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestKnownIssueLargeRowIsPartlyWrittenAtTheEntityLimit(t *testing.T) {
	_, _, violation := importWithStatuses(t, `{"id": "v1", "viewers": [`+strings.Repeat(`"a",`, api.MaxSetElements)+`"b"]}`, 200, 400)
	if !strings.Contains(fmt.Sprint(violation), "partly written") {
		violation = nil
	}
	assertion.ExpectFailure(t, violation)
}

// The router's region is cut off, and has not seen the entity, which another region may have created and incremented.
func TestKnownIssueCounterCheckMissesIncrementsAcrossASplit(t *testing.T) {
	record := &importRecord{}
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/query" {
			fmt.Fprint(writer, `{"degraded": true, "stale_shards": [0]}`)
		} else {
			record.serveRequest(writer, request)
		}
	}))
	defer server.Close()
	cluster, err := client.New(client.Options{URLs: []string{server.URL}})
	assertion.RequireNoError(t, err)
	var violation error
	if result, err := Import(t.Context(), cluster, strings.NewReader("id,view_count\nv1,150"), Options{Collection: "videos"}); err == nil {
		violation = fmt.Errorf("the import gave %+v, although the counter's increments are unknown", result)
	}
	assertion.ExpectFailure(t, violation)
}
