package cli

import (
	"context"
	"errors"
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

func TestMembershipCommandSucceedsOnlyIfItsResultHolds(t *testing.T) {
	for _, testCase := range []struct {
		action, list string
		expected     error
	}{
		{"drain", `"settled": true, "nodes": [{"id": "x", "state": "unlisted"}]`, nil},
		{"drain", `"settled": true, "nodes": [{"id": "x", "state": "active"}]`, errChangeUndone},
		{"add", `"settled": true, "nodes": [{"id": "x", "state": "active"}]`, nil},
		{"add", `"settled": true, "nodes": []`, errChangeUndone},
		{"add", `"nodes": [{"id": "x", "state": "draining"}]`, errChangeUndone},
		{"add", `"nodes": [{"id": "x", "state": "active"}, {"id": "y", "state": "active", "blocked_by": ["y"]}]`, nil},
	} {
		router := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			_, _ = io.WriteString(response, `{"map_epoch": 2, `+testCase.list+`}`)
		}))
		ctx, cancel := context.WithTimeout(t.Context(), 3*blockedTimeout)
		root := newRootCommand()
		root.SetOut(io.Discard)
		root.SetArgs([]string{"node", testCase.action, "x", "--url", router.URL})
		if err := root.ExecuteContext(ctx); !errors.Is(err, testCase.expected) {
			t.Errorf("%s with %s: error = %v, expected %v", testCase.action, testCase.list, err, testCase.expected)
		}
		cancel()
		router.Close()
	}
}

func TestReplacementNeedsASuccessor(t *testing.T) {
	router := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) { t.Errorf("the router got %s", request.URL) }))
	defer router.Close()
	root := newRootCommand()
	root.SetArgs([]string{"node", "replace", "x", "", "--url", router.URL})
	if err := root.ExecuteContext(t.Context()); err == nil {
		t.Error("the command succeeded")
	}
}
