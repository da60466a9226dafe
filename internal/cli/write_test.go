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
