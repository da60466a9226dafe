package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/go-json-experiment/json"
)

var fakeClusterTime = time.Unix(1e9, 0)

// startWriteRouter returns the URL of a router that acknowledges single ops and sends their ids to opIDs.
func startWriteRouter(t *testing.T, clusterID string, opIDs chan<- string) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set(api.HeaderTime, fmt.Sprint(fakeClusterTime.UnixMilli()))
		writer.Header().Set("Feeddb-Cluster", clusterID)
		var body api.WriteRequest
		if json.UnmarshalRead(request.Body, &body) == nil {
			opIDs <- body.Ops[0].OpID
		}
		fmt.Fprint(writer, `{"acknowledged": 1}`)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func runCommandWithStreams(ctx context.Context, input io.Reader, output io.Writer, arguments ...string) error {
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetIn(input)
	root.SetOut(output)
	root.SetErr(io.Discard)
	return root.ExecuteContext(ctx)
}

func TestWriteOfFileKeepsOpIDsUntilItSucceeds(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	opIDs := make(chan string, 100)
	production, staging := startWriteRouter(t, "production", opIDs), startWriteRouter(t, "staging", opIDs)
	_, closedOutput := io.Pipe()
	closedOutput.Close()
	path := filepath.Join(t.TempDir(), "ops.jsonl")
	assertion.RequireNoError(t, os.WriteFile(path, []byte(`{"collection": "videos", "id": "v1", "increment": {"views": 1}}`), 0o600))
	sendIncrement := func(url string, output io.Writer) string {
		input, err := os.Open(path)
		assertion.RequireNoError(t, err)
		defer input.Close()
		if err := runCommandWithStreams(t.Context(), input, output, "write", "--file", "-", "--json", "--url", url); (err == nil) != (output == io.Discard) {
			t.Fatalf("error = %v, expected one only for a closed output", err)
		}
		return <-opIDs
	}
	failedID := sendIncrement(production, closedOutput)
	stagingID, repeatedID, nextID := sendIncrement(staging, io.Discard), sendIncrement(production, io.Discard), sendIncrement(production, io.Discard)
	if stagingID == failedID || repeatedID != failedID || nextID == failedID {
		t.Errorf("op ids after %s = %s, %s and %s, expected only the second to be equal", failedID, stagingID, repeatedID, nextID)
	}
	if prefix := client.DeriveOpID(fakeClusterTime, "")[:6]; !strings.HasPrefix(failedID, prefix) {
		t.Errorf("op id = %s, expected the cluster's time %s", failedID, prefix)
	}
}

func TestSavedBatchTakesOverTheOpIDsOfAFailedRun(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	opIDs := make(chan string, 100)
	url, directory := startWriteRouter(t, "production", opIDs), t.TempDir()
	path, batchPath := filepath.Join(directory, "ops.jsonl"), filepath.Join(directory, "batch.json")
	assertion.RequireNoError(t, os.WriteFile(path, []byte(`{"collection": "videos", "id": "v1", "increment": {"views": 1}}`), 0o600))
	runWrite := func(output io.Writer, arguments ...string) error {
		return runCommandWithStreams(t.Context(), nil, output, append([]string{"write", "--json", "--url", url, "--file"}, arguments...)...)
	}
	_, closedOutput := io.Pipe()
	if closedOutput.Close(); runWrite(closedOutput, path) == nil {
		t.Fatal("a run with a closed output succeeded")
	}
	failedID := <-opIDs
	assertion.RequireNoError(t, runWrite(io.Discard, path, "--save-batch", batchPath))
	if err := runWrite(io.Discard, path, "--save-batch", batchPath); err == nil || len(opIDs) > 0 {
		t.Errorf("error = %v after %d requests, expected a refusal to overwrite the batch, and none", err, len(opIDs))
	}
	for range 2 {
		assertion.RequireNoError(t, runWrite(io.Discard, batchPath))
		if opID := <-opIDs; opID != failedID {
			t.Errorf("op id = %s, expected %s", opID, failedID)
		}
	}
}

func TestWriteSendsAVisibilityOnlyIfItIsSet(t *testing.T) {
	t.Setenv("XDG_STATE_HOME", t.TempDir())
	bodies := make(chan api.WriteRequest, 1)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var body api.WriteRequest
		if json.UnmarshalRead(request.Body, &body) == nil {
			bodies <- body
		}
		fmt.Fprintf(writer, `{"acknowledged": %d}`, len(body.Ops))
	}))
	defer server.Close()
	const op = `{"collection": "videos", "id": "v1", "delete": true}`
	const eventual = `{"visibility": "eventual", "ops": [` + op + `]}`
	for _, testCase := range []struct{ input, flag, expected string }{
		{op, "", ""}, {op, "eventual", "eventual"}, {eventual + eventual, "", "eventual"}, {eventual, "immediate", "immediate"}, {eventual + op + eventual, "", ""},
	} {
		assertion.RequireNoError(t, runCommandWithStreams(t.Context(), strings.NewReader(testCase.input), io.Discard, "write", "--file", "-", "--url", server.URL, "--visibility", testCase.flag))
		if actual := (<-bodies).Visibility; string(actual) != testCase.expected {
			t.Errorf("%s with the flag %q: visibility = %q, expected %q", testCase.input, testCase.flag, actual, testCase.expected)
		}
	}
	if err := runCommandWithStreams(t.Context(), strings.NewReader(op), io.Discard, "write", "--file", "-", "--url", server.URL, "--visibility", "soon"); err == nil || len(bodies) > 0 {
		t.Errorf("error = %v, expected a refusal of an unknown visibility", err)
	}
}

func TestFileOfOpsMayHaveANullInitialValue(t *testing.T) {
	var op api.Op
	assertion.RequireNoError(t, decodeRequest([]byte(`{"collection": "videos", "id": "v1", "initial": {"views": null}}`), &op))
	if value, exists := op.Initial["views"]; !exists || value != 0 {
		t.Errorf("initial = %v, expected 0 views", op.Initial)
	}
}

func TestCommandsStopWhileInputIsIdle(t *testing.T) {
	url := startWriteRouter(t, "", nil)
	for _, arguments := range []string{"write --file -", "import - --collection videos", "import - --propose-schema"} {
		ctx, cancel := context.WithCancel(t.Context())
		input, producer := io.Pipe()
		go func() {
			fmt.Fprint(producer, " ") // It returns once the command reads.
			cancel()
		}()
		timeout := time.AfterFunc(20*time.Second, func() { producer.Close() })
		err := runCommandWithStreams(ctx, input, io.Discard, strings.Fields(arguments+" --url "+url)...)
		if producer.Close(); !timeout.Stop() || !errors.Is(err, context.Canceled) {
			t.Fatalf("%s: error = %v, expected a cancellation before the end of the input", arguments, err)
		}
	}
}
