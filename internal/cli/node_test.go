package cli

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
)

func TestSafeToStopWaitsForARestartingRouter(t *testing.T) {
	var requestCount atomic.Int32
	router := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		switch requestCount.Add(1) {
		case 1, 2:
			panic(http.ErrAbortHandler)
		case 3:
			http.Error(response, `{"error": {"code": "not_ready", "message": "starting"}}`, http.StatusServiceUnavailable)
		case 5:
			http.Error(response, `{"error": {"code": "not_found", "message": "no such node"}}`, http.StatusNotFound)
		default:
			_, _ = io.WriteString(response, `{"safe": true}`)
		}
	}))
	defer router.Close()
	for _, testCase := range []struct {
		wait                 string
		expectsError         bool
		expectedRequestCount int32
	}{{"0s", true, 1}, {"1m", false, 4}, {"1m", true, 5}} {
		root := newRootCommand()
		root.SetOut(io.Discard)
		root.SetArgs([]string{"node", "safe-to-stop", "a-storage-0", "--wait", testCase.wait, "--url", router.URL})
		if err := root.ExecuteContext(t.Context()); (err != nil) != testCase.expectsError || requestCount.Load() != testCase.expectedRequestCount {
			t.Fatalf("error = %v after %d requests, expected %+v", err, requestCount.Load(), testCase)
		}
	}
}
