package client

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
)

func TestExportOutlastsAFailedPageAndASlowOne(t *testing.T) {
	const requestTimeout = time.Second
	var hasFailed atomic.Bool
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, incoming *http.Request) {
		switch {
		case incoming.URL.Query().Get("cursor") == "":
			writer.Header().Set(api.HeaderNextCursor, "second")
			fmt.Fprint(writer, "a")
		case !hasFailed.Swap(true):
			http.Error(writer, `{"error": {"code": "shard_missing", "message": ""}}`, http.StatusServiceUnavailable)
		default:
			time.Sleep(requestTimeout * 5 / 4)
			writer.Header().Set(api.HeaderNextCursor, api.EndCursor)
			fmt.Fprint(writer, "b")
		}
	}))
	defer server.Close()
	connection, err := New(Options{URLs: []string{server.URL}, RequestTimeout: requestTimeout})
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	var output strings.Builder
	if _, err := connection.Export(t.Context(), "videos", &output); err != nil || output.String() != "ab" {
		t.Errorf("output = %q with the error %v, expected ab", &output, err)
	}
}
