package importer

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
)

// importWithoutRegion imports a counter through a router that reports an unreachable region until the second lookup of increments.
func importWithoutRegion(t *testing.T, lagMS int) error {
	record := &importRecord{}
	var lookupCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		switch {
		case request.URL.Path == "/v1/increments" && lookupCount.Add(1) < 2:
			fmt.Fprint(writer, `{"stale": true, "max_lag_ms": 3600000}`)
		case request.URL.Path != "/v1/query":
			record.serveRequest(writer, request)
		case lookupCount.Load() < 2:
			fmt.Fprintf(writer, `{"degraded": true, "stale_shards": [0], "reasons": ["region_unreachable"], "max_lag_ms": %d}`, lagMS)
		default:
			fmt.Fprint(writer, `{}`)
		}
	}))
	defer server.Close()
	cluster, err := client.New(client.Options{URLs: []string{server.URL}})
	assertion.RequireNoError(t, err)
	_, err = Import(t.Context(), cluster, strings.NewReader("id,caption,view_count\nv1,a,150"), Options{Collection: "videos"})
	return err
}

func TestCounterCheckWaitsOnlyForAnOutageThatBeganDuringTheImport(t *testing.T) {
	assertion.RequireNoError(t, importWithoutRegion(t, 0))
	if message := fmt.Sprint(importWithoutRegion(t, 3600000)); !strings.Contains(message, "unreachable") || !strings.Contains(message, "--counters") {
		t.Errorf("error = %s, expected one that names the unreachable region and --counters", message)
	}
}

func TestKnownIssueFirstImportOfCountersStopsWithoutARegion(t *testing.T) {
	assertion.ExpectFailure(t, importWithoutRegion(t, 3600000))
}
