package client

import (
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/go-json-experiment/json/jsontext"
)

func TestEveryFlushReportsAFailureUntilTheNextAdd(t *testing.T) {
	writer := newTestClient(t, Options{}, newFakeRouter().ServeHTTP).NewWriter(t.Context(), WriterOptions{})
	invalid := api.Op{Collection: "absent", ID: "v1"}
	if err := errors.Join(writer.Add(invalid), writer.Add(invalid)); err != nil {
		t.Fatal(err)
	}
	for index := range 2 {
		if err := writer.Flush(); GetCode(err) != api.CodeUnknownCollection {
			t.Errorf("Flush %d = %v, expected unknown_collection", index, err)
		}
	}
	if err := errors.Join(writer.Add(newView("v1")), writer.Flush(), writer.Close()); err != nil {
		t.Errorf("error after a valid op = %v, expected none", err)
	}
}

func TestWriterRefusesADeeplyNestedOpAlone(t *testing.T) {
	writer := newTestClient(t, Options{}, newFakeRouter().ServeHTTP).NewWriter(t.Context(), WriterOptions{})
	defer writer.Close()
	for depth, expected := range map[int]api.Code{api.MaxNestingDepth - 4: "", api.MaxNestingDepth - 3: api.CodeLimitExceeded} {
		value := jsontext.Value(strings.Repeat("[", depth) + strings.Repeat("]", depth))
		if err := writer.Add(api.Op{Collection: "videos", ID: "[[[", Set: map[string]any{"extra": value}}); GetCode(err) != expected {
			t.Errorf("depth %d: error = %v, expected the code %q", depth, err, expected)
		}
	}
}

func TestFlushReportsAFailureToTheGoroutineThatAddedTheOp(t *testing.T) {
	writer := newTestClient(t, Options{}, newFakeRouter().ServeHTTP).NewWriter(t.Context(), WriterOptions{})
	for _, finish := range []func() error{writer.Flush, writer.Close} {
		if err := errors.Join(writer.Add(newView("v1")), writer.Flush(), writer.Add(api.Op{Collection: "absent", ID: "v1"})); err != nil {
			t.Fatal(err)
		}
		var other sync.WaitGroup
		other.Go(func() {
			if writer.Flush() == nil || errors.Join(writer.Add(newView("v1")), writer.Flush()) != nil {
				t.Error("expected one report of the failure in the other goroutine")
			}
		})
		other.Wait()
		if err := finish(); GetCode(err) != api.CodeUnknownCollection {
			t.Errorf("error = %v, expected unknown_collection", err)
		}
	}
}

func TestEvictedFailureIsReportedOnce(t *testing.T) {
	failures := goroutineFailures{byID: map[uint64]error{}}
	for id := range uint64(maxTrackedGoroutines + 1) {
		failures.recordFailure(id+1, ErrBatchAborted)
	}
	if len(failures.byID) != 1 || failures.takeFailure(1) == nil || failures.takeFailure(1) != nil || failures.takeFailure(2*maxTrackedGoroutines) != nil {
		t.Errorf("%d entries, expected an eviction, one report to an evicted goroutine, and none to a new one", len(failures.byID))
	}
}
