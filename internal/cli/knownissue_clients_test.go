package cli

import (
	"encoding/json"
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
)

// This test of the Go client is here because its module cannot import assertion.

// connectAfterOneFailure returns a client whose first op has the outcome unknown, and the bodies of its writes.
func connectAfterOneFailure(t *testing.T) (*client.Client, <-chan string) {
	bodies := make(chan string, 10)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if body, _ := io.ReadAll(request.Body); len(body) > 0 {
			if bodies <- string(body); len(bodies) == 1 {
				writer.WriteHeader(http.StatusBadGateway)
				fmt.Fprint(writer, `{"error": {"code": "timeout"}, "acknowledged": 1, "failures": [{"index": 0, "outcome": "unknown", "retryable": true}]}`)
				return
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

func TestKnownIssueReusedAssignmentIsTakenForARepetition(t *testing.T) {
	database, bodies := connectAfterOneFailure(t)
	ops := []api.Op{viewIncrement, {Collection: "videos", ID: "v2", Set: map[string]any{"state": "blocked"}}}
	if database.Write(t.Context(), ops...) == nil {
		t.Fatal("the first write succeeded")
	}
	assertion.RequireNoError(t, database.Write(t.Context(), ops[1]))
	var violation error
	if <-bodies; strings.Contains(<-bodies, ops[1].OpID) {
		violation = errors.New("the reused assignment has its acknowledged op id")
	}
	assertion.ExpectFailure(t, violation)
}

func TestKnownIssueRepeatedAssignmentIsTakenForANewEvent(t *testing.T) {
	database, bodies := connectAfterOneFailure(t)
	ops := []api.Op{{Collection: "videos", ID: "v1", Delete: true}, {Collection: "videos", ID: "v2", Delete: true}}
	if database.Write(t.Context(), ops...) == nil {
		t.Fatal("the first write succeeded")
	}
	assertion.RequireNoError(t, database.Write(t.Context(), ops[1]))
	var violation error
	if <-bodies; !strings.Contains(<-bodies, ops[1].OpID) {
		violation = errors.New("the repeated assignment has a new op id")
	}
	assertion.ExpectFailure(t, violation)
}

func TestKnownIssueDecodedOpLosesItsIDAfterASuccess(t *testing.T) {
	database, bodies := connectAfterOneFailure(t)
	ops := []api.Op{viewIncrement, viewIncrement}
	if database.Write(t.Context(), ops...) == nil {
		t.Fatal("the first write succeeded")
	}
	var decoded []api.Op
	encoded, err := json.Marshal(ops)
	assertion.RequireNoError(t, errors.Join(err, json.Unmarshal(encoded, &decoded)))
	for range 2 {
		assertion.RequireNoError(t, database.Write(t.Context(), decoded[:1]...))
	}
	if <-bodies; !strings.Contains(<-bodies, ops[0].OpID) {
		t.Fatal("the first repetition lacks the saved op id")
	}
	var violation error
	if !strings.Contains(<-bodies, ops[0].OpID) {
		violation = errors.New("the second repetition has a new op id")
	}
	assertion.ExpectFailure(t, violation)
}
