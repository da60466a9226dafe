package server_test

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/internal/base/assertion"
)

func TestRequestIDIsInTheResponseAndTheSlowQueryLog(t *testing.T) {
	t.Parallel()
	const traceID, query = "4bf92f3577b34da6a3ce929d0e0e4736", `{"collection": "items"}`
	const traceParent = "00-" + traceID + "-00f067aa0ba902b7-01"
	cluster := startLimitedCluster(t, api.Schema{Fields: map[string]api.Field{"likes": {Type: "counter"}}}, "--slow-query-threshold=1ns")
	postQuery := func(body, requestID, traceParent string) (responseID string) {
		request, err := http.NewRequest(http.MethodPost, cluster.GetClientOptions("a").URLs[0]+"/v1/query", strings.NewReader(body))
		assertion.RequireNoError(t, err)
		request.Header = http.Header{api.HeaderRequestID: {requestID}, "traceparent": {traceParent}}
		response, err := http.DefaultClient.Do(request)
		assertion.RequireNoError(t, err)
		defer response.Body.Close()
		return response.Header.Get(api.HeaderRequestID)
	}
	for _, testCase := range []struct{ body, requestID, traceParent, expected string }{
		{query, "feed-7", "", "feed-7"},
		{"{", "feed-8", "", "feed-8"},
		{query, "", traceParent, traceID},
		{query, "feed-9", traceParent, "feed-9"},
		{query, strings.Repeat("x", api.MaxRequestIDBytes+1), traceParent, traceID},
		{query, "caf\xe9", "00-4bf9", ""},
		{query, "", strings.Replace(traceParent, traceID, strings.Repeat("0", len(traceID)), 1), ""},
		{query, "", "", ""},
	} {
		if id := postQuery(testCase.body, testCase.requestID, testCase.traceParent); id != testCase.expected {
			t.Errorf("%+v: the response has the id %q", testCase, id)
		}
	}
	assertion.WaitUntil(t, time.Minute, "the log has the id", func() bool {
		postQuery(query, "logged-id", "")
		return len(listFilesContaining(cluster.Directory(), "logged-id")) > 0
	})
}
