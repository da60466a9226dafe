package cli

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestDrainFailsAndNamesItsFullTarget(t *testing.T) {
	t.Parallel()
	router := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(response, `{"map_epoch": 2, "nodes": [{"id": "x", "state": "draining", "full_targets": ["y"]}]}`)
	}))
	defer router.Close()
	ctx, cancel := context.WithTimeout(t.Context(), 3*blockedTimeout)
	defer cancel()
	root := newRootCommand()
	root.SetArgs([]string{"node", "drain", "x", "--url", router.URL})
	if err := root.ExecuteContext(ctx); err == nil || !strings.Contains(err.Error(), "memory or disk of y") {
		t.Errorf("error = %v, expected one that names the full node y", err)
	}
}
