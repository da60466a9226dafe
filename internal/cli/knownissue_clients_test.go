package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/feeddb/feeddb/api"
	"github.com/feeddb/feeddb/client"
	"github.com/feeddb/feeddb/internal/base/assertion"
	"github.com/feeddb/feeddb/internal/cli/resume"
)

// These tests of the Go client are here because its module cannot import assertion.

// connectAfterOneFailure returns a client whose first write has the outcome unknown, and the bodies of its writes.
func connectAfterOneFailure(t *testing.T) (*client.Client, <-chan string) {
	bodies := make(chan string, 10)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if body, _ := io.ReadAll(request.Body); len(body) > 0 {
			if bodies <- string(body); len(bodies) == 1 {
				writer.WriteHeader(http.StatusBadGateway)
			}
		}
		fmt.Fprint(writer, `{"acknowledged": 1}`)
	}))
	t.Cleanup(server.Close)
	database, err := client.New(client.Options{URLs: []string{server.URL}, RetryTimeout: time.Nanosecond})
	assertion.RequireNoError(t, err)
	return database, bodies
}

var viewIncrement = api.Op{Collection: "videos", ID: "v1", Increment: map[string]int64{"views": 1}}

func TestKnownIssueFlushMissesAFailureAfterAnotherGoroutinesAdd(t *testing.T) {
	database, _ := connectAfterOneFailure(t)
	writer := database.NewWriter(t.Context(), client.WriterOptions{})
	defer writer.Close()
	assertion.RequireNoError(t, writer.Add(viewIncrement))
	if writer.Flush() == nil || writer.Add(viewIncrement) != nil { // The calls of the other goroutine.
		t.Fatal("expected a failed Flush and a successful Add")
	}
	var violation error
	if writer.Flush() == nil {
		violation = errors.New("the first Flush of the goroutine whose op failed returned nil")
	}
	assertion.ExpectFailure(t, violation)
}

func TestKnownIssueRepeatedWriteByValueCountsTwice(t *testing.T) {
	database, bodies := connectAfterOneFailure(t)
	if database.Write(t.Context(), viewIncrement) == nil {
		t.Fatal("the first write succeeded")
	}
	assertion.RequireNoError(t, database.Write(t.Context(), viewIncrement))
	var violation error
	if _, firstOps, _ := strings.Cut(<-bodies, `"ops"`); !strings.HasSuffix(<-bodies, firstOps) {
		violation = errors.New("the repeated op has another op id")
	}
	assertion.ExpectFailure(t, violation)
}

func TestKnownIssueIdenticalPipelineResumesAnothersRun(t *testing.T) {
	directory, pipelines := t.TempDir(), [][]api.Op{{viewIncrement}, {viewIncrement}}
	for _, ops := range pipelines {
		run, err := resume.Begin(directory, resume.Invocation{Source: resume.StandardInput, StartedAt: time.Now()}, ops, resume.PolicyDetect)
		assertion.RequireNoError(t, err)
		_, err = run.Finish(context.Canceled)
		assertion.RequireNoError(t, err)
	}
	var violation error
	if pipelines[0][0].OpID == pipelines[1][0].OpID {
		violation = errors.New("the second pipeline's increment has the op id of the first, so it counts nothing")
	}
	assertion.ExpectFailure(t, violation)
}
