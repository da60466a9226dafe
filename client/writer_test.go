package client

import (
	"errors"
	"strings"
	"sync"
	"testing"

	"github.com/feeddb/feeddb/api"
	"github.com/go-json-experiment/json/jsontext"
)

func TestEveryFlushReportsAFailureAndAddThenRefuses(t *testing.T) {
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
	// A caller that adds an op again after each failed Flush must not count it each time.
	if err := writer.Add(newView("v1")); !errors.Is(err, ErrWriterFailed) {
		t.Errorf("Add after a reported failure = %v, expected ErrWriterFailed", err)
	}
	if err := writer.Close(); GetCode(err) != api.CodeUnknownCollection {
		t.Errorf("Close = %v, expected unknown_collection", err)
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

func TestFlushOfAnotherGoroutineHidesNoFailure(t *testing.T) {
	writer := newTestClient(t, Options{}, newFakeRouter().ServeHTTP).NewWriter(t.Context(), WriterOptions{})
	if err := errors.Join(writer.Add(newView("v1")), writer.Flush(), writer.Add(api.Op{Collection: "absent", ID: "v1"})); err != nil {
		t.Fatal(err)
	}
	var other sync.WaitGroup
	other.Go(func() {
		if writer.Flush() == nil || writer.Add(newView("v1")) == nil || writer.Flush() == nil {
			t.Error("expected the failure in each call of the other goroutine")
		}
	})
	other.Wait()
	for _, finish := range []func() error{writer.Flush, writer.Close} {
		if err := finish(); GetCode(err) != api.CodeUnknownCollection {
			t.Errorf("error = %v, expected unknown_collection", err)
		}
	}
}

func TestProducerReportsOnlyItsOwnFailuresOnce(t *testing.T) {
	router := newFakeRouter()
	writer := newTestClient(t, Options{}, router.ServeHTTP).NewWriter(t.Context(), WriterOptions{})
	failing, other := writer.NewProducer(), writer.NewProducer()
	if err := errors.Join(failing.Add(api.Op{Collection: "absent", ID: "v1"}), other.Flush(), other.Add(newView("v1")), other.Flush(), writer.Flush()); err != nil {
		t.Fatalf("error of the other callers = %v, expected none", err)
	}
	if err := failing.Flush(); GetCode(err) != api.CodeUnknownCollection {
		t.Errorf("Flush = %v, expected unknown_collection", err)
	}
	if err := errors.Join(failing.Add(newView("v1")), failing.Flush(), writer.Close()); err != nil || router.entities["v1"].views != 2 {
		t.Errorf("error = %v with %d views, expected none and 2", err, router.entities["v1"].views)
	}
}
