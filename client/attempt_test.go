package client

import (
	"net/http"
	"net/http/httptest"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
)

func TestWriteReachesAFallback(t *testing.T) {
	untrusted := httptest.NewTLSServer(http.NotFoundHandler())
	defer untrusted.Close()
	for name, options := range map[string]Options{
		"silent routers":        {URLs: []string{startServer(t, abortConnection), startServer(t, abortConnection)}, RetryTimeout: time.Nanosecond},
		"untrusted certificate": {URLs: []string{untrusted.URL}},
	} {
		options.FallbackURLs = []string{startServer(t, newFakeRouter().ServeHTTP)}
		if err := newTestClient(t, options).Write(t.Context(), newView("v1")); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAbandonedIncrementExpiresBeforeASetOrADeletion(t *testing.T) {
	for name, sendNext := range map[string]func(*Client) error{
		"set": func(client *Client) error {
			return client.Write(t.Context(), api.Op{Collection: "videos", ID: "v1", Set: map[string]any{"views": 0}})
		},
		"deletion": func(client *Client) error { return client.DeleteCollection(t.Context(), "videos") },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var expiry atomic.Int64
			var hasFailed atomic.Bool
			client := newTestClient(t, Options{RetryTimeout: time.Nanosecond}, func(writer http.ResponseWriter, request *http.Request) {
				now := time.Now().UnixMilli()
				writer.Header().Set(api.HeaderTime, strconv.FormatInt(now, 10))
				if request.Method == http.MethodPost && !hasFailed.Swap(true) {
					value, _ := strconv.ParseInt(request.Header.Get(api.HeaderExpires), 10, 64)
					expiry.Store(value)
					abortConnection(writer, request)
				}
				if hasFailed.Load() && (expiry.Load() == 0 || now < expiry.Load()) {
					t.Errorf("a request arrived at %d, expected it after the increment's expiry %d", now, expiry.Load())
				}
				respondWith(http.StatusOK, `{"acknowledged": 1}`)(writer, request)
			})
			if client.Write(t.Context(), newView("v1")) == nil {
				t.Fatal("a write succeeded without a response")
			}
			if err := sendNext(client); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestScrollPagesReportsMissingShardsAtItsEnd(t *testing.T) {
	client := newTestClient(t, Options{AllowDegraded: true}, respondWith(http.StatusOK, `{"hits": [], "next_cursor": "1", "degraded": true, "missing_shards": [3]}`))
	var lastError error
	for _, err := range client.ScrollPages(t.Context(), api.QueryRequest{DeadlineMS: 10_000}) {
		lastError = err
	}
	if GetCode(lastError) != api.CodeShardMissing {
		t.Errorf("last error = %v, expected shard_missing", lastError)
	}
}
