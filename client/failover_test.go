package client

import (
	"context"
	"errors"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
)

func respondWithMissingShard(reason string) http.HandlerFunc {
	return respondWith(http.StatusServiceUnavailable, `{"error": {"code": "shard_missing"}, "degraded": true, "missing_shards": [3], "reasons": ["`+reason+`"]}`)
}

func TestReadOfAMissingShardTriesAnotherRegionUnlessOverloaded(t *testing.T) {
	options := Options{FallbackURLs: []string{startServer(t, abortConnection), startServer(t, respondWith(http.StatusOK, completeAnswer))}}
	for reason, expected := range map[string]api.Code{api.ReasonRegionUnreachable: "", api.ReasonOverloaded: api.CodeShardMissing} {
		client := newTestClient(t, options, respondWithMissingShard(reason), respondWithError(api.CodeForbidden))
		if _, err := client.GetEntity(t.Context(), "videos", "v1", time.Minute); GetCode(err) != expected || (err == nil) != (expected == "") {
			t.Errorf("reason %s: error = %v, expected code %q", reason, err, expected)
		}
	}
}

func TestMissingShardErrorHasItsCoverageAfterAFailedFallback(t *testing.T) {
	client := newTestClient(t, Options{FallbackURLs: []string{startServer(t, abortConnection)}}, respondWithMissingShard(api.ReasonTimeout))
	_, err := client.Query(t.Context(), videoQuery)
	if missing, isMissing := errors.AsType[*ShardMissingError](err); !isMissing || !slices.Equal(missing.MissingShards, []int{3}) || GetCode(err) != api.CodeShardMissing {
		t.Errorf("error = %#v, expected shard_missing with shard 3", err)
	}
}

func TestWriteMovesToAnotherRegionAndTheNextOneStartsLocally(t *testing.T) {
	for code, outcome := range map[string]string{"replicas_unavailable": "refused", "outcome_unknown": "unknown"} {
		var localCount atomic.Int64
		remote := newFakeRouter()
		client := newTestClient(t, Options{FallbackURLs: []string{startServer(t, remote.ServeHTTP)}}, handleWritesWith(func(writer http.ResponseWriter, request *http.Request) {
			localCount.Add(1)
			respondWith(http.StatusServiceUnavailable, `{"error": {"code": "`+code+`"},
				"failures": [{"index": 0, "outcome": "`+outcome+`", "code": "replicas_unavailable", "retryable": true}]}`)(writer, request)
		}))
		err := errors.Join(client.Write(t.Context(), newView("v1")), client.Write(t.Context(), newView("v1")))
		if views := remote.entities["v1"].views; err != nil || views != 2 || localCount.Load() != 2 {
			t.Errorf("%s: error %v, %d views and %d local attempts, expected 2 of each", code, err, views, localCount.Load())
		}
	}
}

func TestWriteThatAProxyRefusesIsRepeatedOnlyAfterATemporaryStatus(t *testing.T) {
	for status, isTemporary := range map[int]bool{301: false, 400: false, 403: false, 404: false, 413: false, 408: true, 429: true} {
		var attemptCount atomic.Int64
		err := newTestClient(t, Options{}, handleWritesWith(func(writer http.ResponseWriter, request *http.Request) {
			if attemptCount.Add(1) == 1 {
				respondWith(status, "<html>")(writer, request)
			} else {
				newFakeRouter().ServeHTTP(writer, request)
			}
		})).Write(t.Context(), newView("v1"))
		if failure, hasFailed := errors.AsType[*OpError](err); hasFailed == isTemporary || hasFailed && failure.Outcome != api.OutcomeRefused {
			t.Errorf("status %d: error = %v, expected a resend: %t, and otherwise the outcome refused", status, err, isTemporary)
		}
	}
}

func TestNameResolutionDoesNotCountTowardTimeouts(t *testing.T) {
	t.Parallel()
	client := newTestClient(t, Options{ReadTimeoutMargin: dialTimeout}, respondWith(http.StatusOK, completeAnswer))
	client.lookupHost = func(ctx context.Context, host string) ([]string, error) {
		time.Sleep(dialTimeout + 200*time.Millisecond)
		return []string{host}, ctx.Err()
	}
	if _, err := client.Query(t.Context(), api.QueryRequest{Collection: "videos"}); err != nil {
		t.Error(err)
	}
}
