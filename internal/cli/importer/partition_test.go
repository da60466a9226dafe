package importer

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/lab/localcluster"
	"github.com/feeddb/feeddb/internal/lab/localcluster/clustertest"
)

func TestCounterCheckStopsOnBothSidesOfASplit(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Options{NodesPerRegion: 2, RoutersPerRegion: 1, ShardCount: 2})
	clients := map[string]*client.Client{}
	for _, region := range []string{"a", "c"} {
		options := cluster.GetClientOptions(region)
		options.FallbackURLs = nil // A failover would cross the split.
		database, err := client.New(options)
		assertion.RequireNoError(t, err)
		t.Cleanup(database.Close)
		clients[region] = database
	}
	// importCounter retries until the import succeeds or its counter check stops it.
	importCounter := func(region, value string) (hasConflict bool) {
		clustertest.WaitUntilNoError(t, func() error {
			options := Options{Collection: "videos", OnSkippedColumn: func(string) {}, OnRefusedRow: func(RefusedRow) {}}
			result, err := Import(t.Context(), clients[region], strings.NewReader("id,caption,view_count\nv1,a,"+value), options)
			_, hasConflict = errors.AsType[counterConflictError](err)
			if hasConflict = hasConflict || region == "c" && strings.Contains(fmt.Sprint(err), "a shard is stale"); hasConflict || err == nil && result.ImportedRows == 1 {
				return nil
			}
			return errors.Join(errors.New("the row was not imported"), err)
		})
		return hasConflict
	}
	clustertest.WaitUntilNoError(t, func() error {
		_, err := clients["a"].PutSchema(t.Context(), "videos", testSchema)
		return err
	})
	importCounter("c", "100")
	for region, database := range clients {
		assertion.WaitUntil(t, time.Minute, "region "+region+" has the entity", func() bool {
			answer, err := database.GetEntity(t.Context(), "videos", "v1", 0)
			return err == nil && answer.Fields != nil
		})
	}

	assertion.RequireNoError(t, cluster.Partition("c"))
	clustertest.WaitUntilNoError(t, func() error {
		return clients["a"].Write(t.Context(), api.Op{Collection: "videos", ID: "v1", Increment: map[string]int64{"view_count": 50}})
	})
	staleTimeout = 0
	defer func() { staleTimeout = lookupRetryTimeout }()
	controlValue := 1000 // Region b may have logged the increment, so region a can lack it briefly.
	assertion.WaitUntil(t, 2*time.Minute, "the counter check stops an import in region a", func() bool {
		controlValue++
		return importCounter("a", strconv.Itoa(controlValue))
	})
	assertion.WaitUntil(t, 2*time.Minute, "region c is stale and has the entity", func() bool {
		answer, _ := clients["c"].Query(t.Context(), api.QueryRequest{Collection: "videos", IDs: []string{"v1"}})
		return answer != nil && len(answer.StaleShards) > 0 && len(answer.Hits) == 1
	})
	if importCounter("c", "100") || !importCounter("c", "150") {
		t.Error("expected cut-off region c to import the unchanged counter, and to stop at the changed one")
	}
}

func TestCounterCheckUsesTheLagOfTheLookup(t *testing.T) {
	staleTimeout = 0
	defer func() { staleTimeout = lookupRetryTimeout }()
	const stale = `{"max_lag_ms": 3600000, "stale": true, "unincremented_counters": [{"id": "v1", "field": "view_count", "initial": 100}]}`
	for _, testCase := range []struct {
		answer, value, counters string
		isImported              bool
	}{
		{stale, "150", "", false}, {stale, "0", "", false}, {stale, "100", "", true}, {stale, "100", CountersTotal, true}, {`{"max_lag_ms": 0}`, "150", "", true},
		{`{"max_lag_ms": 3600000}`, "100", CountersTotal, false}, {`{"max_lag_ms": 3600000}`, "150", "", false}, {`{}`, "150", "", false},
	} {
		record := &importRecord{}
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/v1/increments" {
				fmt.Fprint(writer, testCase.answer)
			} else {
				record.serveRequest(writer, request)
			}
		}))
		defer server.Close()
		cluster, err := client.New(client.Options{URLs: []string{server.URL}})
		assertion.RequireNoError(t, err)
		_, err = Import(t.Context(), cluster, strings.NewReader("id,view_count\nv1,"+testCase.value), Options{Collection: "videos", Counters: testCase.counters})
		if (err == nil) != testCase.isImported {
			t.Errorf("%+v: error = %v", testCase, err)
		}
	}
}
